# A power cut kept the anchor and lost the rows

A daily statement's file was empty after a power cut, and no later run gave its rows.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** The job ran `statement --anchors FILE --csv > day.csv` on ext4, which was shut down just after it had succeeded.

**The cause.** The anchor was synced, and standard output was not.

**The fix.** If standard output is a file, the command syncs it and its folder before it saves the anchor. What the reader of a pipe does with the rows is beyond it.

**The test** is `rows_that_may_not_have_reached_the_disk_come_again`, of `statements::successive` in `crates/cli`.
