# A snapshot from just before a crash passed for the current disk

**The home's note followed the votes by a block or two, named only a round, and was never synced.** It now rises before each vote leaves.

**How it showed.** A review of the code found it. One forgotten `finalize` on three validators of four is enough for a fork, since they may then time its view out.

**Cause.** The node renamed the note when its tip changed. A round does not tell a disk with the `notarize` from one with the `finalize` too.

**Fix.** Each vote [is counted](bug-empty-start-dropped-the-note.md) on its disk, in a name that is synced side by side with the log. Then the note is renamed, and only then does the vote leave. A thread syncs the note at once.
Two counts in one folder show that files were copied over it, which needs neither a note nor birth times.

The vote does not wait for the note's sync. A view would then take five syncs in a row, where it takes three. Syncing the note side by side with the log was rejected too: a power cut could leave it ahead on every validator, and halt the chain.

**Cost.** Two renamings and two syncs of folders for each vote, none of them in a row with another sync. A home whose disk hangs now holds votes up, even if `data/` is elsewhere.

**What is left.** A snapshot that lacks only the very last votes passes if it was taken while the last was being written, or if the power failed before their note was synced.

**Test.** `a_snapshot_that_lacks_one_vote_is_short_whatever_was_started_meanwhile`. It tests the new count, so it cannot run on the earlier code.
