# Votes that could not be read for a while were given up

Read errors on all files of votes, while the rest of the disk worked, made a start replace them with empty ones. On all validators at
once, that halted the chain until an operator came. A start now takes that for an outage, for ten minutes. A longer one is still open.

**How it showed.** Four validators had each voted in a view that was not final, and were killed. For 30 s at their start, every read
of a journal or its copy failed. All marked their disks as blank, and no block came after the errors had ended.

**Who found it.** A tester of [the copies of votes](bug-wrong-bytes-in-the-votes.md).

**The cause.** A file that failed for about a second, on a disk that worked, had a bad sector. That every file did so made no difference.

**The fix,** in `damage.rs`. Before a start gives up the votes of an open view, it looks for one file of votes that it can read. If
there is none it ends with an error, and the file `unreadable-since` dates the first such start. Otherwise it reads all again, since
the errors may have ended meanwhile.

A tester who attacked this made the files' inodes unreadable for 10 s. The cure for one bad inode put junk in place of them all, which
could be read, and the chain halted again. A start that can examine neither file of a view now waits in the same way.

**The cost.** A validator whose files of votes are all unreadable for good, or that has lost both inodes of one view, is off duty for ten minutes more.

**What is open.** Errors that last longer, or that spare some files and strike both of an open view, still cost those votes. A
validator must come back by itself from lasting damage, so some limit is needed. The cure is to keep the old files, try them again
while the disk is blank, and put them back if nothing was signed meanwhile. That has not been tried.

**The tests.** In `crates/cli`, `votes_that_are_all_unreadable_for_a_while_are_kept` and
`votes_whose_inodes_are_all_unreadable_for_a_while_are_kept`. The one for an hour is expected to fail.
