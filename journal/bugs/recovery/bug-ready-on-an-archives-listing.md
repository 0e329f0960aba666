# `/health/ready` took an archive's listing for a copy

**With one archive and a keeper, replacing machines by `/health/ready` wiped the last sound copy of final blocks.** A node is now ready and durable only once two places have given back each block that it leaves to them.

**Who found it.** An independent tester (a model), in 2 runs of 2. Our own review had seen only the case of equal rot in two archives.

**How it showed.** A few bits had flipped in the archive. Each of three validators was ready 3 s after its wipe. After the keeper's wipe, nine blocks were nowhere.

**Cause.** The count of lacking blocks left out whatever two places listed, before any gate looked. So nothing was read, and the keeper, which was the next machine, counted as the second place.

**Fix.** A listing only spares the fetching. A lacking block is [awaited](../../recovery/only-a-reading-lets-go.md) until it has been read back, which also mends the archive. That goes on unasked, newest first, and outlasts restarts.
Consensus no longer drops its copy of a skipped block on a listing either.

**Tests.** `a_node_that_leaves_blocks_to_an_archive_is_ready_only_once_that_is_read_and_mended`, and `gates/tests/runbook`.
