# A slower validator still votes

- **Decision.** A validator that is slower than the quorum still casts its vote. The consensus engine moves on without
  it, and the task that executes the block sends the late vote itself.
- **Main figure.** A validator that was 700 ms slower than the rest voted on 30 of 30 blocks. With the engine alone it
  voted on 4.
- **Status.** Current.

Code: `crates/consensus/src/voting/review.rs`.

## The problem

A joiner needs a round trip to fetch a block's state, so it is always slower than the quorum. When a view becomes final,
the engine drops its open question about the proposal, and the vote is never signed. The joiner would do all the work,
and have nothing to show for it.

## Options

1. **Hold back** that view's `finalize` votes and certificates until this node has voted, or for a
   second. Reasoned, not built. The engine then signs as usual. But every incoming vote must be decoded and
   sorted twice, and the node enters each view late, so that as a leader it starts late too.
2. **Let the engine run on, and send the vote ourselves.** Each proposal gets a *review*, which is a task of its own
   that fetches and executes the block. Once the block is executed and synced, the review checks whether the proposal
   has a certificate and this node has signed no `notarize`. If so, it signs one through [the same
   guard](signing-guard.md) as the engine does.

We built option 2. That vote is not in the engine's journal, which is why it must wait for a certificate. [The rule for
restarts](double-signing.md) keeps any later process from voting in a view that had one. Before there is a certificate,
the engine is still waiting, and signs by itself.

A review can also start from a certificate alone. So a node still votes if it missed the leader's own vote, as happens
when it is not yet connected to that leader.

## Measured

`votes_of_a_slow_validator` in `tests/cluster/figures.rs`: 7 validators in one process, empty blocks,
150 ms round trip, a busy shared machine. Votes for 30 final blocks, one run each:

| Slower than the rest by | Engine alone | With late votes |
|---|---|---|
| 60 ms | 30 | 30 |
| 250 ms | 3 | 30 |
| 700 ms | 4 | 30 |

The 3 and 4 votes are roughly its own turns as leader. The engine alone keeps a vote only if it is less than about a
round trip late, and a joiner's vote is later than that.

## Bounds

A review is given up two block times after the proposal was first seen, once the chain has moved on. If a block becomes
final while its review is still executing it, the node waits up to one block time for that result. Otherwise it would
fetch the same state again in order to replay the block.
