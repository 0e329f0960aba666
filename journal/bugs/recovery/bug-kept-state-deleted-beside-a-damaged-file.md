# A kept state was deleted beside a damaged file

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**A node now deletes a kept state only if the device has every segment of the log and every outline of a run that its head needs.**
Before, it looked at only some of them, and deleted the kept state even if it found one damaged. The next reboot could then lose every account.

**How it showed.** A tester rotted one file under the page cache, beside a whole kept state, on `69bfe69`. The kept state was gone 2 s after the start.
After a remount, the node had none of its 30,000 accounts if the rot was in an outline, and 16,744 if it was in the log.

**The cause.** The read before the deletion was a lap of the scrub, which checks one file for each slice of cells. For a damaged one it only
starts a rewrite, which takes blocks.

**The fix.** `Store::has_sound_files` checks all those files, before and after the lap. While one is damaged, the kept states stay.

| While it waits | What the node does |
|---|---|
| The chain goes on | It writes the state anew, and deletes the kept states once the head no longer needs the damaged file |
| The chain is halted | The same. Every 2 s it pays for one run, as a block would, while the disk is not low and has room for another copy of the state. The state is written at most once for one frame of the log |
| The disk is all but full | It gives up kept states if f + 1 other validators are complete, as an incomplete node does. Before, a read that kept failing prevented that |

A damaged segment no longer counts once its changes are all in runs and a durable frame follows it. If it has the last frame, which alone tells
what the head is, and [cannot be copied](bug-deleted-segment.md#on-a-halted-chain), the kept states stay until the next block. The damaged file itself stays until 16 blocks have come, so `db verify` can fail
until then, although it counts every account.

**The cost.** The log and the outlines are read twice more before a deletion, and a damaged file once every 2 s. A kept state holds its room until the rewrite
is done. On a halted chain, that rewrite takes the room of one more copy of the state until 16 blocks have come. None of this was measured. No format changes.

**The tests** are `outages::a_kept_state_goes_only_after_a_damaged_file_has_been_replaced_though_the_chain_is_halted` in `crates/cli`, and
`hidden_rot::the_files_are_sound_only_once_a_boot_would_lose_nothing` in `crates/store`.
