# Spreading a leader's work

- **Decision.** A coming leader reads its transfers whenever it is idle, and sends those that its parent cannot spoil before it has executed that parent. That holds across epochs too.
- **Main figure.** Four overloaded validators of three cores carried 36,100 transfers a second, up from 32,500, in one run each.
- **Status.** Current. It amends [streaming](streaming.md) and [pacing](pacing.md).

## The problem

Behind a backlog, [cores were idle for a third of the time](../runs/what-limits-the-peak.md), and blocks swung. We sampled each node's CPU time every 10 ms beside its stages.
The leader used all its cores from the parent's arrival to the cut, since it reads, selects, admits forwarded transfers and stores the parent in that time. Its voters used about two thirds of theirs. Then the leader idled for 0.3 s.

## What each change gained

Four complete validators of the real size, on three cores each, with a limit of 65,535 and round trips of up to 150 ms. **Each row is one run** of 14 s.
The machine's other cores were busy, which moves such figures by a tenth or more. So only the whole is evidence, and no single step is.

| | Offered | Carried a second | Cores used, of 3 |
|---|--:|--:|--:|
| As it was | 42,000 | 28,539 | 2.08 |
| Reading does not pause while a block is hashed | | 29,179 | 2.14 |
| That, sending early, and slices spread evenly until the deadline (not kept) | | 29,735 | 2.20 |
| As it was, with the mempool's halves and a quicker state layer | 48,000 | 32,520 | 2.09 |
| Reading while idle | | 30,502 | 2.25 |
| That, and sending early | | 34,043 | 2.27 |
| Those, and no pause (kept) | | 36,110 | 2.33 |

In the last run the final nine blocks held 32,000 to 44,000 transfers, against 20,000 to 47,000 as it was.

**Our first guess was wrong.** We took the wait for the parent to be the cause, and built sending early first. But the leader had next to nothing read by then, since its reads queue behind the parent's.
Spreading the slices used them up before the last batches were read, so voters got nothing for 0.25 s.

**Why sending early is safe.** A transfer leaves early only if it applies to the newest final state, and neither of its accounts sends anything in a block above that. Such accounts can only have become richer.
All others wait for the parent, and so do all under protocol 1, where a recipient's account decides more. The leader and every voter still execute the whole block, so a mistake here could only lose a turn.

**What it costs.** At 15,000 a second with a joiner, the next leader votes about 12 ms later in the model, and p99 stayed at 1,440 ms. One pair of real runs was worse: p99 rose from 1,575 to 1,655 ms, and the fill fell from 84 to 73 MB/s.
We could not tell that from the machine's noise. Three alternating runs on a quiet machine, with much other work between `c194c90c` and `5acadc83`, had a p99 of 1,490 ms against 1,596, a fill of 78 MB/s against 88, and a peak of 42,200 against 31,200.
So these changes may slow the fill.

## Not making up time behind a backlog

While lost time is made up, blocks are 0.7 s apart, and a leader had 0.4 s for reading. A turn's fixed delays then weigh more. It now has 0.55 s if it has the transfers, so the chain may stay behind its schedule until the backlog is gone.
These are modelled: exactly a quorum of seven slow validators, for 12 s after a halt, one run a cell.

| Seed; µs a signature | Transfers; blocks a second, before | After |
|---|--:|--:|
| a; 3.5 | 27,054; 1.00 | 27,158; 0.97 |
| b; 3.5 | 23,992; 1.06 | 25,388; 0.96 |
| d; 40 | 16,119; 1.05 | 17,114; 0.98 |
| c; 40, with 0.65 s (not kept) | 18,431; 1.00 | 20,149; 0.91 |

The host added 14% to the second run of b, 17% to the first of c, and under 8% to the others. With seed a, `c194c90c` carried 21,881.
On unequal machines blocks still swing from 5,000 to 32,000, because a slow validator is never idle, and so has read nothing ahead.

## Cutting half as early

A leader cut its block early by the time that it lately took to execute one. For a joiner that includes a round trip, so its block held about 13,000 of a second's 15,000 transfers, and the next 17,500.
Those that it left were the slowest payments. These are modelled too: three full validators and a joiner, for 16 s.

| Share of that time | p99, ms |
|---|---|
| All | 1,434 and 1,453 |
| Half (kept) | 1,375 and 1,396 |
| On a host that added over 30%: all; half; none | 1,607; 1,423; 1,536 |

The median did not move. We did not run this on real nodes.

## An epoch's first block

Its leader could not begin until the epoch had, so among 300 [its votes took three times as long](../runs/separate-machines.md). Now it begins when the last block arrives, and the others take its slices from then on,
provided that neither the set nor the protocol changes. That last block may still lose to one that changes the set. So meanwhile nobody is shut out for a piece that does not fit, and an epoch drops what was taken under another set.
A test shows that all read the block before the epoch begins. On an overloaded model of four, such leaders began 46 to 138 ms after the last proposal, against 319 to 427. We did not time the votes in a large set.
