# The runbook let the last copy of a block be removed

The runbook took a node that serves block 1 to hold the whole history, and its recipe for a new disk did not ask about
history at all. It now waits until `kestrel status` calls the history whole, and a replaced disk's data stays until the
node has all of it again.

## How it showed

The audit of `59d6e77` followed the runbook with a node that had been away. That node served block 1, and gave 503 for
block 25. The old machine's data was removed, and no node served that block again.

## The cause

A node that was away keeps its first blocks, and fetches its gap only after its state. `history_blocks_left` was no
better a test: it was 0 until the gaps had been counted, and [knew nothing of rot](bug-rot-in-old-blocks.md).

## The fix

`kestrel status` has a line for the history. It says `whole` only on a node that is ready and complete, and has written
or read every block that it is to keep since its start. The runbook waits for that word on two nodes that stay. "Replace
a disk" moves the old data aside, and removes it only after the same wait. So that recipe loses nothing even if the
operator was wrong about the other nodes.

A node with a checkpoint and a short history could still say so without the handovers from before that checkpoint. The
count is now null until it has them, which
`a_node_that_lacks_the_handovers_from_before_its_checkpoint_does_not_say_none_is_missing` shows.

## What it costs

Replacing a disk needs room for both copies, or keeping the old disk, until the history has been fetched. After a start,
the wait takes three days for each terabyte.

## The tests

`the_test_for_a_safe_history_waits_for_the_gap_of_a_node_that_was_away` and
`a_disk_is_checked_and_replaced_without_the_loss_of_a_block` run the commands as the runbook has them. For the first ten
seconds no other node serves an old block, and as soon as the recipe ends the node must serve them all.
