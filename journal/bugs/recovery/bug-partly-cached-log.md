# Three ways to lose a log that was only partly cached

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**A rotten log of which the page cache lacks a part now costs fewer accounts, and `db verify` says so if it could not save the state.** A tester found three cases on `bfc7f81`,
with 30,000 accounts on ext4. A *frame* is one change in the state's log, a *segment* is a file of frames, and a *run* is a file with one range of the state as of some frame.
No format changes, and no cost was timed. Unless said otherwise, the tests are in `crates/store/tests/store/hidden_rot.rs`.

## An opening built on a cached end with a gap

The last 30 sectors of the log had rotted, and the cache had only the last 14. A remount alone left every account, two blocks back. Any opening before it left 0 to 1,856.
Since [an opening keeps the cached log](bug-cached-copy-dropped.md), it took the last frame from the cache, and found a gap before it. It then wrote a frame that gave up what the gap had spoiled.

If the newest segment has a gap, an opening now looks for the last frame that is the same on the device. It ends the log at the first gap after that frame and after the newest run, as if the rest had been lost.
Nothing is dropped from the cache, [unless the disk is full](bug-start-built-on-a-cached-end.md). The cost is that the node executes the later blocks again. The tests are `an_opening_builds_on_no_cached_end_of_the_log_that_has_a_gap` and the one that follows it.

## One uncached sector stopped `db verify` from saving anything

Twenty sectors had rotted, up to the start of the last frame, and the cache had 19 of them. `db verify` counted every account, and a remount left none.
[No run may be written before the device has the last frame](bug-repair-outran-the-log.md), and a segment was copied only if it was whole. So nothing was written, and the output did not say so.

A segment that the device has less of than the cache is now also copied if parity makes up for what the cache lacks. A sector that cannot be read becomes zeros in the copy.
A copy that would lack a record of the head is still not made, since the old file may give an earlier root whole. If the last frame or the rewrite is not on the device
in the end, or the check fails with an error, `db verify` now says `the state is not saved`. The tests are `a_segment_is_saved_although_the_cache_lacks_a_sector_that_parity_makes_up_for`,
`no_copy_that_lacks_a_record_replaces_a_segment_that_gives_an_earlier_root_whole` and `a_check_that_cannot_copy_the_last_frame_does_not_pass_for_one_that_has_saved_it`.

## A bad last sector dropped a whole segment from the cache

The last 20 sectors of an older segment failed, and the cache had 19 of them. `db verify` and a remount left 2,343 to 7,750 accounts.
[The test for an outage](bug-four-after-the-cached-copy.md) compared an empty range at the segment's end with the device. A direct read of nothing still reads that sector, so the range seemed to differ.
An empty range is no longer read. The test is `an_empty_range_does_not_differ_although_its_sector_is_bad` in `crates/store/src/disk/folder/device.rs`.

## What remains

An opening still builds on a cached end if the gap lies before the frame of the newest run. It can then give up accounts that a reboot would have kept.
A log that ends before a run does not fit that run, so either end loses accounts. To choose well, an opening would have to recover the state both ways.
The node fetches those accounts from its peers. The expected failure is `an_opening_builds_on_no_cached_end_whose_gap_a_run_covers_only_in_part`.
A gap in an older segment [was dealt with later](bug-start-built-on-a-cached-end.md).
