# Weak sectors made a node put its old state back again and again

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**One good read of a lost sector was enough for a restart with the kept state, even while peers were supplying the rest.** A node now
waits until its repair has stood still for 6 s, and for 30 s and then 90 s after earlier attempts.

**How it showed.** Forty sectors of one validator's disk failed 95% of their reads, while only one other validator was complete. It put
its state back nine times in 90 s, and was voting half of the time. `015288e` had stayed on duty, and repaired the state from its peer.

**Who found it.** A tester who attacked [the keeping of states for sectors](bug-passing-errors-taken-for-bad-sectors.md), which caused it.

**The cause.** The node asked only whether f + 1 others were complete, and not whether it was getting what it lacked.

**The cost.** After read errors that pass on all validators, the accounts come back that much later.

**The test** is `a_state_is_put_back_only_once_the_repair_stands_still_and_later_after_each_attempt`. It checks the rule, and has no disk.
