# `history_blocks` deleted blocks that a power cut made the state need again

**A node kept the blocks above its state as written, and not as synced.** It now keeps those above the last synced state.

**How it showed.** Four validators had `history_blocks = 5`, and their states on devices of their own. Those stalled at height 1,021. The
nodes went on voting, and by 1,029 each had deleted the file of the first 1,024 blocks. After a power cut all had the state of 1,021 or
so, none had block 1,023, and the chain stayed halted. That happened in 3 runs of 3, on ext4 and xfs.

**Who found it.** A tester of the core, on `015288e`.

**The cause.** The store's owner must be able to execute the last few blocks again, and nothing told it how many those were.

**The fix.** The store says which height would survive a power cut. That also covers a start, at which the head moves ahead of the log.

**The cost.** A node keeps a file of blocks a little longer.

**The test** is `so_are_those_that_a_power_cut_would_undo` in `crates/node`, which failed without the fix.
