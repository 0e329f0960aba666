# A node with a snapshot said `complete`, and refused every query

> **Replaced.** See [recovery-in-the-node](../../recovery/recovery-in-the-node.md).

A node that has a state above height 0 and no block at all no longer says `complete` in its status.

**How it showed.** A new node was started from a snapshot with no peer in reach. It said `complete`, and refused even stale queries with
"this node's state has not reached height 0". No answer was wrong.

**Who found it.** A tester of the promises.

**The cause.** A node answers from a stored state only once a final block names its root. The status did not ask that.

**The fix.** Such a node says `complete` from its first block on, and the refusal gives the true reason. Only the status changes. What
the node tells its peers and when it skips blocks do not, so [bringing back a lost state](../../../docs/disasters.md#bring-back-a-lost-state) works as before.

**The cost.** Until then `kestrel status` shows 99.9% held.

**The test** is `a_new_node_with_a_snapshot_says_complete_only_once_it_can_answer` in `crates/cli`.

## A snapshot above older blocks

A node that had blocks, but not the one at its snapshot's height, still said `complete` and refused. A crash can leave a sound node's state ahead
of its blocks too, and there `complete` [must not fall](../../../docs/promises.md), so the node has to tell the two apart.

**The fix.** `kestrel db snapshot` adds the empty file `HEIGHT.snapshot`. A node that starts at that height says `complete` only once a final block
has confirmed its state. The file means nothing at another height, so it is never deleted, and earlier builds ignore it.

**The cost.** None. A snapshot that an earlier build has made, or a copy by hand, has no such file, and is treated like a state after a crash.
Nothing on the disk tells the two apart. The expected failure is `so_does_a_node_with_a_state_that_was_copied_by_hand`.

**The test** is `a_node_with_a_snapshot_above_its_blocks_says_complete_only_once_it_can_answer`, which was an expected failure.
