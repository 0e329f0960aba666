# The guide for an exchange stopped working after two weeks

**Once a chain's genesis had expired, every command of the guide failed, and a payment that was unsettled across a change
of the set blocked its key.** The guide now starts from a checkpoint and renews it. Each payment is saved with the
validator set of its time.

**How it showed.** The audit of `59d6e77` followed [the guide](../../../docs/exchange.md) on a chain with a trusting period of
15 s. After that time `balance`, `watch` and `send` all failed, so the loop for a withdrawal never ended. With a node's
home, a payment made with `--no-wait` before a change of the set made every later `send` of its key fail.

**The cause.** No variable named a checkpoint, and nothing renewed one. The guide's test passed because test networks have
no period. And a command that starts from the newest set cannot verify the block that holds an earlier payment.

**The fix.** `KESTREL_CHECKPOINT` names the file, and the guide's program writes it with each block. The key's record and
the file of `--once` hold the set that was in office at signing. If the command's own checkpoint is too new, it starts
from that set, and requires that the handovers lead to its own. A file of `--once` notes the height once it is paid, and
then needs no block again.

If the saved set has expired too, only retired keys could say what used the nonce. The command then does not guess. The
next `send` says so once, and after that the key pays again. `--resume` with `--accept-expired` takes those keys' word.

A payment whose blocks every node had dropped blocked its key too, and with it all later withdrawals. It is now treated in
the same way, but only once a proof shows that its nonce is used, since a node can give that refusal to anything.

At first, running an older `--once` again replaced the record of such a payment. `--resume` then no longer knew it, and a
node that was behind could have had its nonce signed a second time. The record now stays, which
`settling::an_older_payment_does_not_displace_one_whose_outcome_is_unproven` shows.

**The cost.** The record, and a file of `--once` until it is paid, grow by about 350 bytes for each validator. Earlier
builds cannot read them. A paid `--once` takes one more synced write.

**The tests.** `checkpoints::a_payment_from_before_a_change_of_the_set_is_settled_and_never_blocks_its_key` in
`crates/cli`. Its `settling::` tests use a node that has dropped the block, or that has retired keys and denies the
handover. `clients/typescript/test/exchange.test.ts` now runs the guide on a chain whose genesis has expired.
