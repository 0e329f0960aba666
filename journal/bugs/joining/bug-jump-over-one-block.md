# A jump over one block counted nothing as held

An incomplete node that could not execute the one block that it had missed jumped to it, and its `fill` fell to 0. Its
disk lost nothing, but it could neither use nor serve its accounts until it had compared them with a peer's. It now first
asks for the paths of that block's keys, and with those all that it held still counts.

**How it showed.** A tester's drawn fault run, `random-4` of the seed `3995da38`, broke `keeps-state`: node 4 went from
4.84% of the state to none. After a power cut it was at height 159, in a partition with two blank nodes and an incomplete one.
That one had come back from the same power cut at height 160. The warning about a damaged `identity.json` in the same log has no
part in it: that file is not synced, and is written again after a power cut.

**The cause.** To execute block 160, the node needed paths under the root of block 159, which no peer in reach supplied.
After three tries it jumped, as it may. A plain jump counts nothing as held. The node [fetched the changed
paths](../../recovery/three-ways-back.md#blocks-that-a-crash-lost) first only for blocks that it had archived before its start.
The checker excuses a fall of `fill` only at a height that has no `final` event. The block that a node jumps to has one, so a jump over
one block looks like a loss.

**The fix.** Before a jump to the very next block, the node asks for the paths of that block's keys under its root, and stores
them with the jump. The checker is unchanged.

**The cost.** Such a jump, which comes only after three failed tries, can take 2 s longer. If the paths do not come in that time, the node jumps
without them, since a halted chain may need its vote. The promise allows that, but the checker would still report it. Nor can the
checker see a jump that lowers no `fill`, so it would report a later rewind as one without a jump.

**The test** is `a_node_that_cannot_replay_the_one_block_that_it_missed_still_holds_what_it_held`. Without the fix, and
with the planted bug `bare-jump-over-one-block`, the node goes from 75% to none.
The drawn run passed when it was run once more on the fix, but node 4 made no such jump in it, so only the test shows the fix.

## Paths that come late

A review of this entry pointed out that the old fault remained whenever the paths took over 2 s. We showed it on real processes, with a peer that serves only single keys at first: the node's `fill` fell, and with the fill off it stayed down.
Our first test passed without the fix, which its planted bug showed: the request from before the jump runs for 5 s, and what it brings was always stored. So only later paths were lost.

The jump cannot wait longer, since a halted chain may need the vote. Nor can anything count as held without the paths, since only they lead from the new root to it. So the node jumps, and goes on asking for them for 64 blocks, or
until it jumps again or is complete. Once they are stored, all counts again. The cost is those requests, with pauses of 2 s.

The test is `paths_that_come_only_after_a_jump_over_one_block_bring_back_what_was_held`, with the planted bug `late-paths-never-fetched`.
