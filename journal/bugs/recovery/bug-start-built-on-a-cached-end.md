# A start built on an end of the log that only the page cache had

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**An opening now uses only an end of the log that the device has.** A tester found the bug on `e9088f0`, with four validators and 30,000 accounts on ext4.
The last 50 sectors of each log rotted under the page cache. The nodes ran for six seconds, and a remount then left no account on any of them. A remount alone left every account.
A *frame* is one change in the state's log, a *segment* is a file of frames, and a *run* is a file with one range of the state as of some frame.

## Cause

Since [an opening keeps the cached log](bug-cached-copy-dropped.md), it could take its last frame from the cache alone. The node then synced new frames into a new segment.
That turned a lost end, which a boot mends by executing blocks again, into a gap. The earlier fixes guarded only [merges](bug-repair-outran-the-log.md) and [ends with a visible gap](bug-partly-cached-log.md).

## Fix

`Log::open` compares the last frame with the device. If they differ, it goes back to the newest frame on which they agree, in whichever segment that is.
It copies the segments from there on, oldest first, up to the first frame after the newest run that lacks a record. Then it looks for the end again.
On a full disk it drops those frames from the cache instead, to find the end that a boot would, [which can fail](bug-cached-frames-vouched-for-a-torn-one.md#what-remains). Any other failure of a copy ends the opening, and leaves the cache as it is.
Nothing changes for a state that is only viewed. Nor does it without direct reads, where the newest segment is dropped from the cache anyway.

## Tests

They are in `crates/store/tests/store/hidden_rot.rs`: `an_opening_builds_on_no_end_of_the_log_that_only_the_cache_has`, `a_crash_at_any_step_of_saving_the_cached_end_loses_no_account` and
`an_opening_whose_copy_does_not_read_back_fails_and_keeps_the_cached_end`. `an_opening_builds_on_no_cached_segment_that_follows_a_gap` was an expected failure, and now passes.
`an_opening_builds_on_no_cached_end_of_the_log_that_has_a_gap` now demands that the opening itself saves the frames before the gap, as it did only of a check before.

## Cost

- No format changes. Each opening reads one frame directly, which was not timed.
- On a full disk, any command gives up the cached end, as a reboot would. The node executes those blocks again. If a run is newer than the end that is left, it needs its peers for some accounts.
- A node does not start while its device lacks the last frame and gives back no copy, as during an outage of all reads.
- `db verify` can say `sound` once its opening has copied a rotten segment. A warning names the file.

A gap before the newest run [can still cost accounts](bug-partly-cached-log.md#what-remains).
