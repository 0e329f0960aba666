# A rotten last block ended every restore

**If a backup's highest block was damaged, only `--abandon-above`, which forks the chain, could name a lower height.** `--force` now restores the highest block that still has its certificate.

**How it showed.** A review of the code suspected it, and the test below showed it.

**Cause.** A restore always aimed at the folder's `height-N`.

**Fix.** The error now names the height that `--force` would give. Going there unasked was rejected, since another copy may have the block.

**Cost.** None. The folder needs pieces of that height or below.

**Test.** `a_backup_whose_highest_block_is_damaged_restores_the_height_below_by_force` fails without the fix.
