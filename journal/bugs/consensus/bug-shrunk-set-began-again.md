# A set that had shrunk still began again from its handover

> **Replaced.** See [newcomers](../../consensus/newcomers.md).

**[The fix for wiped sets](bug-wiped-set-began-again.md) allowed as many blank old members as the old set could lose.** A smaller set can
lose fewer, so the tally now takes the smaller of the two numbers.

**How it showed.** Six validators removed two. One was stopped on the handover, and the other three made seven more blocks and were wiped.
Those heights then got other final blocks, in three of three runs. That lies outside the assumptions.

**Who found it.** A tester who attacked that fix.

**The cost.** Such a chain now waits for an operator.

**The test.** `a_set_that_has_shrunk_does_not_begin_again_with_one_disk_left` in `crates/safety`.
