# A node that caught up during a halt called the last block new

**Only the first block of a process was aged by its timestamp.** Now so is any that a node gets after it was not current for over 5 s.

**How it showed.** An independent tester (a model) started a follower 70 s into a halt, five blocks behind (R4). It said that
the last block was 2 s old, when it was 73 s old. The alert for a halt takes the newest time of all nodes, so it would have ended.

**Cause.** A leader can lie in its timestamp, so the age is counted from a block's arrival. That is wrong for a block that is
fetched after a restart, a pause or a cut.

**Fix.** The timestamp may add as much as has passed since the node was last seen to be current.

**Cost.** A leader that backdates its block can make it look old to a node that has just come back, until the next block.

**Test.** `a_block_that_is_fetched_during_a_halt_is_as_old_as_the_node_can_have_missed` fails with the fix taken out.
