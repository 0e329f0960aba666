# A snapshot from just before a crash passed for the current disk

**The home's note followed the votes by a block or two, named only a round, and was never synced.** It now rises before each vote leaves.

**How it showed.** A review of the code found it. One forgotten `finalize` on three validators of four is enough for a fork, since they may then time its view out.

**Cause.** The node renamed the note when its tip changed. A round does not tell a disk with the `notarize` from one with the `finalize` too.

**Fix.** The note has [a count](bug-empty-start-dropped-the-note.md), and the log's generation and length. It is renamed once a vote is durable, and only then does the vote leave. If the home is on another file system, a thread syncs the note at once.

Our first version counted every vote in a name of its own, and synced both folders each time. The simulator then counted 13 syncs a block on each validator, where its test allows ten. The log's length is durable already.

The vote does not wait for the note's sync. A view would then take five syncs in a row, where it takes three. Syncing the note side by side with the log was rejected too: a power cut could leave it ahead on every validator, and halt the chain.

**Cost.** One renaming for each vote, and up to one sync that nothing waits for. A home whose disk hangs now holds votes up, even if `data/` is elsewhere.

**Later.** A power cut could undo the last notes, so [the vote now waits](bug-power-cut-undid-the-note.md) after all.

**Test.** `a_snapshot_that_lacks_one_vote_is_short_whatever_was_started_meanwhile`. It tests the new count, so it cannot run on the earlier code.
