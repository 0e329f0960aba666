# An error in saving a hint failed a start

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

A store whose log has gaps [notes them](bug-missed-changes.md#noting-the-gaps) in `.gap` and `.rewrites` files. These are only hints, but
any error with one, other than a full disk, stopped the node. The store now logs one warning and goes on.

**Who found it.** A developer, by reading. A tester then saw `db stats` fail on a read-only folder, and hints take a disk's last inodes.

**How it showed.** With an injected error, the opening of a store with a rotten log failed. So did a merge, and a sync that deleted the hints.

**The cause.** Errors with hints were returned like errors with the state.

**The fix.** A hint that cannot be created, written, synced or renamed stays in memory, and each merge tries it again. One that cannot be deleted
is left for the next start, and so is a draft. A failed sync of the *folder* is passed over only in the opening, where the state has no name that
waits for it. In a merge that sync may cover new files of the state, so its error is still returned. If the disk has no room for all
`.gap` files, those just made are deleted again.

**The cost.** If a hint could not be saved before the next restart, the search must do [without it](bug-missed-changes.md#gaps-that-nobody-noted).
Hints that just fit can still take the last inodes. The node then stops for a full disk, a few files earlier than it would have.
That is open, and the expected failure is `hints_that_just_fit_leave_the_state_its_inodes`. No fix was tried: to delete saved hints for their inodes would
give up what the search needs, and gain only a few files.

**The tests** are in `crates/store/tests/store/hints.rs`.
