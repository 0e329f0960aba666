# Telling a leader the backlog before sending it

> **Partly replaced.** Backlogs are still announced, but a leader now answers with credit. See [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** A validator tells each coming leader how many transfers it has waiting, some turns before it sends any.
  The leader remembers that, and so knows every node's share before the first transfer arrives.
- **Main figure.** Among 300 simulated validators with a backlog of 96,000 transfers, a leader was sent 68,000 for its
  turn, and is now sent 23,000. It has room for 12,000.
- **Status.** Current. It corrects the shares of [a fair backlog](mempool-backlog.md) for large sets.

Code: `Pool::announce` in `crates/mempool/src/pool/fairness.rs`, and `Router::poll` in `crates/mempool/src/route.rs`.

## The problem

On 300 one-core machines at `d9ba2e9`, a minute at twice the load left a backlog that never drained. Some blocks held
under 100 transfers. Sixty machines had passed the same test. The nodes' logs said 373 times that *validators* had
flooded the state port, which takes about 16 MB a second.

A leader tells each node how much to send, as its share of all the backlogs that the leader knows of. But it knew only
those of nodes whose transfers it already held. A node greets a leader four turns ahead, when it holds none, so every
node was told that half of the room was its own. With 300 nodes an outbox is far smaller than that, and each sent all
that it had. So every leader received the whole backlog just as it had to build its block, and the larger the backlog
grew, the more it received.

The size of blocks had a fault of its own in the same run, which `e20df2d` fixed.

**Why the tests missed it.** The simulation's cases with a backlog had 50 nodes, and judged only how long transfers
waited. It has no model of a link or of CPU time, so sending too much cost nothing there.

## The options

    cargo test -p kestrel-mempool --lib hundreds -- --nocapture

Three hundred validators take 6,000 transfers a second for 16 s, and make blocks of 4,000 after a halt of 15 s.

| | Sent for one turn, 75th percentile | Copies of each transfer | Longest wait |
|---|--:|--:|--:|
| As it was | 68,431, and rising with the backlog | 15.0 | 27.5 s |
| A greeting carries the backlog, and the leader remembers it | 42,152 | 11.5 | 27.8 s |
| **The same, and a second greeting one turn later** | 22,720 | 7.7 | 27.8 s |

One greeting is not enough, because the first nodes to greet are still told that they are nearly alone. Without a
backlog, at 3,000 transfers a second, all three gave the same figures: an outbox of up to 64 transfers is neither
remembered nor announced twice. With one, the second greeting and the smaller batches double the calls, from 1,400 to
2,900 a second in the whole network.

We rejected a small first batch for every turn by reasoning. It needs no memory, but adds a round trip to each turn in
small sets, where nothing was wrong.

## What remains

- Clients that resend [still caused a flood](slow-leaders.md#the-flood), which this simulation did not model.
- Only validators' backlogs are remembered, since a stranger could announce one from each of many addresses for nothing.
  Hundreds of followers with backlogs could still flood a leader.
- The figures here are simulated. That the flood caused the small blocks is inferred from the logs. [The
  benchmarks](../runs/benchmarks-until-385e602.md) have the runs on real machines.
