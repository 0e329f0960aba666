# `safe-to-stop` ignored a change of the set that was final

**The gate passed on a follower that the chain would need a few blocks later.** No member of either set may now stop while such a change waits.

**How it showed.** An independent tester (a model) added a fifth validator while one of four was down, and stopped it when the gate passed (O8). The chain stood at height 29.

**Cause.** The margin and the copies are those of the set in office.

**Fix.** The status has `members_change_at_height`, and both gates refuse until then. Judging both sets was the alternative, but nothing shows that a newcomer signs before it has. The cost is a wait of up to an epoch.

**Test.** `a_newcomer_that_the_chain_will_need_may_neither_be_a_standby_nor_stop`. Its second half fails on the earlier build with "safe-to-stop has passed".
