# Four bugs that came with the fixes for rot under the page cache

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**Three fixes for hidden rot brought four lesser bugs, which are fixed too.** Two could lose accounts at a reboot, one filled the disk, and one gave up accounts for the time of an outage.
A tester found them on `1f2308f`. Their tests are in `crates/store/tests/store/hidden_rot.rs`. No format changes, and no cost was timed.

## Rot in the newest segment was missed without direct reads

On ext4 with `data=journal`, `db verify` said `sound` of a log with ten rotten sectors, and a kept state was deleted. A reboot left about 10,000 of 30,000 accounts.
An opening after a clean stop [no longer dropped the newest segment](bug-cached-copy-dropped.md) from the cache, and nothing else can show its rot there. It now drops it again
where there are no direct reads, which costs the cached copy. The test is `an_opening_without_direct_reads_sees_rot_in_the_newest_segment`.

## One bad sector in the free space stopped every rescue

`db verify` failed eight times in a row, and a remount left 28,746 of 30,000 accounts. [A draft that does not read back](bug-rescue-filled-the-disk.md) was deleted, so ext4 gave the next one
the same place. A rescue now writes up to three drafts, and keeps the refused ones open meanwhile. While all reads fail, it so writes three times as much, and needs room
for that for a moment. The rewrite that follows in `db verify` reads its runs back in the same way, since it would otherwise put one on that sector.
The test is `a_bad_sector_in_the_free_space_does_not_stop_a_rescue`.

## Each start on a halted chain wrote one more copy of the state

With a kept state and a rotten newest segment, 12 starts took 145 of 161 MB. Only memory said that [the state had been written anew](bug-kept-state-deleted-beside-a-damaged-file.md).
The scrub and the wait for sound files now start no rewrite for a segment whose changes are all in runs. [Nor does `db verify`](bug-each-verify-wrote-a-copy.md).
The test is `restarts_on_a_halted_chain_write_the_state_only_once_for_a_rotten_segment`.

## An outage passed for rot in a state without runs

A node that had just fetched its state took the uncached sectors of an older segment for lost while every read of the device failed. It had 4,463 of 30,000 accounts until the disk
was back. There was no run for [control reads](bug-outage-taken-for-lost-state.md), and the cached sectors made the segment seem to be there. A segment that fails a read is now dropped
from the cache if the device gives none of eight places in it, so the start is refused. That costs the cached part of such a segment.
The test is `a_cached_sector_of_an_older_segment_does_not_make_an_outage_pass_for_rot`.
