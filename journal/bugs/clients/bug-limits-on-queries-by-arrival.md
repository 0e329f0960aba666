# Two limits on queries went to whoever came first

**One address could take all 256 fetches for batches, or all room for unstored paths.** Both are now shared by address.

**How it showed.** A review of the code found them, after [five others](bug-one-reader-took-all-queries.md).

**Cause.** One was a plain semaphore, and the other a plain sum.

**Fix.** A batch counts against that one of its askers who has the fewest, and evicts a batch of whoever has most. Above 64 MiB of
unstored paths, only askers with under half of the average are served. The driver does not know whose paths it stores, so shares
go by the keys that were granted.

**Cost.** Unstored paths can reach 128 MiB, at which all are refused.

**Test.** `one_askers_batches_that_wait_for_peers_leave_room_for_another` and `one_askers_unstored_paths_leave_room_for_another`.
