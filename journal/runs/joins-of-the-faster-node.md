# The joins of the faster node, and `385e602` beside it

At `11ea8831` a joiner was complete in 112 s on 10 Gbit/s, and the peak carried 42,000 transfers a second. But one late vote put off duty at the real size to 9 s.

**`real`, `fast-fill` and `peak` failed as written, in one run each.** `real` and `fast-fill` missed only the limit on duty. `lossy` on a stock host did not fit the time, and was not run.
`join` passed three times on each commit, and the short run with 3% of packets lost passed. In all ten runs every probe was good, and there was no jump, broken promise or ERROR line.

**Conditions.** 32 virtual cores of an AMD EPYC that ran nothing else. The cores waited for their host 21 to 29 s in each turn of `11ea8831` (0.6 to 2.2% of its CPU time), and under 0.3 s in each of `385e602c`.
Release builds; only the full nodes of the real size had the feature `filler`. Each run or pair had a new seed (`last-TURN-PART`), and those of the real size shared one new first state (`last`).
The emulator was late by at most 5 ms at p99. Limits are in brackets, and bold marks every failure of a verdict.

## The real size, one run each

| | `real`, as written | `fast-fill`, as written | `lossy`, 3% lost, stock host, shortened |
|---|---|---|---|
| Verdict | **failed** | **failed** | passed |
| Window, s | 120 | 112 | 40 |
| First vote, s | 1.90 | 3.02 | 2.04 |
| Duty, s | **8.96** (3) | **3.019** (3) | 2.04 (5) |
| Received before duty, MB | 532 | 53 | 34 |
| Votes on time, once on duty | all of 111 | all of 108 | all of 38 |
| Transfers final a second | 14,973 | 14,928 | 14,978 |
| As a share of those due (0.98) | 0.998 | 0.995 | 0.998 |
| Blocks a second (0.98); largest gap, s | 1.000; 1.3 | 1.000; 1.4 | 1.001; 1.2 |
| Finality p50, ms | 940 (1,000) | 867 | 990 (2,000) |
| Finality p99, ms | 1,580 (1,600) | 1,425 (2,500) | 1,689 (3,500) |
| Fill, MB a second | 97.0 (95) | 484.1 | 63.0 (50) |
| Complete, s | | 111.5 (120); 54.0 GB, audit passed | |
| Heap, MB: largest full node; joiner | 6,947; 3,177 | 6,801; 6,753 | 6,222; 1,900 |
| CPU a transfer, µs: mean full node; joiner | 120; 176 | 136; 425 | 133; 182 |
| A full node's vote, p50/p99, ms | 92/202 | 80/233 | 87/278 |
| The joiner's vote | 186/286 | 124/284 | 250/751 |
| A cold query to the joiner | 72/154 | 10/68 | 72/209 |

`real` passed at `c194c90c` (one run, on another machine of this kind): duty 1.77 s, fill 101.1, finality 954/1,578, 131 and 203 µs. Here the first vote came in time, but the unbroken run that counts as duty began 7 s later.
We did not keep its logs. With 3% lost, `c194c90c` had shown no duty, a fill of 15.4, and finality of 1,895/3,471.

## `peak` as written, with `--block-limit=65535`: failed (one run)

Six cores a node, 50,100 transfers offered a second.

| | At the peak, 120 s | The joiner's vote needed, 40 s |
|---|---|---|
| Transfers final a second | 42,177 | 44,801 |
| As a share of those due | **0.842** (0.98) | **0.894** (0.95) |
| Blocks a second | **0.974** (0.98) | 1.024 |
| Largest gap, s | 1.7 | 1.8 (5) |
| Finality p50; p99, s | 15.4; **28.1** (4) | 26.3; 34.3 |
| CPU a transfer, µs: mean full node; joiner | 102; 108 | 88; 87 |
| Heap, MB: largest full node; joiner | 9,947; 6,073 | 10,264; 7,092 |

The joiner first voted after 2.53 s, and was on duty after **35.7 s** (5) and 2,530 MB. Then **121 of 124** votes were on time (0.976; 0.99). It filled at 56.5 MB a second (20).
Votes took 540/1,224 ms on the joiner and 198/753 on a full node, and a cold query 80/183.

## The test size: three alternating pairs

scenarios/join.toml at full size, each commit under its own lab. Only the warm-up was shortened: the join came at block 20, before pruning began.

| `join` | `385e602c` | `11ea8831` |
|---|---|---|
| Verdict | passed, passed, passed | passed, passed, passed |
| Duty, s (5) | 1.87, 1.96, 1.90 | 1.88, 2.01, 1.90 |
| Received before duty, MB (100) | 9, 9, 9 | 9, 10, 9 |
| Votes on time | all of 36, 36, 36 | all of 34, 34, 34 |
| Complete, s (180); audits passed | 38.4, 38.2, 38.2 | 36.4, 36.0, 36.2 |
| Fill, MB a second | 19.2, 19.3, 19.3 | 20.1, 20.3, 20.2 |
| Transfers final a second | 2,966, 2,991, 2,982 | 2,971, 2,918, 2,986 |
| As a share of those due (0.95) | 0.989, 0.997, 0.994 | 0.990, 0.973, 0.996 |
| Finality p50, ms | 1,080, 1,059, 1,071 | 760, 753, 762 |
| Finality p99, ms | 1,704, 1,647, 1,671 | 1,299, 1,285, 1,288 |
| CPU a transfer, mean full node, µs | 102, 95, 98 | 75, 75, 79 |
| The same on the joiner | 208, 193, 200 | 162, 159, 179 |
| Heap of the largest full node, MB | 804, 812, 806 | 618, 630, 642 |
| The joiner's heap, MB | 730, 727, 775 | 638, 558, 590 |
| A full node's vote, p50/p99, ms | 199/339, 195/277, 195/317 | 47/108, 47/107, 45/112 |
| The joiner's vote | 271/356, 258/355, 257/340 | 147/177, 142/196, 133/182 |
| A cold query (p99 400) | 52/110, 52/106, 52/98 | 54/92, 52/91, 52/92 |

## A slow vote as the fill reaches its speed

We then ran seven joins of 12 s at the real size, with the window's hold of `11ea8831` and [the smaller witnesses](../joining/a-fast-fill.md#it-then-fell). The 16 cores were shared with other runs.
In six of them a vote between the 8th and the 11th second took 0.6 to 1.1 s, mostly waiting for paths. One of those was late, and so was a vote in the seventh join's first seconds.

In the three that we plotted, the fill reached the link's rate after about 5.5 s, and cold queries then took up to 400 ms in place of 80. So we suspect that the fill's window overshoots as it opens.
The hold can only have made that worse, and is reverted. **We have not shown the cause, or that the revert ends it.**

Two more joins logged the fill's pace, and had such a vote too. The window reached 24 MB, stood there for two seconds, and settled at 7 to 10. In the same seconds the fill's share of the cores rose to all of them, and then fell to a tenth.
So we halved the window when it first met a queue (`57df8ee1`, reverted). It still reached 19 to 21 MB, and **three of four joins still had a vote of 0.7 to 0.8 s.** Each came just after the share had reached 1, which we would look at next, on cores that nothing else uses.

[The cause was found later](../bugs/joining/bug-fill-made-a-vote-late.md).
