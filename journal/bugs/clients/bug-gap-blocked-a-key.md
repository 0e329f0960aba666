# A gap in one node's history blocked a key

**If one of its nodes lacked some old blocks for good, every later `kestrel send` of a key could fail.** A payment that was made with `--once` no longer
holds up its key in that way. Nothing was paid twice, and no answer was wrong.

**How it showed.** A tester of the clients found it on `69bfe69`. The payer's machine, with its own follower and a `send --once` under way, was down for longer than
the validators' `history_blocks`. The follower then answered 503 `not_yet_available` for the blocks that it had missed, and the validators 410 `gone`.

**The cause.** `send` had two ways around a missing block, and took each only on the error `gone`. A call gives that error only if every node does.

**The first case.** The follower held the payment's block, but the set had changed during the outage. To show that the payment's set leads to the checkpoint,
`send` reads the first block of the checkpoint's set, which was in the gap. It now turns to the handovers after any failure to get that block. They are verified as before.

**The second case.** The payment's own block was in the gap, so it cannot be proven. The next `send` now goes on if that payment has a file of its own, its nonce is
proven used both before and after the search, and the search failed because no node would answer. It calls the payment neither paid nor lost, and leaves its file
as it is. That file's own command keeps failing until some node shows the block.

The TypeScript client has neither mistake. It keeps no record of a key's last payment, and its search goes on in the same way whatever a node's refusal is.

**The cost.** Settling an unfinished `--once` asks for the account once more. Both cases still wait 30 s for each block that is tried in the gap. In the tester's second case, the key's next payment took 92 s, and
150 s with the follower down. While the payment in the gap is the key's last, its own command searches twice, and so failed after 181 s where it had taken 90 s. Each such run
keeps the key's other payments waiting. If a payment is passed over during an outage
that then ends, its file learns the outcome only from its own command, which must run before the nodes drop the block.

**The tests** are `a_payment_is_proven_though_the_first_block_of_the_checkpoints_set_is_in_a_nodes_gap` and
`a_payment_with_a_file_of_its_own_does_not_hold_up_its_key_while_its_block_is_in_a_gap`. Both failed without the fix.
`a_payment_whose_nonce_is_used_only_after_a_refusal_is_not_passed_over` guards against going on too early.

## A node that gives junk

A tester then had one node answer 200 with a web page, and the other 410 `gone`. Every later `send` of the key failed at once, because a call reports a false answer in preference to
a refusal, and only a refusal let `send` go on. An answer that cannot be read or does not verify now counts as a refusal there. That gives a liar no new power, since it could as well refuse, and it
costs nothing. A proven fork still stops the command. The test is
`a_payment_with_a_file_of_its_own_does_not_hold_up_its_key_while_a_node_gives_junk_for_its_block`, which failed without the fix.

## What remains

A payment that was made without `--once` still holds up its key in the second case. A gap looks the same as an outage of a minute, and the key's record is the only copy of
such a payment. If the record gave way, a script that retries the command would pay a second time during the outage, and `--resume` could no longer find out about the first.
So the operator decides, by [leaving that node out](../../../docs/payments.md#make-a-payment). The same holds for junk, which may be the page of a proxy whose node is down for a minute.
The expected failures are `a_payment_without_a_file_holds_up_its_key_only_once_while_its_block_is_in_a_gap` and
`a_payment_without_a_file_holds_up_its_key_only_once_while_a_node_gives_junk_for_its_block`.
