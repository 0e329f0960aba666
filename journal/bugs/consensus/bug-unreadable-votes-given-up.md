# Votes that could not be read for a while were given up

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

Read errors on all files of votes, while the rest of the disk worked, made a start replace them with empty ones. On all validators at
once, that halted the chain until an operator came. A start now takes that for an outage, for ten minutes. After that it keeps the
files, and takes them back once they can be read.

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

**The tests.** In `crates/cli`, `votes_that_are_all_unreadable_for_a_while_are_kept` and
`votes_whose_inodes_are_all_unreadable_for_a_while_are_kept`.

## Errors that last longer, or spare some files

Those still cost the votes. A validator must come back by itself from lasting damage, so it cannot wait without a limit.

**The fix,** in `damage/mend/unread.rs`. A start that gives up an open view first links both of its files into `unread.votes`. The mark
`unread` says that the disk is blank for no other reason. The validator then runs as a blank one, and tries those files every 2 s. Once
all that are above its tip are sound, it restarts consensus, puts them back and removes the mark `blank`. A file with a bad inode cannot be
linked, so the junk in its place names the inode, by which it is found in `lost-*`.

The validator stays blank until it votes, as before, in these cases:

- It has meanwhile signed a vote in that view which the old files lack. It can do that only once f + 1 validators that are not blank are up.
- Either file is still unreadable or damaged, or both have come back empty.
- It was blank already, has since lost the same view again or all its journals, or its file system has no hard links.

Nothing here opens the fence. A validator only stops being blank when its journal again has every vote that it sent in an open view.

**The cost.** There is one more mark and one more folder, which the first start of a disk that is not blank deletes.

**The tests.** `votes_that_are_all_unreadable_for_an_hour_are_kept` and the two after it halt a chain by making two of its three running
validators blank, and require new blocks without a restart. All three failed without the fix. The first replaces a test that could pass only
if lasting damage ended every start for ever. The tests from `votes_that_were_given_up_are_taken_back_when_their_files_recover` on, in
`damage/mend/tests.rs`, have the cases above and a crash at each step.

## A `nullify` that has only a mark

Votes are not taken back if the journal has a newer vote in their view. A repeated `nullify` is not in the journal, so that check misses it. We
looked whether this can lead to a double vote, and it cannot.

A `nullify` above the high water ends the blankness, after which nothing is taken back. So this one was signed in a view that a quorum had timed out,
which never becomes final. Taking votes back restarts consensus with a new [fence](../../consensus/double-signing.md). The validator had entered that view on a
certificate of the one before, so its new high water is at least that one, and it may sign only another `nullify` there. The same holds after any
restart, since no start replays such a vote. The test is `a_nullify_that_has_only_a_mark_is_followed_by_no_other_vote_in_its_view`.
