# A starting validator was called a follower

**`kestrel status` said `role follower` of a node that did not know the set yet.** It now says `not known yet` until the node
has a height.

**How it showed.** A tester of the operator's tools saw it for some milliseconds of a validator's start. The runbook's
recipe for a new key waits for that word, and then overwrites `node.key`. A restart at that moment could have destroyed a
key that was still in office.

**The cause.** A node that is starting reports the default of every field, and the default role is `follower`. So does a
validator that was added after genesis, while its disk is empty.

**The cost.** None. The JSON keeps its two roles, so a program must read `role` together with `height`.

**The test.** `a_node_that_may_not_know_the_present_set_is_not_called_a_follower` in `crates/cli`, which also covers [a restored
validator](bug-restored-validator-called-follower.md).
