# Attacking the log of paths

- **Decision.** An opening writes down which logged paths it overrules, and a frame says whether its writer saw the log. So no slice is folded over cells that are newer than it.
- **Main figure.** An independent tester (a model) found three ways in which folding undid filled state. The worst needed one crash and one jump, and took a store from 51% to 2.8%. No answer was ever wrong.
- **Status.** Current.

## How

[The log](../joining/log-of-paths.md) relies on one rule: a closed slot's cells are never newer than its slices. The tester read the code for ways to break that, and wrote each as a test.
It then compared a logging store with one that logs nothing, over random orders of blocks, queries, fills, jumps, crashes at any write, power cuts, full disks and rollbacks
(`crates/store/tests/store/logged_paths/faults.rs`). The author's random test had no fill, so no cell in it was ever newer than the log. Real nodes ran with 3 to 5 million accounts and 1,000 to 1,300 cold transfers a second, on a busy machine.

## What broke

| Sequence | Before | Cause | Now |
|---|---|---|---|
| A crash between a block's slices and its frame, a fill, a jump, a restart | 51% held fell to 2.8% | Slices counted by their height, so the void ones came back once the head had passed it | The opening writes a record that voids them |
| A rollback to `728ee5cb`, which completes, an upgrade, a small block | 100% fell to 68%. A real node was incomplete for 1.6 s | A complete store put blocks into closed slots' cells, and the fold then masked them | A slot that lacks nothing drops its slices |
| A rollback in mid-fill, an upgrade, another restart | Up to 29 filled slots lost leaves, in 6 of 40 seeds. A real node's `fill` fell from 26% to 0.6% for a moment | The opening overruled the log in memory only, and could not tell a masked slot's age | The same record, and a flag in each frame's header while the log has slices |
| A heap gets the number of a deleted or unseen file of paths | A check called the sound heap damaged, in 14 of 40 seeds with rollbacks and 1 of 40 without | A frame named both by the bare number | Files of paths are named by the inverted number |
| One failed read, or an outage during the opening | Slices, or the whole log, were dropped | No second read, and no test of the device | Both are there |
| 300 KB of the log overwritten | `db verify` said `sound` | It did not read the log | It verifies each slice |

With those fixes, an upgrade in mid-fill still lowered `fill` by a point, in 2 of 2 real runs. With `6fd76692`, which lowers no report when a skip logs paths, it did not in 2 of 2.

The first form of the flag was set in every frame. That changed the pinned bytes of stores that never log, and could not tell a deleted file that a power cut had brought back.

## What held

- Without rollbacks, 80 random seeds with crashes, power cuts and full disks lost no key before the fixes. The first row needs a jump just before a restart, and none met it. After the fixes, with the flag in its first form, 72 seeds with and without rollbacks lost nothing.
- The checker found every promise kept for a joiner that was killed, stopped or lost power 14 times; for one with flipped logs, a full disk, an outage and an old copy of its state; and for three sparse validators that lost power while the only complete one was away. One such run missed `duty` while nodes waited 7 s for cores, and kept it on a quieter machine.
- Cut off after a kill or a stop with the fill off, a node folded its log in 2.2 to 2.6 s, and then answered for all 240 sampled accounts that blocks and queries had shown it.
- Random, copied and empty files of paths, and a folder of that name, cost only warnings.

## What is left

- A rollback lowers `fill` by what the log hides, here by at most 0.01%. The checker calls that a break of `keeps-state`, in 5 of 5 runs.
- One file of the log that cannot be opened on a working disk counts as damaged and is deleted. A damaged head is not reported by `db verify`, since it looks like a torn end.
- Of the paths that were logged before a rollback, some are fetched again: 5% in one test with a jump.
- Nothing was run at the real size, or with `history_blocks` freeing a full disk.
