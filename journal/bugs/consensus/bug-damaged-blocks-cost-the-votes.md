# Damaged blocks cost a validator its votes, and two forked the chain

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

Whichever file under `data/consensus` was damaged, the node set all of them aside, also its sound journals of votes. Now
it gives up only the damaged part.

**How it showed.** On ext4 the bytes of a failed sync give `EIO` until the next mount, just as a bad sector does. A thin
device that was full for a moment did that to the engine's store of recent blocks, and can do it to several validators at
once. In a forced case, one validator of four was down, and only one learnt that a block was final. The store was then
ruined on the other two. They nullified the view that they had finalized, and made another block of that height.

**Who found it.** A tester of the core named the cause, and the work on [failed syncs](../recovery/bug-failed-sync-forgotten.md) showed
that it outlived [the fix for passing errors](bug-passing-error-cost-the-votes.md).

**The cause.** A report of damage did not say what was damaged. Forgetting everything was also what kept the chain alive:
a journal binds its validator to a notarized block, which the store alone could give to the engine.

**The fix.** The name of a report now says [what to give up](../../../docs/consensus.md#damaged-files).

- Damage to the store, or a folder of it that cannot be listed, costs only the store.
- Before an engine starts, the node then stores its voted blocks above the tip again. Every voter has a notarized block
  in `data/chain/voted`, so it can be had even if every store is gone.
- A journal's file with an unreadable page is cut before that page. After a failed sync that leaves what a power cut would,
  unless the page also held earlier votes of that view.
- The start that gives up the store also reads the newest journal, so that damage to both takes only one restart.
- A report's removal is synced, so that it cannot come back and cost newer votes.

**The cost.** While `data/consensus/damaged` exists, the start of each engine reads and stores the voted blocks above the
tip. Those are a few, except in a long halt. A process may replace itself three times instead of once. If every voter loses
both copies of a notarized block and keeps its journal, the chain now waits for that block. It can
also wait if all lose the synced certificate of one view and keep those of later ones. Both take more lost disks than the
promises allow. An older build ignores the
new kinds of report, and finds the damage again.

**The tests.** In `crates/cli`, `a_bad_sector_in_the_store_of_blocks_costs_no_vote`, `a_ruined_store_of_blocks_costs_no_vote`
and `a_bad_sector_in_one_views_votes_costs_no_other_views` damage all three running validators. In `crates/consensus`,
`a_notarized_block_becomes_final_though_every_store_of_blocks_is_damaged` halts if the blocks are not handed back. Each
failed without the fix. The forced case now keeps its block, and after the failed syncs on ext4 no journal is set aside.

## What came later

Damage to the votes themselves still cost them. They are [now kept twice](bug-wrong-bytes-in-the-votes.md), so a file with an
unreadable page is mended and no longer cut.
