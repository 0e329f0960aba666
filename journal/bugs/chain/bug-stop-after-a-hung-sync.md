# A stop passed for clean after a sync that hung

- **Decision.** A stop waits for every write of the archive that is under way. It exits with 1 if any block that the node has had in memory
  since its start was refused by the disk, and is still missing.
- **Main figure.** A follower exited with 0 although the sync of a block that it had shown as final had hung for 15 blocks, and then failed.
- **Status.** Fixed. As [before](bug-stop-hid-a-refused-block.md), the next start fetches such a block.

**How it showed.** It was suspected from the code, and a developer confirmed it with real nodes on `ae96608`. A preloaded library held one sync
while the later ones passed. The node exited with 0 both when that sync had failed before the stop, and when it was still hanging.

**Cause.** A failed write was noted only if its block was still among the 12 in memory, so as to leave out old blocks that the node was merely
downloading. And a stop waited only for its own write of those 12.

**Fix.** The chain notes the height of each block that enters its memory, and of each whose write fails. A stop looks at the heights that are
in both sets, once no write is under way.

**Cost.** A stop lasts as long as a sync hangs, [up to 28 s](../operating/bug-stop-that-never-ends.md). The heights take 16 bytes for each unbroken run of them. No format or message changes.

**Tests.** `a_stop_is_not_clean_after_a_sync_that_hung_and_then_failed` and `a_stop_waits_for_the_outcome_of_a_sync_that_hangs` in
`crates/cli`. Both failed without the fix.
