# A joiner's vote waited for peers, for paths that were on its own disk

**With stalled peers, a vote waited up to 2 s for paths in sparse cells.** It now reads them itself after 0.4 s.

**Who found it.** A review of the code.

**The cause.** Reading ahead skips cells that are nearly all holes, and asks peers first. A block's own load waited for that one, and could take over only the groups of keys that had been read whole.

**The fix.** The block's load then reads those groups in full, one after another, and gives up at the first that has a hole. So on a thin link, where it is usual to wait
that long, it mostly costs the reads of one group.

**The test** is `a_block_reads_sparse_cells_itself_while_the_load_ahead_waits_for_a_stalled_peer`, in simulated time. Before, the vote missed its second.
