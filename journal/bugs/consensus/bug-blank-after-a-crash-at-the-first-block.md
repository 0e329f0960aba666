# A crash at the first block made every validator count as blank

No disk was lost, and the chain halted for good. A node now records on its disk that it has no block because there was none yet.

**How it showed.** Four founders with syncs of 20 ms were killed 15 ms after block 1 became final. Each came back with the state of
block 1 and without that block, and logged that too many validators had empty disks. The same kill at block 3 did no harm.

**Who found it.** A tester who killed nodes at chosen steps, on `de616d2`. A developer found the last two causes by reading.

**The causes.**

- A start without blocks was [blank](../../consensus/blank-disks.md) unless the state was exactly that of genesis. But the state of block 1 can reach the
  disk before the block does. A founder that began empty could also vote before its state of genesis was on record as confirmed.
- A validator could vote while `data/chain/blank` was still being removed, or after that had failed. A crash then made it blank again.
- That file could also go too early, before the tip that the others had attested to was on the disk. After a crash the node then counted
  as not blank with an older tip.

**The fix,** in `chain/src/blank.rs`. A node that stops being blank before it has a block renames `blank` to `no-block-yet`. A start
without blocks is not blank if that file is there. It goes as soon as a certified block is synced, so a node that later loses its blocks is
blank as before. A blank node now syncs its tip, then removes the mark durably, and only then may vote. If the disk fails, it tries again.

**The cost.** One more empty file, which earlier builds pass over. A blank node's first vote waits for a sync of its tip and one of a folder.

**The tests** are `founders_that_crash_with_the_state_of_the_first_block_and_no_block_go_on` in `cli`, and in `chain/src/blank.rs`
`a_founder_that_may_vote_is_not_blank_after_a_crash_before_its_first_block`, `a_founder_that_loses_its_blocks_is_blank` and
`the_mark_goes_after_the_tip_is_synced_and_before_any_vote`.
