# A block's paths take up the fill's window

- **Decision.** The paths that a joiner has asked for count against the window of its *fill*, the download of the rest of the state. They never wait for it. This replaces the rule that took three quarters of the window while a block waited under pressure.
- **Main figure.** At 50,000 transfers a second on a gigabit, nine in ten of a joiner's votes on large blocks took under 580 to 630 ms, where they had taken 710 to 850. The fill was no slower.
- **Status.** Current. It does nothing for [a join's first blocks](#the-first-blocks), which come before the fill.

Code: `crates/sync/src/fill/congestion.rs` and `crates/sync/src/peers/pace.rs`.

## The problem

At the peak, [4 of 104 votes were late with the fill on, and none of 157 with it off](../runs/joins-at-the-peak.md#with-the-fill-off). All had waited for paths. There were three suspects: the joiner's link, the servers' threads and the joiner's cores.
We logged every call for paths, every cut of a QUIC window, and the fill's pace.

**It was the link.** A server kept a request for 10 to 15 ms, and the joiner took 3 or 4 to verify the reply, with either rule. Only the time on the network differed.

1. Between two blocks, the fill's window grows until the link is full.
2. A block's paths then come on top: 40 MB within about 0.6 s. The fill learns of that only from the queue, which reached 55 ms in a typical second.
3. [QUIC's window](../network/quic.md#the-window) is cut at a queue of 50 ms. So the paths gave way, and the fill's window shrank too, just before the link was free again.

The old rule came too late. It acted only once a proposed block was waiting, and only after a slow vote. But [four fifths of the paths](sharing-by-pace.md#the-problem) are read ahead of the proposal.

## The options

| Option | Assessment |
|---|---|
| Stop the fill while any paths are on their way | On a calm chain some are for about half of each second, and need a tenth of the link. Not built |
| Put off the next chunk by the time that the paths need of the link | A server that stalls then sends them into the fill all the same. Not built |
| Undo a cut of QUIC's window after each burst | It mends step 3 only. One run with that alone was the worst below |
| **Count the paths' bytes in the fill's window** | Built. A request goes a round trip ahead of its reply, which is also how long the fill takes to leave the link |
| Count them three times | In one run, votes were no quicker and the fill had 40 MB a second. It would cost a calm chain's fill more |

A path counts with the bytes that its peer's have lately had. Whatever is owed, the fill keeps an eighth to a third of what arrives, and one chunk. So neither a peer that holds paths back nor a link that is never free of them can stop it.

## At the peak

Four validators with 1.5 billion computed accounts, six cores each, on an idle machine without AVX-512. It was one build with switches, one seed, and the rows ran in turn.
**`peak.toml` was changed:** the load rises from height 8, the joiner runs for 5 s, is wiped, and joins again for 42 s, and no node is killed. *Large* blocks have 45,000 transfers or more. Each run has 32 to 41, and carried 49,600 to 50,000 a second.

| Paths count | QUIC's cuts | Votes on large blocks, ms: half; 90% | Their wait for paths | Cuts at the servers | A second's longest queue, ms: half; 90% | The fill's window, MB | Fill, MB a second | The slowest vote after the first blocks, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| No | Last | 490; 763 | 232; 395 | 133 | 58; 83 | 4 | 43 | 789 |
| No | Last | 571; 713 | 251; 336 | 132 | 54; 77 | 5 | 47 | 765 |
| No | End with the burst | 530; 854 | 245; 458 | 144 | 55; 84 | 5 | 32 | **1,116** |
| **Once** | Last | 468; 576 | 204; 267 | 49 | 33; 46 | 8 | 51 | 702 |
| **Once** | Last | 434; 630 | 194; 339 | 55 | 23; 51 | 8 | 34 | 769 |
| **Once** | End with the burst | 418; 600 | 174; 297 | 33 | 34; 43 | 8 | 47 | 732 |
| **Once** | End with the burst | 448; 608 | 182; 260 | 54 | 34; 47 | 8 | 46 | 663 |
| Three times | End with the burst | 419; 587 | 206; 283 | 33 | 28; 48 | 10 | 40 | 680 |

The rows whose cuts end with the burst also had a trial in which relays hand their pieces to a validator that connects. **The old rule had no late vote after the first blocks in two of its three runs,** so these short runs show more slack, and not a share of late votes.
Cold queries took 84 to 104 ms at the median before, and 77 to 84 now.

## Calm chains and thin links

Real nodes shared four cores of a busy machine, with 20 million accounts. The joins took 30 s, and the two rules ran in turn.

| | Fill, MB a second: before | Now | Votes at p99, ms: before | Now |
|---|--:|--:|--:|--:|
| 1,500 transfers a second on 100 Mbit/s, a tenth of `real.toml` | 8.6, 8.8, 9.0 | 8.8, 8.9, 8.9 | 215, 214, 209 | 194, 190, 196 |
| 600 on 20 Mbit/s | 1.4, 1.4 | 1.4, 1.4 | 208, 479 | 224, 212 |

In the simulated test, ten slices take four fifths of a link of 10 MB a second. The slowest took 307 ms before, and 173 now. In the second after them, the fill had 1.4 MB before, and 9.8 now.

## Wrong guesses

- We expected to pay for the votes with the fill's rate. But a fill that meets no queue keeps its window, and uses the gaps between blocks.
- The first form could leave the fill no window at all before its first chunk, since its least share is learned from chunks. We found that by reading, and it has a test.
- Our first test asked for all paths at once. They then pass a queue in the same time under either rule. The harm needs paths that keep coming.

## The first blocks
