# One bad inode among the files of the state ends every start

This bug is open. It keeps one node off duty, and loses nothing.

**How it shows.** If a run of the state cannot be opened, each start ends with the system's error, although peers are complete.

**Who found it.** A developer, while making the node [set unreadable files aside](bug-bad-sector-taken-for-outage.md).

**The cause.** The node gives up a file only once it has kept a link to it, in case the error passes. To link, rename or remove
a file all need its inode.

**No fix has been tried.** [The cure for the votes](bug-bad-inode-in-the-votes.md) moves the whole folder aside and makes a new one.
Here the old folder would have to count as a kept state, and come back by another exchange of folders, along with the states that are kept
within it. Without that way back, an error that passes on every validator would cost accounts, which is worse than this bug.
Check the file system, or run `kestrel db reset` if other nodes are complete.

**The test** is `a_file_of_the_state_that_cannot_be_opened_ends_no_start` in `crates/cli`, an expected failure.
