# A file that had grown aborted every start

**Several files were read into as much memory as their size said.** They are now read only up to a long stretch of zeros.

**How it showed.** An independent tester (a model) reported that one damaged file aborts a node (V4). We lengthened each kind of file in a home to a terabyte in turn.
Either file of votes aborted the start, and so did the state's log.

**Cause.** A failed allocation aborts. Voted blocks, handovers and the check of a seal were read in the same way.

**Fix.** `File::written_size` looks at a megabyte every 32 MiB, and ends the file where that is all zeros. A fixed cap was rejected, since a long halt makes a log of votes of any size.

**Cost.** None below 32 MiB. A file that has gained gigabytes of other bytes was still read whole, so [another rule has replaced this one](../state/bug-zeros-hid-the-rest-of-a-file.md).

**Test.** `files_that_have_grown_by_a_terabyte_end_no_start_and_cost_no_vote` fails without the fix.
