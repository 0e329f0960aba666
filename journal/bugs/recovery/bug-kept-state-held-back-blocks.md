# The blocks that a kept state held back could fill the disk for good

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

If the disk is all but full and f + 1 other validators are complete, a node now deletes those blocks, and keeps the state.

**How it showed.** A developer found it by reading. A node that has a state in `unread-*` prunes no block, whatever `history_blocks` says, since
it would have to replay them. If those blocks filled the disk, every start ended, even beside complete peers. Nothing was lost.

**The cause.** A node [gives up a kept state](bug-kept-state-deleted-on-a-low-disk.md) only if that frees room, and it counted only the files of
the state. A kept state that shares nearly all of those frees nothing.

**The fix.** The node applies the same rule to the files of blocks that only kept states need, if they are on the same disk. It then renames those
states to `spare-*`, which need no blocks, and deletes the blocks. To count the blocks as a reason to delete the state would have been simpler, but
that may be the last copy of some accounts.

**The cost.** Such a state is no longer put back. The node can still [take accounts from
it](bug-state-put-back-with-new-damage.md#taking-accounts-from-a-kept-state).

**The tests** are `states_whose_blocks_are_given_up_stay_as_spares` and `old_blocks_are_deleted_as_part_of_opening_the_store`, which each show one
half. The whole case takes over 1,024 blocks on real nodes, so CI does not run it. In one run by hand, on a full tmpfs at height 1,046, every start
of the earlier build ended, and this one was on duty after 3 s with its kept state.
