# A successor can pay twice after blocks are abandoned

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**The first of these three cases is open.** A [successor](../../clients/derived-successors.md) is safe only while the blocks stand that ruled out the payment's earlier nonces, and its signature outlives them.

**Who found it.** The author of [the last fix](bug-copies-paid-twice-after-an-abandonment.md) suspected the first and the third case. An independent tester (a model) showed the first two on real nodes.
We then showed the third there: the receiver of a payment of 300 had 600, and both commands exited 0. With the block of the skipped nonce kept, it was paid once.

| Case | Cause | Test |
|---|---|---|
| The loss and the paid successor are abandoned. The file pays the original, and the payee sends the successor again | Starting over from the original makes the successor's nonce the next. **The last fix brought this about:** before it, the same steps paid nothing | `a_payment_is_made_once_though_a_stranger_sends_its_abandoned_successor`, expected to fail |
| The loss is abandoned, and the successor is open. A copy pays the original, and the key's next, unrelated command sends the successor | `close` in `send/earlier.rs` did not call `reopen_abandoned` | `the_keys_next_command_sends_no_successor_whose_loss_is_abandoned` |
| The loss of nonce 0 stands, and the open successor has nonce 2, since the key had used 1. That block is abandoned. A copy pays with nonce 1, and the file with 2 | A nonce that was skipped on the record's word left no digest in the file, so only the block of the loss was checked | `copies_of_a_file_pay_once_though_the_block_of_a_skipped_nonce_is_abandoned` |

**Fixes to try.** [The second](bug-next-command-sent-a-void-successor.md) and [the third](bug-record-vouched-for-an-abandoned-nonce.md) each lacked a check, and are fixed.

**The first has no fix in the payer.** Both transfers were published before the abandonment, each is valid, and neither names a history. Whoever saw them can put both into the first
block after the restart, before any command of the payer runs. Spending the successor's nonce on a transfer to oneself would only enter that race.

Successors cannot be given up either, since without them a payment that has lost its nonce is never made. What would close it is that an abandonment changes what transfers sign. That makes every saved, open payment
void, and is a new protocol. Until then it is part of the price of `--abandon-above`, under which anyone can send any abandoned transfer again.
