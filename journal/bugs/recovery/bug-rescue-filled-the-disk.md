# The rescue of cached cells filled the disk

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**A run that is written to save cells from the page cache is now read back from the device, and deleted if that fails.**
Before, a disk that took writes and failed every read got a new copy of a run every 4 s, until it was full.

**How it showed.** A tester failed all reads under a node whose peers were down, on `69bfe69`. In 60 s its one run of 12 MB became 14, and 5 MB of
163 stayed free. When the disk and the peers were back, the node took three blocks and then stopped at each start with a full disk. Nothing was lost.

**The cause.** The fix for [rot under the page cache](bug-rot-under-the-page-cache.md) takes a failed read of the device for rot, and so
took each new run for rotten too. A run that has been replaced keeps its room until 16 more blocks have come.

**The fix.** Such a run is compared with the device while it is still a draft. If it differs, the draft is deleted, and the scrub warns
and tries the same slice at its next turn. The cached copy stays, so real rot is still saved once the disk works. We did not use the control reads that
[tell a bad sector from an outage](bug-bad-sector-taken-for-outage.md): they would refuse to save a file that the device has lost altogether.

**The cost.** Each rescue reads its run once, about 16 MB. While reads fail, [three drafts](bug-four-after-the-cached-copy.md) of that size are still written and deleted every 4 s, and `db verify` ends
with an error. An outage that ends between the two reads leaves one needless run. No format changes.

**The test** is `hidden_rot::a_device_that_fails_every_read_is_not_filled_with_copies` in `crates/store`.
