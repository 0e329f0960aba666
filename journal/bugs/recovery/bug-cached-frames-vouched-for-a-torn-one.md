# Cached frames vouched for a torn one

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

**An opening that saves a cached end of the log now stops before any damaged frame that a boot would drop.**

**How it showed.** A tester found it on `0c8cf6a`, and it came with [keeping the cached log](bug-cached-copy-dropped.md). A node was killed. Three sectors of one frame rotted and were not cached, and all
later frames rotted under the cache. A start or a `db` command then left about 19,000 of 30,000 accounts, where a reboot left all. With the same fault on four validators, they took 370 s to mend.

**The cause.** After a kill, only later frames say that a frame was synced. A boot could not read those, so it took the damaged frame for torn, and ended the log before it. The opening read them from the cache.
It [looked for a gap](bug-start-built-on-a-cached-end.md) only after the last frame that the cache and the device agree on, which was the damaged one.

**The fix.** It looks for a gap from the first frame that the device does not show as synced. It does so also if only the frame that vouches for a sync differs from the device.

**A second case.** Another tester found on `5468028` that an opening still lost up to every account if the damage took a frame's end, and the next frame needed its parity. A boot uses
neither of the two, although the second says that the first was synced. The search for a gap now begins after the last frame that a boot can use.

**A bug of the first fix.** An opening that went back before the damaged frame no longer copied the segment, as the same tester found. Earlier frames that only the cache had were then unsaved for some
seconds, until the scrub came. The segment is now copied in that case too, which `an_opening_that_goes_back_before_a_damaged_frame_saves_the_cached_ones_before_it` shows.

**The cost.** The node executes the blocks from that frame on again, as after a reboot. Each opening reads one more frame directly.

**The tests** are `an_opening_builds_on_no_damaged_frame_that_only_the_cache_shows_as_synced` and `an_opening_does_not_turn_a_lost_frame_that_a_boot_ends_before_into_a_gap`.
Without their fixes they leave 15,048 and 4,998 of 20,000 accounts.

## What remains

A tester found a third case on `906ffbe`. The middle of a frame rots and is not cached, its crown rots under the cache, the next frame needs its parity, and the later ones rot under the cache.
The opening judges from the cache that a boot can use the first frame, and builds on it. That left 13,357 to 25,123 of 30,000 accounts, where a reboot left all. Asking the device whether that frame
is usable may cure it, and has not been tried. The expected failure is `an_opening_builds_on_no_damaged_frame_whose_crown_only_the_cache_has`.

Testers found two more cases, on `906ffbe` and `3cab3d7`. Both take a kill, both left no account in some trials, and `cf9b86c`, which dropped the cached segment, had neither. No fix has been tried.

- If the disk has no room for the copy, the opening drops the cached end, but still believes what the dropped frames said was synced. It then builds on a damaged frame that a boot would drop.
  Finding the end anew from the files' names may cure it. The expected failure is `an_opening_with_no_room_for_a_copy_builds_on_no_damaged_frame`.
- If the log has an older gap, and its last frame but one has rotted under the cache, that frame can become the end without its crown. Nothing can then be placed. Going back to the last frame
  that has a crown may cure it. The expected failure is `an_opening_after_an_older_gap_ends_the_log_at_a_frame_that_has_its_crown`.
