# A kept state was deleted on a low disk, and it was the last copy

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

An incomplete node now deletes a state that it keeps aside only if its disk is all but full, the deletion more than
doubles the free room, and f + 1 other validators are complete. Neither a low disk nor the passing of an hour is enough.

**How it showed.** One of four validators had 146 MB free of 1.5 GB, and read errors in one run for 15 s. The three others
had rot in that range which they had not read yet, so they said that they were complete. The node set its state aside and
deleted it 2 ms later, which freed nothing. The errors passed, but about 350 accounts stayed unavailable on all four.

**Who found it.** A tester of the disks. It came with [the fix for a disk that kept states had filled](bug-second-fault-while-a-state-is-kept.md#the-kept-state-could-fill-the-disk).

**The cause.** The node asked only whether the disk was low, which a large disk is at 10 GB. The word of its peers had not
been tested, since it had fetched nothing yet. The deletion after an hour had the same flaw: a peer can take 12 hours to find its rot.

**The fix** is in `node/src/state/room.rs`. The free room must be under 16 MiB plus twice the store's largest file, so that the
next merge may not fit. The files that only kept states hold must take more than is free, and over 4 MiB. An unreadable
file does not count, since it stays. The node deletes one state at a time and looks again, and the first state that it kept goes last.
The deletion after an hour is gone, also for `replaced-HEIGHT`.

**The cost.** A node that never becomes complete, as with the fill off, keeps those states until the disk is all but full.
With a state in `unread-*` it prunes no block meanwhile. If something else fills the disk, the node stops as on any full disk.
When it does delete a state, it still relies on the word of its peers.

**The tests** are `a_kept_state_that_takes_no_room_stays_on_a_low_disk` in `crates/cli/tests/cli/full_disk.rs`, those of `room.rs`, and
`a_node_that_is_not_complete_can_give_up_every_kind_of_state` in `aside.rs`. The test that a kept state is given up had used an
empty one, and so asked for this bug. Its state now takes 32 MiB.
