# A node that had stopped over a forgery served it again at each start

> **Replaced.** The design that this entry describes is gone, or most of it. See [The header file](../../chain/header-file.md).

**A node that finds a safety violation now marks its disk, and exits with 3 at every start until the operator deletes the mark.**
Before, each start served the forged blocks as final until it had found the violation anew.

**How it showed.** It was a known issue that a node which had stopped over [a forgery below a lost block](bug-below-a-lost-block.md) served
that for about 2 s at each start. In the test below, where the validators that exposed it are away, nothing stops it again.

**The cause.** The conflict was kept in memory alone, and the checks that find it run beside the API, and need peers.

**The fix.** The one function that records a conflict also creates an empty file in `data/chain`, whose name holds the conflict
(`chain/violation.rs`). The stop tries once more. A chain that opens with that file serves no block, and the node exits before
its API has a state to answer from. An empty file cannot be torn, and needs no free block of the disk.

**The cost.** A node that holds the true history stays down too, until its operator [deletes the
file](../../../docs/disasters.md#after-a-safety-violation). Earlier builds ignore the file. If the disk refuses to create it, the node
logs that it must not be started, and a start is then as it was before.

**The tests.** `a_node_that_has_stopped_over_a_forgery_serves_nothing_at_its_next_start` in `crates/chain`, and
`a_node_that_is_marked_with_a_safety_violation_exits_with_3_before_it_opens_its_state` in `crates/cli`. Two older tests check
that a restart finds a violation anew. They now delete the mark first, or they would pass without the fixes that they are for.
