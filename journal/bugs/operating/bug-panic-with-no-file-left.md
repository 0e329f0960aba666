# A panic when consensus found no file left

**A node that cannot open the files that consensus needs to start now exits with 1, and says which limit to raise.** Before, it panicked, which
aborts a release build.

**How it showed.** A tester of the promises added a follower to the set on `ae96608`, while that follower had one or two file descriptors left.

**The cause.** The engine panics if it cannot make its runtime. The node turned such panics into errors only for a full or failing disk.

**The fix** is in `crates/cli/src/run/panics.rs`, and covers any panic that names a lack of descriptors. The node still ends, as it does when
any other file of consensus cannot be opened. Nothing is lost. Strangers [cannot use up its descriptors](../network/bug-idle-connections.md), and the node warns at its start
if its limit is low.

**The cost.** None.

**The test** is `a_node_with_no_file_left_for_consensus_says_so_and_does_not_panic` in `crates/cli`, which failed without the fix.
