# A repair wrote runs as of a frame that the device lacked

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**A repair now writes a run only if the device has the log's last frame.** Before, `db verify` and a reboot turned the loss of that one frame into the loss
of every account. A *frame* is one change in the state's log, and a *run* is a file with one range of the state as of some frame.

**How it showed.** A tester stopped four validators with 30,000 accounts, and overwrote the last 15 sectors of each log under the page cache. After `db verify` and a remount
on `1f2308f`, each had 0 accounts and the chain was halted. Without `db verify`, each had them all.

**The cause.** The opening [no longer dropped the cached log](bug-cached-copy-dropped.md), so the head came from the cache. The check found the segment damaged, and wrote
every run anew as of that head. After the remount the log ended at an earlier root, which those runs did not fit. [Copying the segment first](bug-deleted-segment.md#on-a-halted-chain)
hid that only where the copy worked. The scrub, the rescue of cached cells and the wait before a kept state is deleted could all write such runs.

**The fix** is `Store::secure_last_frame`. It reads the last frame, compares it with the device, and copies the segment if that helps. A rescue of cells asks it first, and fails
if the answer is no. So does every merge from the time when a damaged file is found until the next frame. That merge then waits for a later frame, or until damage is found again.

**The cost.** Each such merge reads the newest segment, which is about 8 MB. That was not timed. While the last frame can be neither read nor copied, a halted node repairs nothing, and
a reboot takes it back to the frame before. No format changes.

**The tests** are `no_repair_writes_a_run_as_of_a_frame_that_the_device_lacks` and `a_rescue_of_cells_first_copies_a_last_frame_that_only_the_cache_has` in `crates/store/tests/store/hidden_rot.rs`.
