# One rotten byte on each validator lost the whole state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md), but for the crown.

A store that had lost any hash counted none of its state as held until a peer showed it the top of the trie, and when
all had lost one, nobody could. Each block's frame in the log now has parity and the top levels of its root. A rotten
sector among those frames costs nothing, and a lost run costs only its range. Longer rot on every disk has [a fix of its
own](bug-ranges-that-no-disk-could-confirm.md).

**How it showed.** The audit of `59d6e77` stopped four complete validators cleanly, and flipped another byte in the log
of each, or damaged another run. All four then held 0%, said `ready`, and made empty blocks.

**The cause.** Recovery computes every branch from the hashes of the cells. With one missing it gets another root, and
cannot tell where the difference lies, so it masked the root.

**The fix** has three parts, all inside the log, so that snapshots and anchors carry them.

- The *crown* is the top 8 levels of the head, or down to the runs if that is deeper. It is in each frame that changes
  the root, and is repeated before the log could drop it. Recovery imports it, so only parts that differ are masked.
- A block's records lie all over the trie, so one sector of a small block can spoil a tenth of the crown's parts. Its
  frame therefore has two slices of parity, from which any two neighbouring slices are rebuilt.
- If the synced end of the log is lost, the store used to open with no head. It now opens at the last frame that is
  left, and the node executes the later blocks again. Ranges that were merged since that frame must come from peers.

The audit's remedy, a file beside the store, took a sync for each block and was not in snapshots.

**The attack on that fix** found that it left out quiet chains. One sector took a frame of under 8 KB together with its
parity. Such a frame now has a sector of zeros between the two. And if the rot took the last frame that changed the
root, it took the only crown, so that nothing counted as held. A root that lasts for 20 frames now gets a second crown.

**What this left.** Rot beyond the parity costs a whole part of the crown, which is a 256th of the keys in a state of 8 MB
to 4 GB, and about a run in a larger one. If that happened to the same part on every disk, that part was lost although the
disks had all of its cells. A deeper crown only makes that rarer, so nodes now [pool their unconfirmed
leaves](bug-ranges-that-no-disk-could-confirm.md).

**The cost.** By calculation, the log grows by up to 17 KB a block for parity and 8 KB for the crown, and at 1.5 billion
accounts by 128 KB for the crown, which is 9% of a full block's frame. Merging keeps its pace of twelve times the
records and the crown, so writes grow by as much. A block that changes one account of 10,000 wrote under 200 bytes, and
its test now allows 800 and the gap. That gap adds 4 KB to each block whose records take under 8 KB, unless it has none.
There is no further sync. The format's number stays, because an older build passes over the new slices, and a log
without them is read as before.

**The tests** are in `crates/store/tests/store/rot.rs`. Each part of the fix has a planted bug that fails one of them.
`wreck.rs` beside it damages logs at random, among jumps, power
cuts and rewinds. The audit's scenarios are `rotten-logs`, `rotten-runs` and `rotten-logs-cut`.
