# A slower validator still votes

Code: `crates/consensus/src/voting/review.rs`.

## The problem

A joiner needs a round trip for its witness, so it is always slower than the quorum. When a view
becomes final, the engine drops its open question about the proposal, and the vote is never signed.
The joiner would do all the work and show nothing for it.

## Options

1. **Hold back** that view's `finalize` votes and certificates until this node has voted, or for a
   second. Reasoned, not built. The engine then signs as usual. But every incoming vote must be decoded and
   sorted twice, and the node enters each view late, so that as a leader it starts late too.
2. **Let the engine run on, and send the vote ourselves.** Each proposal gets a review in a task of its
   own. When the block is executed and synced, the proposal has a certificate and no `notarize` has been
   signed, the review signs one through the same guard.

We built 2. That vote is not in the engine's journal, which is why it must wait for a certificate: the
[fence](double-signing.md) keeps any later process out of a view that had one. Before there is a certificate,
the engine is still waiting and signs by itself.

A review also starts from a certificate alone. So a node still votes when it missed the leader's own
vote, as one does that is not yet connected to that leader.

## Measured

`votes_of_a_slow_validator` in `tests/cluster/figures.rs`: 7 validators in one process, empty blocks,
150 ms round trip, a busy shared machine. Votes for 30 final blocks, one run each:

| Slower than the rest by | Engine alone | With late votes |
|---|---|---|
| 60 ms | 30 | 30 |
| 250 ms | 3 | 30 |
| 700 ms | 4 | 30 |

The 3 and 4 are about its turns as leader. The engine alone keeps a vote only if it is less than about
a round trip late, which is just what a joiner is not.

## Bounds

A review is given up two block times after first sight, once the chain has moved on. A final block
whose review is still executing is held back from the node for up to one block time, so that the node
does not fetch the same witness again to replay it.
