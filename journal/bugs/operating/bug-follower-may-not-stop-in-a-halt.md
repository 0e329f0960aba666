# A follower's `safe-to-stop` failed during a halt

**The wait ran to its timeout, and said that the node was not in touch.** It now passes if f + 1 validators say that they stand at the follower's height, and one holds the state.

**How it showed.** A review of the code suspected it, and the test below showed it on real processes.

**Cause.** A node that is not current may have been added to the set without its knowledge, and during a halt no node is current.

**A wrong guess.** We first rejected this fix, since the follower may be cut off together with those validators. But then the rest are no quorum, and the chain does stand.
If some of them lie, the follower may have missed its addition. It then signs nothing, so no margin counts it, and its stop takes no vote from the chain.

**Cost.** While a gate is waited for, the node asks its peers although it is not current. With fewer than f + 1 validators in reach, the gate stays shut.

**Test.** `a_follower_may_stop_during_a_halt_but_not_while_it_reaches_too_few_validators` fails without the fix. It replaces an expected failure that gave the node no such evidence.

**The attack on the fix.** An independent tester (a model) found the gate still shut beside validators on `441817a2`, whose state counted only while they were in touch. A node that is not current now goes by their height.

**The first trigger.** The expected failure gave the gate only a status. That must stay refused, as `a_follower_that_is_out_of_touch_may_not_stop_on_its_status_alone` checks.
