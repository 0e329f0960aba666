# Synced frames went into a segment that a copy had replaced

> **Replaced.** See [seals](../../recovery/seals.md).

**A damaged segment of the state's log is now closed and measured under one lock, and an empty one is given up.** Before, blocks that had been synced could be lost at the next start.

**How it showed.** A tester saw it by reading [the code that copies a deleted segment](bug-deleted-segment.md#on-a-halted-chain). In a test, a full disk left the newest segment empty, and that
was deleted. A frame came between the two steps of the repair. The store synced one more, and after a power cut it opened without that one. No real node was seen to do so.

**The cause.** The first step closed the segment, unless it was empty. The second took the lock again, and copied the segment unless it was empty. With a frame in between, the segment
was copied while it was open. Later frames went to the old file, which had no name, until the scrub came by again. Without such a frame, the next ones went to the deleted file too.

**The fix** is in `Store::rescue_segment`. It forgets an empty segment, so that the next frame makes a new file.

**The cost.** None is known. No format changes.

**The tests** are `no_frame_goes_into_a_segment_that_a_copy_has_replaced` and `no_frame_goes_into_an_empty_segment_that_was_found_deleted` in `crates/store/src/api/rescue.rs`.
The first takes the steps of the race in their order. Both failed without the fix.
