# `send --resume ID` gave one receipt to two callers

> **Replaced.** The key's record gave way to [a folder of named payments](../../clients/every-payment-has-a-name.md).

**After two kills, a caller whose payment was never sent got the receipt of an equal one.** The record now notes that a receipt is about to be printed, and the id does not get it again.

**How it showed.** [The model of killed callers](../../clients/what-send-says.md) found it. One command is killed just after it has printed its id. An equal one takes the same nonce, and so the same id,
and is killed just after `final at`. The first caller's `--resume ID` succeeded, and the receiver had one payment of two.

**Cause.** The receipt is printed before it is recorded, so the record looked as if nobody had had it.

| Option | Why not, or why |
|---|---|
| Leave it | We had held that no rule serves both these callers and one caller's two tries. That is so only for a kill beside the printing itself |
| Record the receipt first | After a kill before the printing, the caller of the paid one is told that it was another's, and pays again |
| Spend the first command's nonce on a transfer to the sender, so that no id is shared | It would pay a fee for a transfer that nobody asked for. Not built |
| **Note, print, record** | Between the first step and the last, the id gets the true answer that it cannot tell. The ticket always can |

**Cost.** One more write of the record, only while two payments share an id. A caller that is killed twice at just those steps must pass the ticket. The record has a new, optional field.

**Test.** `two_equal_payments_that_are_resumed_by_id_are_each_made_once` was the expected failure. Its callers now pass their tickets when the error asks for that.

## The id alone cannot do

A caller that keeps only the id still ends at "pass the ticket". No answer of `--resume` can mend that, since a print and a write to the record are two steps, and these two runs leave the same files:

| | The first command was killed | The second, which is paid, was killed | Who asks by the id | The right answer |
|---|---|---|---|---|
| A | just after it printed the id | just after `final at` | the first caller | not paid |
| B | just before it printed the id | just before `final at` | the second caller | paid |

We built both answers, and ran `two_equal_payments_whose_callers_keep_only_the_id_are_each_made_once` on each. With "paid", two callers had receipts for one payment.
With "not paid" to the first who asks and "paid" to the next, two callers paid three times. One more write only moves the gap.

What is left is never to share an id. That takes the transfer to the sender, with its fee, or a `transfer` line that is no id, which would break programs that look it up. So the test stays an expected failure.
