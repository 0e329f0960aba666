# Late votes where packets are lost

- **Decision.** The next leader is fed as soon as its parent's transfers are known. A joiner fetches each slice's paths at once, and from near peers.
- **Status.** Current. [Parity](../network/parity.md) came later.

## The problem

At the real size, with 1% of packets lost, a joiner missed 3 or 4 votes of 35 and never came on duty, in three runs of three.
We suspected the fill's queue, the last packet of a message, uneven blocks and late hedging.

We then laid each view's proposal, votes and stages beside the joiner's log of loads and calls. At 1% nearly every message of a few hundred packets loses one, so each hop takes one
more round trip, and a long one often two. That was bearable. But four things put those hops after the proposal, or on the longest path.

| Seen at `6fd42fcf` | Cause | Change |
|---|---|---|
| Most of a block's slices left in its last 0.3 s. The joiner's own blocks held 0 to 9,000 transfers, and the next 21,000 to 30,000, but for one | A leader was fed only once its parent's *view* had ended, about 0.45 s after the proposal. With a lost packet or two, the transfers came too late for a joiner to read | `2aed7148`: a turn is over once its transfers are known and well signed, which is before its proposal |
| A quarter to a third of a large block's keys had often not been asked for when its execution began | Only three batches were read at once. Slices come every 0.1 s, and a read took 0.3 to 0.5 s | `b01be165`: eight |
| 8,192 keys took 270 to 560 ms | Stripes went to peers 50, 100 and 150 ms away, as if a call took one round trip and a key 30 µs. Servers needed 2 to 5 ms for 1,100 keys, and at worst 50 ms for 2,000 | The same commit: a call counts as three round trips, and a key as 20 µs |
| After those, the slowest vote waited 509 ms for one stripe from the farthest peer | Over 8,192 keys went to at least three peers, against near liars | The rule is gone. The simulations with one and five near liars still pass |

## What it gained

Four validators had 7 million stored accounts among 1.5 billion computed ones, 15,000 transfers a second, 1 Gbit/s and an MTU of 1,500. The waits were shortened: the join came
at about block 12, and 42 s were measured. All runs had one seed, so that the state was hashed only once. **The changes were timed only together.**

First on 18 shared cores of a busy machine, one run a row. A *stock* host has Cubic and small buffers. In those rows the joiner's files were in memory.

| Build; loss; host | Duty, s | Votes on time | Its vote, p50, ms | Carried a second | Finality p99, s | Fill, MB a second |
|---|--:|--:|--:|--:|--:|--:|
| `6fd42fcf`; 1%; tuned | 2.4 | 39 of 40 | 488 | **14,335** | 3.0 | **42** |
| The first three changes; 1%; tuned | 2.0 | 40 of 40 | 297 | 14,910 | 2.1 | 83 |
| `2522a3bd`; 1%; stock | 2.5 | 40 of 40 | 359 | 14,948 | 2.2 | 71 |
| The same, **not shortened:** a join after pruning, and 120 s | 2.0 | 118 of 118 | 381 | 15,000 | 2.6 | 75 |
| `2522a3bd`; 0.1%; stock | 2.4 | 40 of 40 | 225 | **14,589** | 1.9 | 66 |
| `2522a3bd`; 3%; stock | never | 35 of 39 | 746 | 14,420 | 5.0 | 15 |

Then alternately on another machine, with four cores for each node, at 1% on tuned hosts. Four small networks ran on the other cores. **Only the first run had a quiet host.**
The machine's cores waited for the host's for 3, 155 and 168 s in the old runs, and 242, 151 and 119 s in the new, beside about 1,090 s of work each.

| | `6fd42fcf` | `2522a3bd` | Aim |
|---|--:|--:|--:|
| Duty, s | **never, never, never** | 2.6, 2.1, 2.0 | 5 |
| Late votes, of about 40 | 3, 6, 9 | **1**, 0, 0 | 0 |
| Carried a second | 14,872, **14,522, 13,811** | **13,481, 14,623**, 14,876 | 14,700 |
| Finality p99, s | 3.4, **7.8, 9.8** | **11.3, 6.7, 4.6** | 3.5 |
| Fill, MB a second | **24, 10, 10** | **13, 18, 25** | 50 |

Two runs of `2522a3bd` on stock hosts shared that machine just before, and did badly too. At 0.1% the joiner missed 3 votes of 41, the chain carried 13,214 a second, and p99 was 7.3 s.
At 3% it missed 17 of 37, with 13,337 and 15.5 s. Nothing stopped. We have no timelines of them, so that the host was the cause is a guess. Four cores evidently have little to spare at this load.

## Wrong guesses, and what was not built

- **The fill's queue.** Its median stayed near 5 ms. It did cut a QUIC window ten times in 42 s, from 2.5 to 8 MB and by three quarters at most. No late vote fell on those.
- **The fill was slow because of loss.** It was slow because votes were: each that took over 0.7 s cut its share of the cores, which stayed under a tenth for the first 17 s.
- **Parity packets** would save the extra round trip itself. By calculation, one for each ten still leaves a loss in 87% of replies of 2,000 packets. Four for each 64 would do,
  but need a buffer and a timer under QUIC's socket, and help less where losses come in bursts.

## What remains

A joiner's own blocks still hold about two thirds of the load, and the next a third more. In a large set a validator does not lead while it fills.
