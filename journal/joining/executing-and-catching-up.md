# One way to execute, and when to jump

- **Decision.** A node has no syncing mode. Every node executes every block on a proof of the block's accounts, which
  comes from its disk, from peers, or from both. A node that has fallen behind either replays the blocks that it missed,
  or *jumps*: it takes the newest final root on trust in its certificate, and repairs its state afterwards.
- **Main figure.** Replaying was estimated at 0.1 s a block, so always replaying would miss the target of voting within
  5 s after an outage of 50 blocks. A jump takes no time.
- **Status.** The single way to execute is current. The limits on replaying were replaced: see [mending](../recovery/mending.md) and
  [returning](returning.md).

## The problem

A joiner, which is a node that started with an empty disk, votes on a state that it mostly lacks. A node that was away
has blocks that it never executed. The obvious design has modes (syncing, joining, full) and moves between them. But
each change of mode is a chance to vote on the wrong state, and the rare modes get the least testing.

## No modes

Every node takes the same steps for every block. It lists the block's keys, asks the syncer for the smallest proof of
those keys under the parent's root, runs `execute` on that proof, compares the resulting root with the header's, and
keeps the result in memory until the block is final.

A full node reads the proof from its store. A joiner first fetches the missing parts from peers, and we call what it
fetches a *witness*. So the code that a joiner's vote depends on runs on every node, every second. A full node that
finds a damaged page fetches that page just as a joiner would.

A block is executed once, in a task of its own. The vote, the execution of a child block and the final chain all wait
for that one result. The task must be separate because the consensus engine cancels a verification when it moves on to
the next view. If the fetch ran inside that call, a slow joiner would throw each witness away just before it arrived,
and fetch it again when the block became final.

A lack of data is a result of its own (`Failure::Missing`). It is never cached, and never reported to the engine as
"invalid", because the engine treats that verdict as permanent.

## Replay or jump

Suppose that the store holds the state at height H, and the newest final block is at height T.

| Way to catch up | Time until the node votes again | Cost afterwards |
|---|---|---|
| Replay the blocks H + 1 to T | About 0.1 s a block, and one round trip for every six blocks | None |
| Jump to the root of T | None | The node is incomplete, and must compare all that it holds with its peers |

Always jumping is simplest, and was the first plan. But a single skipped block changes nearly every *chunk*, the unit in
which state is downloaded. A pause of two seconds would then cost a complete node a pass over its whole state. Always
replaying misses the target of 5 s after 50 blocks, and an incomplete node cannot replay at all once its peers have
pruned height H.

So `catch_up` replayed up to 24 blocks on a complete node, 16 on a partly filled one, and 3 on one that held under 1% of
the state. We derived these limits from the cost of a block, and did not tune them.

An incomplete node fetches the keys of several blocks as one witness under the root of H. That is enough: if a subtree
is still missing when block H + 3 needs it, then blocks H + 1 and H + 2 did not change it.

We found two traps by reasoning about the design:

- **Every node jumps.** Blocks are synced to disk at once, and the state only later. After all nodes lose power, each
  may find its state well behind its newest block. If all of them jumped, no node would hold the state under the new
  root, and it would be lost although every block was intact. So a complete node never jumps over a block that its own
  archive has.
- **No node jumps.** On a halted chain the gap does not grow, so a replay that cannot get its blocks or witnesses would
  be retried for ever. After three failures the node therefore jumps, however small the gap. Failures count only while
  peers are reachable, so a node does not give up its state because it is cut off.

## Queries wait a little

A query may reach a node that has not yet confirmed which block is the newest. It then waits up to 900 ms before it is
refused. Refusing at once is cheaper. But during a join that confirmation is usually one or two round trips away, and a
client's retry would come only a second later.
