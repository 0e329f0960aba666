# One bad inode among the files of the state ends every start

> **Replaced.** See [one-way-to-recover](../../recovery/one-way-to-recover.md).

This bug is open. It keeps one node off duty, and loses nothing.

**How it shows.** If a run of the state cannot be opened, each start ends with the system's error, although peers are complete.

**Who found it.** A developer, while making the node [set unreadable files aside](bug-bad-sector-taken-for-outage.md).

**The cause.** The node gives up a file only once it has kept a link to it, in case the error passes. To link, rename or remove
a file all need its inode.

**What we tried, and undid.** [The cure for the votes](../consensus/bug-bad-inode-in-the-votes.md) moves the whole folder aside and makes a new one. We did the same for
the state if f + 1 other validators said that they were complete. A tester then gave one node an error that passed after some seconds, beside peers with rot that they had
not yet read. The node left its sound state and never returned to it, and 328 accounts were on no state in use, in two of two runs. Without the change all nodes became whole.

That is worse than this bug. A safe fix needs a way back: the old folder would have to count as a kept state, and return by another exchange of folders, along with the states
that are kept within it. Check the file system, or run `kestrel db reset` if other nodes are complete.

**The test** is `a_file_of_the_state_that_cannot_be_opened_ends_no_start` in `crates/cli`, an expected failure.
