# The last good copy was dropped from the page cache

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**Opening a store, and meeting a bad sector, no longer drop whole files from the page cache where the file system has direct reads.**
Both threw away what [the rescue of rotten cells](bug-rot-under-the-page-cache.md) would have saved, and about half of a small state was lost.

**How it showed.** A tester found two cases on `69bfe69`, with 30,000 accounts on ext4.

1. Ten sectors of the newest segment of the log had rotted under the cache. `db verify` left 16,675 accounts, although a plain copy of the folder had all.
2. A run had ten bad sectors that were cached, and one that was not. The scrub or `db verify` left 14,878 accounts, where that one sector costs 1,073.

**The causes.** An opening dropped the newest segment and its heaps, so that [a failed sync could not pass for durable](bug-failed-sync-forgotten.md).
The [control reads](bug-outage-taken-for-lost-state.md) dropped up to nine files, so that the cache could not answer for a disk that is away, and each try of a kept
state dropped files that the state in use shares. Last, the comparison with the device passed over a whole megabyte if the cache could not give one sector of it.

**The fix** is in `store/src/disk/folder/device.rs`. It keeps both guarantees.

- An opening finds the last frame that is known to be synced. It compares what follows with the device, and likewise the unsynced cells of heaps. If they differ, it drops
  those pages and compares again. If they still differ, it drops the whole file as before. It also does that if the device gives none of eight places of the file,
  since a cached beginning would make an outage look like a torn end.
- Control reads and the tries of a kept state are direct reads, and drop nothing.
- A read that fails through the cache is tried directly. The kernel can cache many sectors as one block, which then fails as one, and nothing drops such a block any more.
- The comparison goes sector by sector where the cache fails.

The first case now leaves all 30,000 accounts, and the second 28,927.

**The cost.** After a crash, an opening reads the newest segment twice, and its unsynced end from the device too. The first read of a bad sector fails once more, and so does each comparison
that covers it. None of this was timed. No format changes.

**The tests** are `an_opening_keeps_the_cached_copy_of_the_synced_log` and `an_opening_keeps_the_cached_copy_of_the_synced_cells_of_a_heap` in `crates/store/tests/store/hidden_rot.rs`, those in `device.rs`,
and `an_opening_leaves_a_synced_log_in_the_cache_but_hides_no_outage_behind_it` in `crates/cli`. The older test `a_start_reads_the_votes_and_the_end_of_the_log_from_the_disk` asked that
the log be dropped after a clean stop. It now gives the log an end that the device lacks, and asks the same.

## What remains

Only dropping a whole file is sure to reach the device without direct reads, since the kernel passes over a cached block that reaches outside the range to be dropped.
So a bad sector, or an opening after a crash, still drops whole files on such a file system, and on Linux before 6.1, which does not say how to align a direct read.
There, [every opening drops the newest segment](bug-four-after-the-cached-copy.md).
An opening after a crash also drops the newest segment if the device gives nothing of it, or if its end differs and shares a cached block with the synced part. The two guarantees
matter more than the cached copy. The expected failure is `an_opening_after_a_crash_keeps_the_cached_copy_without_direct_reads`.
