# A line of payments took a sweep for each link

**With an account fee, a few dozen valid transfers could make a roll sweep the whole state as often.** One reading of the blocks, newest first, now settles such lines.

**How it showed.** An independent tester (a model) passed money along accounts that were by turns new, and old with no more than the fee. 76 transfers took a restore of a million accounts from 2.4 to 24.1 s of CPU.

**Cause.** Whether an account was new depends on the fees that it has paid since, which a sweep takes from the sweep before. [Asking for a balance of at most 0](../../recovery/deriving-account-fees.md#how-the-bits-are-derived) settles a line of new accounts at once. In this line every answer flipped, and one more settled.

**Fix.** From its second sweep on, a roll remembers each recipient whose answer rests on its own fees. It then goes backwards through the blocks, counts those fees, and judges each on coming to its first payment.
Asking whether the rest is a multiple of the fee lost on reasoning: old accounts with exactly the fee defeat it, and the test has those.

**Cost.** Up to about 80 MB, and a reading of the blocks for each round after the second. Beyond 524,288 such accounts, the others settle by sweeps as before.

**Test.** `a_long_line_of_payments_takes_no_more_sweeps_than_a_short_one`. Without the fix, 101 links took 203 reads of blocks, and 11 took 23.
