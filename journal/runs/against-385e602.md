# The redesign against `385e602`

At the real size, payments during a join are final in 0.95 s at the median, where they took 1.4 to 2.7 s. With 1% of packets lost they take 1.4 s, where they took 11 to 20 s.

## Conditions

The commits ran alternately on a quiet machine of 32 virtual cores, in release builds with the feature `filler`. There were four validators of four cores, one of them blank, with 1.5 billion computed accounts,
15,000 transfers a second from cold senders, round trips of 50 to 150 ms, 1 Gbit/s and an MTU of 1,500. `lossy` also loses 1% of packets.
**The runs were short:** the join came at block 20, before pruning, and 40 s were measured. Each pair had a new seed for its load, and all had one first state.

## At `cc36e4ba`

Each cell gives the three runs in order, and bold marks a missed limit. All figures are from the 40 s of joining. CPU time includes serving the fill and computing the filler.

| real | `385e602c` | `cc36e4ba` | Limit |
|---|---|---|---|
| Verdict | **failed, failed, failed** | **failed, failed, failed** | |
| Duty, s | 2.55, 1.79, 1.82 | 1.91, 1.82, 1.88 | 3 |
| Received before duty, MB | 84, 57, 53 | 50, 50, 50 | |
| The joiner's votes on time | all of 38, 38, 38 | all of 38, 38, 38 | 99% |
| Transfers final a second | 15,897 (with a backlog), 14,964, 14,631 | 14,992, 14,973, 14,967 | |
| As a share of those due | 1.060, 0.998, **0.975** | 0.999, 0.998, 0.998 | 0.98 |
| Blocks a second | 1.003, 1.003, 1.002 | 1.000, 1.000, 1.000 | 0.98 |
| Finality p50, ms | **2,570, 1,390, 2,719** | 960, 954, 944 | 1,000 |
| Finality p99, ms | **6,701, 3,991, 5,114** | **1,631, 1,715**, 1,577 | 1,600 |
| Fill, MB a second, from the process's start | **57.0, 79.7, 78.9** | **89.6, 88.7, 91.0** | 95 |
| Largest heap of a full node, MB | 9,017, 8,218, 8,699 | 6,170, 6,157, 6,161 | |
| The joiner's heap, MB | 6,184, 4,941, 5,065 | 1,949, 1,970, 1,972 | |
| CPU a transfer, mean of the full nodes, µs | 148, 156, 170 | 136, 131, 135 | |
| The same on the joiner | 196, 192, 213 | 198, 187, 191 | |
| A full node's vote, p50/p99, ms | 267/634, 259/452, 280/584 | 73/175, 83/185, 75/200 | |
| The joiner's vote | 300/950, 253/424, 236/549 | 191/405, 166/271, 149/250 | |
| A cold query to the joiner | 59/115, 60/117, 61/86 | 70/110, 70/189, 70/115 | |

| lossy | `385e602c` | `cc36e4ba` | Limit |
|---|---|---|---|
| Verdict | **failed, failed, failed** | passed, **failed, failed** | |
| Duty, s | 3.23, 3.45, 2.62 | 2.14, 2.06, 1.76 | 5 |
| Received before duty, MB | 67, 65, 61 | 54, 52, 47 | |
| The joiner's votes on time | all of 38, 37, 37 | all of 38, 38, 37 | 99% |
| Transfers final a second | 11,489, 11,580, 9,420 | 14,919, 14,573, 14,553 | |
| As a share of those due | **0.766, 0.772, 0.628** | 0.995, **0.972, 0.970** | 0.98 |
| Blocks a second | 1.034, 0.998, 1.003 | 0.998, 0.998, 0.991 | 0.98 |
| Finality p50, ms | **13,956, 11,448, 20,047** | 1,385, 1,341, 1,399 | 2,000 |
| Finality p99, ms | **20,070, 17,251, 29,992** | 2,709, 2,390, 2,709 | 3,500 |
| Fill, MB a second | **20.4, 26.3, 24.8** | 66.6, 70.6, 74.7 | 50 |
| Largest heap of a full node, MB | 7,453, 7,565, 7,181 | 6,295, 6,259, 6,258 | |
| The joiner's heap, MB | 4,024, 4,043, 3,498 | 2,016, 2,042, 2,063 | |
| CPU a transfer, mean of the full nodes, µs | 162, 165, 157 | 143, 139, 140 | |
| The same on the joiner | 155, 160, 160 | 183, 178, 177 | |
| A full node's vote, p50/p99, ms | 503/978, 540/822, 453/707 | 186/488, 208/520, 245/555 | |
| The joiner's vote | 455/804, 534/928, 344/719 | 393/810, 393/802, 432/804 | |
| A cold query to the joiner | 56/135, 56/133, 55/152 | 65/180, 64/148, 64/151 | |

