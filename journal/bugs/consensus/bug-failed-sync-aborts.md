# A failed sync of the votes ended the node with a crash

**An error of the disk under `data/consensus` gave a panic, a backtrace and signal 6.** It now gives one line of error and exit code 1,
as an error under `data/state` does.

**How it showed.** Syncs failed for 3 s on a running node, in 3 runs of 3, and so did reads at a start. Nothing was lost.

**Who found it.** The tester who checked every promise on `015288e`.

**The cause.** The engine panics on any error of its files, and the node made a plain error only of a full disk.

**The cost.** None.

**The test** is `a_failed_sync_of_the_votes_ends_the_node_with_an_error_and_not_with_a_crash`, which failed without the fix.

**What a tester of this fix found.** A start on a disk that is read-only or cannot sync still aborted. The engine's runtime locks its folder and
syncs the file system by itself, so the node did not see those calls fail. Their two messages now count as failures of the disk too, at no cost.
The test is `so_does_a_disk_that_refuses_the_engines_first_calls`, which failed without the fix.
