# A jump could not be undone

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node that skips blocks now keeps its older state until it is complete again, and goes back to it by itself if nobody
supplies the newer one. Before, every guess about peers bet the whole state, and one liar could make all validators lose
that bet. It costs up to one more copy of the state on disk, for as long as a repair lasts.

## How it showed

The audit attacked the first fixes for [a power cut](bug-jump-after-a-power-cut.md) and [a liar](bug-mutual-jump.md),
and reports two ways past them. Validators that each lacked a few cells stopped asking the census after three failed
replays, and jumped for a liar that served the path of one key. All stayed at 0%, in 3 runs of 3. And reports are not
signed, so forged ones brought the first bug back.

## The cause

After a jump, the old state counts only where somebody shows the new root's nodes. If nobody can, the blocks must be
executed from the old state, and no code could return to it. No rule for asking peers can be right about the future.

## The fix

ARCHITECTURE.md has the rule. It differs from the audit's
prototype in these ways:

- The anchor is one empty file, and not a folder of hard links. The store just does not delete the older files. So a jump
  waits for no merge, and the simulated disk of the model test covers every step.
- A partial state gets an anchor too, since three disks with 60% each may be all that there is.
- Forged reports put a rewind off by 25 minutes, and cannot prevent it.
- `history_blocks` gives way to the anchor. A full disk takes the anchor only while the repair moves and f + 1 others
  are complete, since a node that stops loses less than one that deletes the last whole state.

The model test found a bug in the first version. After a write that had found no room, a jump listed one segment of the
log twice, and it was then deleted while in use.

## What it costs

- [Disk](../../runs/sizing.md#room-for-the-state-from-before-a-jump), and one sync of a folder before a jump.
- A jump that nobody can complete costs five minutes, a restart and the replay. Payments may stop for that long.
- If the anchor lacks cells or has rotted, and no peer has them, the replay stops at the first block that needs one. The
  node then jumps again. At first [a rewind also deleted the newer state](bug-rewind-deleted-the-newer-state.md).
- An older build ignores the anchor's file, and deletes the older state.

## The tests

In `teased-long` and `forged-census` the validators do jump, and must complete. The store's
`a_jump_can_be_undone_whatever_crashes_or_fills_the_disk` cuts the power after every step, rewinds a copy, and compares
it with the model. It also crashes at any write of making, dropping or rewinding an anchor.