The bold figures are all of the verdicts' failures. In all twelve runs every probe was good, and there was no jump, broken promise or ERROR line. No joiner completes in 40 s.
The short window weighs on two figures: one block is 2.7% of it, and the fill's start counts three times as much as in 120 s. At full length [both passed](joins-at-full-length.md), once each, at a later commit.

## The test size against v0.1.0, the fast fill and the peak, at `cc36e4ba`

**Conditions.** The same kind of machine (its cores waited at most 10 s a run), three runs each, with the seeds `final-b-1` to `-3`. v0.1.0 (`8205e2a7`) has no filler, and ran only the test size. Default release builds; only the full nodes of fast-fill and peak had `filler`.
In all nine runs of `cc36e4ba` every probe was good, and there was no jump, broken promise or ERROR line.

### The test size
Each commit's scenarios/join.toml (they are identical) at full size: 16 validators of one core, 20 million accounts, 3,000 a second, the joiner at 200 Mbit/s. Accounts and load were new in each pair.
The join came at block 20, so pruning had not begun, and the window runs until the joiner has shown duty and is complete.

**The figures of the three alternating runs of `8205e2a7` were lost to a bug in the measuring script,** which read a field that the old report lacks. All three passed (exit 0: duty within 5 s, all gates), with no ERROR line,
and took 89, 83 and 83 s in all, against 67, 67 and 67.

| join | `cc36e4ba` | Limit |
|---|---|---|
| Verdict | passed, passed, passed | |
| Duty, s; received before it, MB | 1.88, 1.94, 1.90; 11, 9, 10 | 5; 100 |
| Votes on time | all of 34, 34, 34 | 99% |
| Complete, s (732 MB, audits passed) | 36.2, 36.2, 36.4 | 180 |
| Fill, MB a second | 20.2, 20.2, 20.1 | |
| Transfers final a second | 2,985, 2,984, 2,969 | 95% |
| Finality p50; p99, ms | 781, 778, 781; 1,296, 1,293, 1,309 | |
| Heap, MB: largest full node; joiner | 632, 621, 631; 628, 604, 613 | |
| CPU a transfer, µs: mean full node; joiner | 102, 96, 98; 208, 199, 212 | |
| The joiner's vote, p50/p99, ms | 129/167, 132/173, 134/192 | |
| A cold query, p50/p99, ms | 52/96, 52/91, 52/92 | p99 400 |

### `8205e2a7` (v0.1.0) at the test size, taken again
**Two runs, not three, and not alternating with `cc36e4ba`:** another machine of the same kind, minutes later, with the same scenario and the seeds `final-b-1` and `-2`.
Its cores waited for the host 33 s in the first run and 0.2 s in the second, and its build took 196 s against 108, so it may have been slower.

