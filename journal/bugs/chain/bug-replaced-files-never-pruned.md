# `history_blocks` never deleted a replaced file of blocks

**A file of 1,024 blocks that had a bad sector stayed on the disk for ever, however short the history was.** The node now
deletes it together with the file that replaced it.

**How it showed.** A review of the fixes for bad sectors suspected it, and the test below showed it.

**The cause.** Such a file [is kept as `*.damaged1`](bug-bad-sector-in-the-archive.md), since it may have the last copy of a
block. Pruning knew only the files with the usual names.

**The fix.** Pruning takes those files too, once none of their heights is kept. If the disk refuses, the node warns, and
tries again at its next start.

**The cost.** None. The node served no block of those heights any more.

**The test.** `a_replaced_file_is_deleted_once_its_heights_are_no_longer_kept` in `crates/chain`.
