# After a rewind, the older state passed for whole, and the newer one was deleted

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**A node now reads and hashes all of the state in use right before it deletes a kept state of any kind.** It had relied on a read at the start,
which [the fix for states that are put back](bug-put-back-state-passed-for-whole.md) did not make for the folders `rewound-*`.

**How it showed.** Four validators had 1.2 million accounts. Thirty sectors of one validator's state rotted while it was down. It jumped, and
queries fetched some of those accounts into its new state. The other three lost their states. It went back to its older state, said
`complete`, and deleted the newer one within 2 s. In both of two runs, 21 accounts that it had answered for were then on no disk.

**Who found it.** A tester who attacked that fix, on `f233dd6`.

**The cause.** A store knows only of the damage that a read has met, and kept states were deleted in two places once it knew of none. A read at
the start is too early as well. The state can become whole hours later, and a developer's test lost a replaced state to rot that came in between.

**The fix.** One loop in `state/aside.rs` deletes all kinds, and only after a pass over every cell during which the state stayed whole. The start
that goes back also searches for damage before it says `complete`. To search at every start that finds `rewound-*` would have let a
restart take back a `complete` on a sound disk, which [is promised not to happen](../../../docs/promises.md). A rewound state is renamed before it is deleted, since a crash
could leave a part of it under its name.

The node then [takes the missing accounts](bug-state-put-back-with-new-damage.md#taking-accounts-from-a-kept-state) from the state that it has kept.

**The same case afterwards.** In both of two runs the newer state stayed, and all four validators answered for the 21 accounts again.

**The cost.** One more read of the whole state in the background, during which the kept states still take their room. After a rewind a node says
`complete` later, by the time of such a read.

**The tests** are `a_rewound_state_stays_until_the_one_that_was_gone_back_to_has_been_read` and
`no_kept_state_is_deleted_over_rot_that_came_after_the_start` in `crates/cli`. Both failed without the fix.

## The other places that delete a state

- The store deletes an anchor once the head is whole, unread. The two share the files of every cell that the head has not fetched or written
  anew, so rot in such a cell is in the anchor too.
- On a disk that is all but full, an incomplete node [deletes kept states](bug-kept-state-deleted-on-a-low-disk.md) or its anchor on the word of f + 1
  complete validators. It has no whole state to read, and they may have rot that they have not read either.
- On such a disk a complete node [deletes rewound states](bug-rewound-state-kept-a-disk-full.md) on the same word, before it has read its own.
- A third rewind deleted the second state that was kept, which could be the only one with what the node had fetched. It now deletes only states from
  an anchor of the same height, so one more can stay on the disk for each anchor. The test is
  `a_rewind_to_a_later_anchor_deletes_no_state_that_an_earlier_one_gave_up`, which failed without that.

## The states in between

**How it showed.** A reader of the code found that repeated rewinds to one anchor, and repeated attempts to put a state back, deleted most states between
the first and the last, unread. In a test with three jumps, the account that the second had fetched was then on no disk.

**The cause.** Their number was the only bound on their room, however much the disk had free.

**The fix.** At each attempt the node keeps the newest of them that fit in a quarter of the free room, and warns of each that it deletes. A state counts
with all its files, also those that it still shares. Like any kept state, they can supply missing accounts, and go once the state in use has been read whole.

**The cost.** While a node stays incomplete, the rewound and the replaced states can each take that much more room, and a search of the kept states takes longer.

**The tests** are `repeated_rewinds_delete_no_state_while_the_disk_has_room` and `all_states_outlast_them_while_the_disk_has_room`.

**What remains.** With less room they are deleted as before. Nothing else bounds them while accounts are lost on every disk, and a full disk on every
validator would halt the chain. The expected failure is `repeated_rewinds_lose_no_account_on_a_disk_without_room`.

**A cost of keeping the states in between.** Their room is weighed only at an attempt. A tester staged ten attempts and then filled most of the disk, and the node stopped at
each start, where `c9fa989` had room left. We keep this, since to delete them may lose an account, and a full disk loses none.