| join | `8205e2a7` |
|---|---|
| Verdict | passed, passed |
| Duty, s; received before it, MB | 2.00, 1.79; 9, 9 |
| Votes on time | all of 37, 36 |
| Complete, s | 39.5, 38.0 |
| Fill, MB a second | 18.7, 19.4 |
| Transfers final a second | 2,964, 2,985 |
| Finality p50; p99, ms | 1,606, 1,516; 2,195, 2,209 |
| Heap, MB: largest full node; joiner | 766, 759; 602, 674 |
| CPU a transfer, µs: mean full node; joiner | 149, 125; 223, 183 |
| The joiner's vote, p50/p99, ms | 449/547, 428/957 |
| A cold query, p50/p99, ms | 52/122, 52/126 |

### fast-fill
Only the warm-up was shortened (join at block 20, not 80). 10 Gbit/s, MTU 60,000, full nodes of 5 cores, a joiner of 8 with its files in memory. The first state was that of `real`.

| fast-fill | `cc36e4ba` | Limit |
|---|---|---|
| Verdict | **failed, failed, failed: not complete at the scenario's timeout of 130 s** | 120 s |
| Fetched by then, GB of about 54.5 | 42.9, 50.8, 51.9 | |
| Fill, MB a second | 330, 391, 399 | |
| Complete, s, PROJECTED from that rate | **165, 140, 137** | 120 |
| Duty, s | 1.98, 1.93, 2.61 | 3 |
| Votes on time | all of 128, 128, 128 | 99% |
| Transfers final a second | 14,980, 14,988, 14,984 | 98% |
| Finality p50; p99, ms | 924, 916, 918; 1,520, 1,487, 1,500 | p99 2,500 |
| Heap, MB: largest full node; joiner | 6,724, 6,752, 6,749; 6,027, 6,645, 6,688 | |
| CPU a transfer, µs: mean full node; joiner | 153, 157, 159; 455, 460, 454 (6.8 of its 8 cores) | |

### peak, with `--block-limit=65535`
Six cores a node, 50,100 a second offered. The rise began at block 17 (as written 80). The windows were 40 s (120) at the peak, and 20 s (40) once the joiner's vote was needed.

| peak | `cc36e4ba` | Limit |
|---|---|---|
| Verdict | **failed, failed, failed** | |
| First vote, s | 1.85, 1.93, 1.96 | |
| Duty, s | 2.28, **none, none** (no 30 votes in a row on time within 60 s) | 5 |
| Heights missed | **1 of 57, 4 of 59, 4 of 59** | 1% |
| Peak: transfers final a second | **29,697, 33,200, 33,532** (59, 66, 67%) | 98% |
| Peak: blocks a second | 1.005, 1.005, 1.005 | 0.98 |
| Peak: finality p50; p99, s (the backlog grows, so longer runs are worse) | 18.4, 14.0, 13.9; **41.9, 29.5, 28.5** | p99 4 |
| Peak: CPU a transfer, µs: mean full node; joiner | 145, 129, 121; 152, 132, 130 | |
| Needed: transfers final a second | **28,009, 30,658, 30,013** (56, 61, 60%) | 95% |
| Needed: largest gap, s | 1.8, 1.8, 1.8 | 5 |
| Needed: finality p50; p99, s | 38.6, 31.8, 31.8; 50.2, 38.3, 37.9 | |
| Fill, MB a second | 69.9, 55.8, 51.7 | 20 |
| Heap, MB: largest full node; joiner | 8,012, 8,274, 8,483; 3,604, 3,781, 3,789 | |
| The joiner's vote, p50/p99, ms | 466/1,026, 501/1,176, 436/1,156 | |

## Earlier, at `40f65fb0`

These were three runs each, with windows of 20 to 40 s. The third pair had a busy host.

| | `385e602` | `40f65fb0` |
|---|---|---|
| `real`: finality at p50; p99, s | 5.8, 1.4, 1.5; 8.0, 3.3, 4.2 | 1.05, 1.11, 1.12; 1.8, 2.4, 2.4 |
| `lossy`: duty, s | 2.6, 2.6, 5.1 | never |
| The fill on 10 Gbit/s, against 480 MB a second | 90, 89, 89 | 377, 373, 256 |
| Carried of 50,000 a second | 15,400 to 18,900 | 28,600 to 31,300 |
