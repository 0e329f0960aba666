# One bad inode among the files of consensus ended every start

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

A file of votes that could not be opened kept a validator off duty until an operator checked the file system, although the other copy
was whole. The start now leaves that file behind, and mends it from the copy.

**How it showed.** On ext4, one bit was flipped in the inode of the copy of an old view's votes. Every start ended with "consensus
cannot read its votes: Bad message". The engine's own file did the same.

**Who found it.** A tester of [the copies of votes](bug-wrong-bytes-in-the-votes.md).

**The cause.** Only a file that opened could count as damaged. And such a file can be neither removed nor replaced, since each needs
its inode.

**The fix,** in `home/folders.rs`. A file counts as lost by the same rule as [a folder that cannot be
listed](../operating/bug-folder-that-cannot-be-listed.md): the error is one of damage, it lasts, and the rest of the disk works.

- For a journal, its copy or the marks, the start makes a new folder with links to the sound files, and junk in the place of the lost
  ones. It renames the old folder to `lost-*`, and puts the new one there. Consensus then mends the junk as any other damage. Giving up
  the whole folder would have been simpler, but would have cost every other view one of its two copies.
- For the store of recent blocks, it renames the folder and gives up that store.

**The cost.** Each start looks at the inode of each file of consensus, and waits half a second for each that is lost. The old folder stays
until an operator has checked the file system.

**The test.** In `crates/cli`, `a_file_of_consensus_that_cannot_be_opened_costs_no_vote`.
