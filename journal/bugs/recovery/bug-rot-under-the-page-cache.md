# Rot under the page cache

> **Replaced.** See [seals](../../recovery/seals.md).

**The scrub and `kestrel db verify` now compare the device with the page cache, and write anew from the cache what the device has lost.**
Before, they read only the cache, and so called a rotten state sound until the next boot, unless it was larger than memory.

**How it showed.** A tester of the operator's tools overwrote ten sectors under a mounted ext4, on `ae96608`. `db verify` said `sound`,
`db snapshot` succeeded, and the scrub saw nothing in six laps. After a reboot about 1,270 of 30,000 accounts were gone. With the same sector
rotten on two validators, the runbook allowed the third copy to be deleted, and 110 accounts were lost. The read that comes before a kept state is deleted is the same scrub.

**The cause.** The checks used ordinary reads, and so themselves kept the good pages in the cache.

**The fix.** After hashing a slice of cells, in runs or heaps, the store reads the same bytes directly from the device (`store/api/rescue.rs`).
Segments of the log and the outlines of runs are compared too. The comparison drops no page, though [other reads did](bug-cached-copy-dropped.md). That would make votes wait for the disk, and a cached page
may be the last good copy on any node.

| What differs | What the node does |
|---|---|
| Cells | It warns, and merges their subtree from the cache into a new, synced run before the scrub goes on. It stays complete, and needs no peer |
| Cells, and the new run cannot be written | The scrub fails and tries that slice again. The cache is left alone, and no kept state is deleted on the word of that read |
| A segment or an outline | It writes the state anew at the usual pace, as for any damaged file. A segment is also [copied from the cache](bug-deleted-segment.md#on-a-halted-chain) at once |

`db verify` and `db snapshot` save the cells in the same way, and fail. The archive, the handovers and the votes already dropped their pages before they were checked.

**The cost.** A state that fits in memory is now read from the disk twice a day, and once for each check. A small one is read at about 64 KB a second.
One segment or outline is read from the disk every 4 s, and a sync of the state waits for that. None of this was measured. No format changes.

**The limits.** A reboot before the scrub has come by still turns the rot into damage that peers must repair. Two more are known issues, with expected failures:

- Nothing is compared outside Linux, or on a file system without direct reads, such as ext4 with `data=journal`. `db verify` then says `sound`, with no warning.
  The only other way to the device is to drop the cached pages, which may be the last good copy. The test is `a_check_finds_hidden_rot_without_direct_reads`.
- The trial of a rewind reads through the cache, so a node can go back to a state that the device has partly lost. Its scrub then saves the cached cells, and
  the state that it gave up [stays until the device has them all](bug-kept-state-deleted-beside-a-damaged-file.md). To count those cells as lost would put off
  a rewind that can still save them. The test is `trial::a_trial_sees_rot_that_the_page_cache_hides`.

**What we tried for the trial.** An anchor had 100,000 accounts on a simulated disk, and each of its runs had one rotten cell under the cache. The table has
the accounts that were left after a power cut. The figures in brackets are for rot in every outline instead.

| The trial | The power is cut at once | A check of the whole state comes first, and then the cache is dropped |
|---|---|---|
| goes back, as it does today | 99,545 (0) | 100,000 (100,000) |
| counts the rot as lost, and so goes back at the second request | 99,545 (0) | 99,545 (0), if the cache is dropped between the requests |
| goes back, and the opening saves the cached cells | 100,000 (0) | 100,000 (100,000) |

The second passes the test, but saves nothing and can lose more. Rot puts a rewind off only once, and until then no scrub reads the anchor.
The third saves no outline, and a halted chain would wait while every cached cell is read from the disk. We kept neither. To save the outlines too takes a rewrite of
the whole state just after the rewind, beside the state that was given up. We have not tried that on a disk that is short of room.

**What we tried without direct reads.** On ext4 with `data=journal`, a direct read succeeded and gave the cached bytes. Dropping the page did show the rot. So we let the
check read, drop the pages and read again, on a simulated disk. That passes the test, but the check itself then destroys the good copy: a running store fell from 20,000 accounts to 19,986.
If peers lack those too, that is worse than the bug. It would be safe only if each file were first copied to the disk, at every lap of the scrub. That copy
could not be trusted either until its own pages had been dropped. We have not built that.

**The tests** are in `crates/store/tests/store/hidden_rot.rs`.
