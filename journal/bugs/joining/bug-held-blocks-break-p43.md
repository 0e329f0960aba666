# Blocks that are held back break P43

> **Replaced.** No block is held back any more. See [Blocks follow the quorum's pace](../../consensus/quorums-pace.md).

**While a validator has a wish, 60 blocks behind a backlog do not fill the limit, and a liar can cause that.** This is open. It is the price of [keeping P19 behind a backlog](bug-backlog-kept-a-joiner-off-duty.md).

**Who found it.** The fix named it as its cost, and a review of the promises held that against P43.

**How it shows.** In the tests' model, a joiner that can take 4,000 transfers has blocks held to that, where the limit is 32,000. A load of 2,000 that returns after a lull of a minute is held at 500 by a wish for nothing.

**Why no rule keeps both.** P43 wants blocks as large as a quorum can take. P19 wants 30 in a row that a slower joiner can take. They are the same blocks, and a liar sends what that joiner sends.

**What we tried,** for the load that returns, in the model:

| Rule | Result |
|---|---|
| The floor grows by a tenth with each held block | That load is carried, but joiners miss their duty in three tests of backlogs and overloads |
| An empty block is no sample | It ends the case of a lull with no payment at all. But one payment in each block would bring it back, and a single burst would be an idle chain's usual load for good. Not kept |

**The tests** are `blocks_behind_a_backlog_fill_the_limit_beside_a_slow_joiner` and `a_wish_for_nothing_does_not_hold_a_load_that_returns_after_a_minute`. Both are expected to fail.
