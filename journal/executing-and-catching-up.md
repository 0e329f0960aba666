# One way to execute, and when to jump

**Problem.** A joiner votes on state that it mostly lacks, and a node that was away has blocks that it never
executed. The obvious design has modes (syncing, joining, full) and moves between them. Every such move is a place
where a vote can be cast on the wrong state, and the rare modes get the least testing.

## No modes

Every node does the same for every block: list its keys, ask the syncer for their least proof under the parent's
root, run `execute` on that fragment, compare the root, stage the result. For a full node the proof comes from its
store. For a joiner the holes in it come from peers first. So the code that a joiner's vote rests on runs on every
node every second, and a full node that finds a damaged page simply is a joiner for that page.

A block is executed once, in a task of its own, and a vote, a child block and the final chain all wait on that one
result. The engine cancels a verification when the view moves on. Had the fetch lived in that call, a slow joiner
would have thrown away each witness just before it arrived, and fetched it again when the block became final.

A lack of data is a result of its own (`Failure::Missing`), never remembered and never reported to the engine as
"invalid", which would be for good.

## Replay or jump

With the store's head at H and the tip at T, there are two ways on.

| | Back on duty after | Afterwards |
|---|---|---|
| Replay H + 1 to T | about 0.1 s a block, and a round trip for every six | nothing |
| Jump to T's root | at once | the node is incomplete, and must compare all that it holds with its peers |

Always jumping is simplest, and was the first plan. But one skipped block touches nearly every chunk of the fill, so
a two-second hiccup would cost a complete node a pass over its whole state. Always replaying misses the 5 s to duty
after 50 blocks, and a partial node cannot do it at all once peers have pruned H. So `catch_up` replays up to 24
blocks when complete, 16 when partly filled, and 3 when it holds under 1%. These limits are reasoned from the cost of
a block, not tuned.

A partial node fetches the keys of several blocks as one witness under H's root. That is enough because a subtree
that is still a hole when block H + 3 needs it was not touched by H + 1 or H + 2.

Two traps were found on paper:

- **Everyone jumps.** The state is not synced every block, since blocks are. After a power cut of all nodes, each may
  find its state well behind its tip. If all jumped, no node would hold the new root, and the state would be lost
  with every block intact. So a complete node never jumps over a block that its own archive has.
- **Nobody jumps.** On a halted chain the gap does not grow, so a replay that cannot get its blocks or witnesses would
  be retried for ever. After three failures the node jumps whatever the gap. Failures count only while peers are in
  reach, so that being cut off does not cost a node its state.

## Queries wait a little

A query that reaches a node which is not yet current waits up to 900 ms before it is refused. Refusing at once is
cheaper, but during a join the head is usually a round trip or two away, and a client's retry comes a second later.
