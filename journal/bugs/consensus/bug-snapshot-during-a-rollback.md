# A snapshot from the time of a rollback goes unnoticed

> **Replaced.** Such a snapshot is now in doubt, and its test is gone with rollbacks to that build. See [the mark in memory](../../consensus/mark-in-memory.md).

**Open, and no rule in this build can close it.** `441817a2` keeps no [note of its votes](bug-snapshot-of-the-last-view.md).

**How it showed.** An independent tester (a model) rolled three validators of four back, took snapshots, and later started this build on them undeclared. Six final heights got other blocks.

**Why no fix is possible.** The note stands still during the rollback, so the snapshot and the current disk are both ahead of it. Had the nodes crashed at the snapshot, it would be the right disk.
Taking every disk that is ahead for lost would halt a chain that upgrades all at once, or whose notes lag after a power cut.

**Test.** `a_snapshot_from_the_time_of_a_rollback_is_short` is expected to fail. It is also the proof: it first demands that the very bytes of the snapshot pass, beside the same note.
