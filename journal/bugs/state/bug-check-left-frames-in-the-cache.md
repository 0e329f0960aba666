# A check left frames and cells in the page cache

**If the device had lost the end of the state's log and the cache still had it, `db verify` did not save it. It also called a rotten cell sound if no piece had that yet.**
Both are now written anew from the cache.

**How it showed.** A review of the journal found it among [what the seals made weaker](../../recovery/seals.md#what-is-weaker). It was listed for file systems without direct reads,
where a check also drops those pages. The tests below show it on any.

**Cause.** The opening asked only the device for the log's end, because the cache keeps the pages of a failed sync. That reason does not hold for frames that are known to be synced.
After the merges, the last frame also went on asking for the rotten segment, and a stopped node writes no other. Heaps were read from the device only as parts of pieces.

**Fix.** Synced frames are taken from the cache, and merged at once. An empty frame then lets their segment go. A check compares each heap on the device with the checksums in its frames.

**A failed attempt.** We first took the newest synced frame that the cache had. `an_opening_loses_no_account_whatever_the_cache_and_the_device_have_of_the_end_of_the_log` then failed.
With a gap further back, the opening writes a frame, and no merge runs while the state is suspect. So the cache counts only if it has the whole log. Otherwise the pieces and the blocks give the state back, as before.

**Cost.** `db verify` reads unmerged heaps once more. A restart just after a rotten segment was replaced brings back fewer old versions.
The slow scrub of a running node still checks a cell on the device only once it is sealed. Until then it counts as no copy.

**Tests.** `a_check_saves_the_frames_that_only_the_cache_has` and `a_check_reads_the_cells_that_no_piece_has_from_the_device_too` fail without the fix.
