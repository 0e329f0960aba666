# The newest file of the state was not missed

If the newest segment of the log was deleted, the store opened at an earlier block as after a power cut, and
`kestrel db verify` called it sound. An empty file now records that the segment was synced, so its loss is damage.

**Who found it.** A developer who reviewed an earlier fix suspected it, and another confirmed it on real nodes.

**How it showed.** We deleted the newest segment of a node that had stopped cleanly, and `kestrel db verify` succeeded. The
state that is left is a true one, so no answer is wrong. But the operator is told that a disk which lost a file is sound.

**The cause.** Only later frames said that a frame had been synced, and they were in the same segment. `FRAME.synced` was
made only before files were deleted.

**The fix.** The store also makes `FRAME.synced` after the first sync of each segment, and in `Store::flush`, which a node
calls when it stops. Recovery already treats a log that ends before that frame as damaged.

**What cannot be seen.** After a crash, nothing says that the last frames were synced, so their loss within a segment still
looks like a power cut. The same is true if `FRAME.synced` is deleted together with the segment.

**The cost.** One empty file and one sync of the folder for each segment of 8 MB, each start and each stop. No format
changes.

**The tests** are `the_loss_of_the_newest_file_is_not_taken_for_a_power_cut`, which a planted bug fails, and
`a_state_whose_newest_segment_was_deleted_is_called_damaged` for the command.

The further syncs moved the crashes that the model test draws, and one seed then showed a fault of the model. When its
store goes back, it makes other blocks at the same heights, which no chain does. A store that had lost the end of its log
opened at such a replaced block, whose frame was the last one left. The model now treats that as it does a store with no
head, and only for a block that it has itself replaced.
