# The joins at their full length

At `c194c90c` five scenarios of joining passed as written, in one run each, also with 1% of packets lost on a stock host. With 3% lost the chain carried its load, but the joiner showed no duty in 40 s.

[Runs of 40 s](against-385e602.md) at `cc36e4ba` had missed limits on the fill, on finality and on the share of transfers made final. A short window weighs on those, so these runs kept every wait.
The commit differs too, so they do not show that the window was the only cause.

## Conditions

The machine had 32 virtual cores of an AMD EPYC, and ran nothing else. **Its host was not quiet:** the cores waited for it 703 s during `lossy` and `kestrel-scale-lossy` (a tenth of their CPU time), 233 s during the other three, and 3 s during the short runs.
The builds were release builds, and only the full nodes of the real size had the feature `filler`. Each run had a new seed for its load, and those of the real size shared one new first state.

`real` and `lossy` are [as before](against-385e602.md#conditions), but the join comes once pruning has begun, and 120 s are measured. A *stock host* has Cubic and buffers of 208 KB (`links.stock_host`). The other three are the files in `scenarios/`.
Limits are in brackets. In all seven runs every probe was good, and there was no jump, broken promise or ERROR line.

## As written

| | `real` | `lossy`, stock host | `kestrel-scale` | `join` |
|---|---|---|---|---|
| Verdict | passed | passed | passed | passed |
| Window, s | 120 | 120 | 300 | 34 |
| Duty, s | 1.77 (3) | 2.13 (5) | 1.84 (5) | 2.07 (5) |
| Received before duty, MB | 52 | 49 | 46 | 12 |
| Votes on time | all of 118 | all of 118 | all of 300 | all of 34 |
| Transfers final a second | 14,990 | 14,974 | 14,994 | 2,957 |
| As a share of those due | 0.999 (0.98) | 0.998 (0.98) | 1.000 (0.95) | 0.986 (0.95) |
| Blocks a second; largest gap, s | 1.000; 1.3 | 1.002; 1.5 | 1.000; 1.2 | 1.001; 1.1 |
| Finality p50, ms | 954 (1,000) | 1,305 (2,000) | 976 (1,600) | 780 |
| Finality p99, ms | 1,578 (1,600) | 2,669 (3,500) | 1,609 (2,500) | 1,308 |
| Fill, MB a second | 101.1 (95) | 70.2 (50) | 103.8 (60) | 20.1, complete after 36.4 s (180) |
| Heap, MB: largest full node; joiner | 6,965; 3,340 | 7,060; 3,036 | 6,941; 5,089 | 890; 621 |
| CPU a transfer, µs: mean full node; joiner | 131; 203 | 135; 211 | 123; 222 | 110; 219 |
| A full node's vote, p50/p99, ms | 76/202 | 178/513 | 93/234 | 51/122 |
| The joiner's vote | 174/362 | 449/856 | 184/366 | 139/211 |
| A cold query to the joiner | 70/124 | 65/155 | 65/97 | 54/100 |

Two passes are narrow, and another run may fail. The p99 of `real` has 22 ms to spare, and differed by 138 ms among the three short runs. In `kestrel-scale` the joiner's median vote is 91 ms behind the full nodes', and may be 100.

`kestrel-scale-lossy` (0.1% lost) passed too. Its window covers only the last join: 15,129 transfers and 1.002 blocks a second, final in 1,052 ms at p50 and 1,863 at p99.

| Join | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Duty, s (5) | 1.88 | 1.44 | 3.52 | 1.59 | 1.58 |
| Received before duty, MB | 51 | 55 | 89 | 54 | 52 |
| Votes, all on time | 58 | 58 | 56 | 58 | 58 |
| The joiner's vote, p50/p99, ms | 291/819 | 388/849 | 268/766 | 260/724 | 257/642 |
| A full node's vote | 128/461 | 149/763 | 97/429 | 93/352 | 98/314 |
| Fill, MB a second | 71.5 | 56.8 | 81.7 | 90.6 | 84.8 |

## Other losses, shortened

These ran `lossy` on a stock host, with the join at block 20 and a window of 40 s. Bold marks a miss of the limits for 1%. The aim at 0.1% is a p99 of 2.5 s, and at 3% only that neither the chain nor the join stops.

| Packets lost | 0.1% | 3% |
|---|---|---|
| Verdict | passed | **failed** |
| First vote; duty, s | 1.80; 1.80 | 3.00; **none** |
| Votes on time | all of 38 | **33 of 39** |
| The joiner's vote, p50/p99, ms | 278/554 | 731/1,499 |
| A full node's vote | 82/317 | 359/816 |
| Transfers final; blocks, a second | 14,958; 1.005 | 15,036; 1.009 |
| Finality p50; p99, ms | 1,036; 1,808 | 1,895; 3,471 |
| Fill, MB a second | 77.1 | **15.4** |

There was no time for `385e602` at full length, or for `lossy` without `stock_host`.
