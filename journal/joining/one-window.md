# A block's paths take up the fill's window

- **Decision.** The paths that a joiner has asked for count against the window of its *fill*, the download of the rest of the state. They never wait for it. This replaces the rule that took three quarters of the window while a block waited under pressure.
- **Main figure.** At 50,000 transfers a second on a gigabit, nine in ten of a joiner's votes on large blocks took under 580 to 630 ms, where they had taken 710 to 850. The fill had 34 to 51 MB a second, against 32 to 47.
- **Status.** Current. It does nothing for [a join's first blocks](#the-first-blocks), which come before the fill. So duty within 3 s is still missed at the peak when a join begins at the worst moment.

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

Four validators with 1.5 billion computed accounts, six cores each, on an idle machine without AVX-512. It was one build with switches, one seed, and the rows ran in turn. We did not record whether the lab found the cores idle enough to pin the nodes.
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

## Behind a halt

`join-after-a-halt.toml`, with the halt from height 20, 35 s of draining and a last window of 3 s. The nodes had four cores and no AVX-512. It was `1402c26b` with switches, one of which turns [a leader's early reads](../consensus/reading-before-the-turn.md) off.

| Paths count | Early reads | Duty, s | Votes, ms: half; 99% | Calls to the farthest server, ms: half; 90% | Fill, MB a second | Drained a second | The cores waited for their host, s |
|---|---|--:|--:|--:|--:|--:|--:|
| No | On | 2.10 | 263; 534 | 211; 270 | 80 | 39,100 | 4 |
| No | On | 1.67 | 284; 693 | 222; 294 | 78 | 36,000 | 36 |
| Once | On | 1.78 | 236; 480 | 172; 194 | 74 | 29,400 | 63, with the making of the state |
| Once | On | 1.72 | 263; 716 | 180; 195 | 70 | 31,200 | 154 |
| Once | Off | 1.50 | 232; 549 | 170; 222 | 80 | 38,800 | 2 |
| Once | Off | 1.30 | 250; 520 | 176; 190 | 80 | 38,400 | 4 |

**All six failed the limit of 52,000 a second,** and the third row also that on its short last window. The two slowest drains had both changes, and also the busiest host. We did not tell those causes apart.
No vote was late under either rule, so [the 11.7 s of `69ff37e8`](../runs/joins-at-the-peak.md#with-shared-reads-and-protocol-3) did not come back, and these runs do not show what ended it. Only two blocks in all had 45,000 transfers, so they say nothing of full ones.

## Calm chains and thin links

Real nodes shared four cores of a busy machine, with 20 million accounts. The joins took 30 s, and the two rules ran in turn.

| | Fill, MB a second: before | Now | Votes at p99, ms: before | Now |
|---|--:|--:|--:|--:|
| 1,500 transfers a second on 100 Mbit/s, a tenth of `real.toml` | 8.6, 8.8, 9.0 | 8.8, 8.9, 8.9 | 215, 214, 209 | 194, 190, 196 |
| 600 on 20 Mbit/s | 1.4, 1.4 | 1.4, 1.4 | 208, 479 | 224, 212 |

`real.toml` itself was not run for this entry. These builds lacked the least window of one chunk, as did those at the peak.

In the simulated test, ten slices take four fifths of a link of 10 MB a second. The slowest took 307 ms before, and 173 now. In the second after them, the fill had 1.4 MB before, and 9.8 now.

## Wrong guesses

- We expected to pay for the votes with the fill's rate. But a fill that meets no queue keeps its window, and uses the gaps between blocks.
- The first form could leave the fill no window at all before its first chunk, since its least share is learned from chunks. We found that by reading, and it has a test.
- We took the window to grow between blocks. With far peers some paths are always on their way, and [it never grew](../runs/attacking-the-fills-window.md#the-window-never-grew). Paths now help to make it full. The figures above are from before that.
- Our first test asked for all paths at once. They then pass a queue in the same time under either rule. The harm needs paths that keep coming.

## The first blocks

The sixteen joins at the peak fell into two kinds, by the moment of their start. The fill takes no part in either.

| The first block that it may vote on is proposed after | Joins | Result |
|---|--:|---|
| 1.7 to 1.9 s | 8 | Each voted on it in time, 2.2 to 2.6 s after its start |
| 1.0 or 1.1 s | 8 | **None did.** In the order of the table above, duty took 3.01, 2.90, **never, 4.86, 5.70, 4.02, 4.57** and 2.62 s |

So the runs with the new rule had the worse duty, mostly by blocks that came before their fill began. The first slices of such an early block leave while the joiner is still connecting. Then one of two things happened:

- **In three joins the block did not come for 1.8 s or more,** and its child waited for it. That fits a fault that [has since been mended](first-blocks.md).
- **In three its pieces came 0.4 to 0.7 s after the proposal.** The joiner then fetched all of its paths, too late for a vote and in front of the next block's. In two of them the next vote was late or missing too.

In the other two its vote took 1,074 and 1,262 ms, and the next was on time.

`0672326b`, which the next commit reverts, leaves that first block unexecuted if a quorum has voted already and its size rules out a timely vote. It should cap duty at the second block, which is about 2.7 s.
[At 20,000 a second it showed no gain](first-blocks.md#runs), since such blocks hardly trigger it. It was not run at the peak, and we found no way to force its case in a test. It is the next thing to try there.
