# A validator took back votes that were lost for good

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

**The fix for [unreadable votes](bug-unreadable-votes-given-up.md) let the chain fork.** A file that was kept in case it recovered could be
the very file to which the engine went on writing. A start now replaces every file that has a second name.

**How it showed.** Among seven validators, one served a block as final and went down. Three others lost both files of that view to zeros.
They said that they were blank, then logged that they had taken their votes back, and helped to make another block final at that height.
That happened in both of two runs.

**Who found it.** A tester who attacked that fix, before it was released.

**The cause.** Files are kept by a hard link, and the repair left a file in place if it already had the right bytes. A copy of all zeros
has those. The next record, such as a peer's certificate, then made the kept copy look sound.

**The fix.** A repair that may lose votes replaces both files. So does any start that finds a file with a second name, as a crash between
the two renames leaves it. The engine thus never writes to a kept file.

**The cost.** After a backup by hard links, the next start writes the files of votes anew.

**The test.** `what_the_engine_writes_later_does_not_pass_for_votes_that_were_zeroed` in `crates/consensus`.
