# `wait --for history` read nothing

**The runbook's only check before `history_blocks` passed at once over rot, and the other nodes then deleted the last sound copies.** The wait now has the node read its state and its blocks back, and so does that for `durable`.

**Who found it.** An independent tester (a model), in 2 runs of 2.

**How it showed.** One block had rotted on the two nodes that were to stay. Both passed. After `history_blocks` on the others, no node could give it.

**Cause.** The wait went by the status, which counts whatever the node has written or read since its start.

**Fix.** It also asks `/health/durable?waited_ms=N`, which counts only a reading that began within the wait. The route looks at the reading first and at the status then, so what the reading has met keeps it shut until that is fetched again.

**Cost.** Each such wait reads the disk once, so `--timeout 0s` never passes. After a restart the wait is shorter than it was, since this reading does not keep to 4 MB a second.

**Test.** `the_wait_for_the_history_finds_rot_that_has_come_since_the_start`.
