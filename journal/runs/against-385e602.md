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
The short window weighs on two figures: one block is 2.7% of it, and the fill's start counts three times as much as in 120 s. Whether the scenarios pass at full length was not measured.

## Earlier, at `40f65fb0`

These were three runs each, with windows of 20 to 40 s. The third pair had a busy host.

| | `385e602` | `40f65fb0` |
|---|---|---|
| `real`: finality at p50; p99, s | 5.8, 1.4, 1.5; 8.0, 3.3, 4.2 | 1.05, 1.11, 1.12; 1.8, 2.4, 2.4 |
| `lossy`: duty, s | 2.6, 2.6, 5.1 | never |
| The fill on 10 Gbit/s, against 480 MB a second | 90, 89, 89 | 377, 373, 256 |
| Carried of 50,000 a second | 15,400 to 18,900 | 28,600 to 31,300 |
