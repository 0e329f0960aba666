# The fill's window in bytes

- **Decision.** The *fill*, a joiner's background download, limits what it has asked for and not yet received (its
  *window*) in bytes, and no longer in *chunks*, the subtrees that it asks for. The window grows only on replies that
  were about as large as expected. A chunk that is too large for the link is split.
- **Main figure.** On a link of 20 Mbit/s, a filling joiner's votes took 126 ms at p99 where they had taken 848, its cold
  queries 72 ms where they had taken 466, and it was complete in 16 s in place of 23.
- **Status.** Current. It changes the window of [the probes](fill-probes.md), and replaces the small chunks of [the
  earlier pace](fill-pace.md#a-link-too-slow-for-one-chunk).

## The problem

Two fault runs missed `duty`. In `joiner-jumps` a vote waited a second for the pieces of an epoch's first block, so we
suspected the change of epoch. In `only-complete-node-jumps` queries were refused in one run of three. The bytes that
each joiner had received, five times a second, showed the same thing in both: the fill came in a burst, and everything
else then waited for lost packets. The fill's log of a repeat showed why.

| Second of `only-complete-node-jumps`, on 50 Mbit/s | Window | A reply takes | The probes' delay |
|---|--:|--:|--:|
| While no peer has the state | 65 chunks, or 10 MB | 3 to 15 ms | 0 |
| 1 s after the complete node serves again | 60 | 1,077 ms | 271 ms |
| 4 s after | 36 | 1,468 ms | 388 ms |
| 11 s after | 1 | 72 ms | 74 ms |

The window grew on every reply while the link had no queue. Peers that lack the state answer at once with a few bytes,
and so does a peer that [repairs](../recovery/mending.md) a chunk in which little has changed. Such replies say nothing of the link.
When whole chunks followed, the window was thirty times what the link holds. In `joiner-jumps` the joiner first repaired
the tenth that it had, and then went on to the rest.

The cure for slow links had a gap too. Chunks of an eighth the size needed the top of the trie three levels further
down, and after a jump that was not fetched. So the chunks stayed at 300 KB, beside a queue of 250 KB.

## The design

- Each chunk takes up the bytes that it is expected to have. Those follow from its depth and the size of the state, and
  for a repair from the share of it that is stored and from what the latest repairs took.
- A reply with under half of those bytes does not grow the window.
- A chunk of over half the window is *split*: the node asks for its top levels, and then for each part that it lacks.
- The window starts at 150 KB, and grows by at least 30% a round trip until it first meets a queue.

## What went wrong on the way

| Version | Result |
|---|---|
| The old law of growth, in bytes | With peers 10 ms away the window swung between 32 and 500 KB, since it moved five times before the median of the probes showed anything. It now moves as if a round trip took at least 70 ms |
| A first window of 400 KB | It queued 570 ms on a simulated link of 700 KB a second, and a witness was late |
| 300 KB, and no faster start | Repairing from peers 150 ms away took 3.4 s, against 2.6 s before. With the faster start, and a repair charged for its longest message and counted as two round trips, it takes 2.3 s |
| A source is left alone once its queue is over 40 ms, as before | Thirty askers used 60% of its link, since their own windows now shrink too. At 80 ms they use 96%, and its queue is 78 ms at the median and 117 at p90, where it had been 108 and 249 |
| Trials of doubtful peers limited to a quarter of the window | Fourteen near peers that drip their replies delivered small parts just in time, and one honest peer further away was never asked: 40% was held after 30 s. With each peer tried once, and trials limited only by the pace, it is complete in 8 s |

We also feared that a node whose core is the limit would shrink its window on noise, and split chunks for nothing. On
one contended core the window stayed at 2 to 17 MB, so we added no rule for that.

## Figures

All are from one machine at a load average of 15 to 130, with the seed `5b1fe07a`, and each is one run.

| The joiner | Before | In bytes (`219c1a9`, and its drafts) | And with [a connection for queries](query-lane.md) |
|---|---|---|---|
| `joiner-jumps`: vote p99; cold query p99; complete | 848; 466 ms; 23.0 s | 221; 140 ms; 16.2 s | 126; 72 ms; 16.2 s |
| `only-complete-node-jumps`: the verdict | **Failed**: duty after 15.5 s | Passed twice | Passed, with duty after 9.3 s |
| The same: complete | 103 s | 119 and 127 s | 84 to 98 s |

The 9.3 s are close to the limit of 10, and are not the fill's doing, which had stopped by then. Behind the backlog two
blocks had 8,400 and 11,800 transfers, which with their witnesses is more than a second of that link. In that run the
complete node also replayed in place of jumping, so its times are not comparable. With the growth of blocks
bounded (`491ee17`), the same run had every node on duty within 2.0 s.

On an emulated link of 500 Mbit/s to peers 50 to 150 ms away, the fill reached 43 MB a second within 4 s, beside the
witnesses of 5,000 transfers a second.

On 16 separate machines at 1.5 billion accounts and 15,000 transfers a second, five joiners ran once before the change
(`00ce4f1`) and once after (`d9ba2e9`). Other things changed between the two as well.

| | The fill, MB a second | Cold query p99, joiner by joiner |
|---|---|---|
| In chunks | 35 to 73, and 55 on average | 207, 189, 219, 318 and 312 ms |
| In bytes | 41 to 68, and 51 on average | 112, 155, 196, 298 and 272 ms |
