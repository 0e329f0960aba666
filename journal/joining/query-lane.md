# A connection for queries, and the time left

- **Decision.** Queries and the fill's probes use a third connection to each peer, so a query's reply never waits
  behind a witness. The estimate of the fill's time left keeps its formula, less one fault.
- **Main figure.** On one machine, one cold query in a thousand took 157 ms where it had taken 226 ms. The 99th
  percentile hardly moved: 133 ms against 138.
- **Status.** Current. The time left is still not right within a fifth on one core.

## Where slow queries come from

A filling joiner's cold queries took 155 to 165 ms at p99 with a round trip of 50 ms, and the aim is 150. We first
blamed the fill. But in the record of the join with 1.5 billion real accounts, the slow queries came in bursts every 10
to 14 s, and all queries of a burst ended at the same moment, up to 280 ms after the first was asked. That is the rhythm
of BBR, which cuts a connection's window to four packets for 200 ms every 10 s. Four packets are plenty for queries, but
not for the witness that is ahead of them on the same connection. On separate machines the slow queries also came once
a second, in step with the blocks.

We ran two joiners side by side in one network, one with the third connection and one without: 20 million accounts,
5,000 transfers a second, 500 Mbit/s and an MTU of 1,500. It is one run, on a machine at a load average of 100.

| Cold queries: p50; p99; p99.9 | Behind witnesses | On their own connection |
|---|---|---|
| The fill off (3,600 queries each) | 57; 118; 210 ms | 57; 115; **177 ms** |
| The fill on (750 and 925 queries) | 70; 138; 226 ms | 67; 133; **157 ms** |

The gain is in the tail, and the second row has too few queries to be sure of it. Witnesses are three times as large at
15,000 transfers a second, so we expect more there, but have not measured it. Asking a second peer sooner was the
other option. It would double the slowest queries, and mark a sound peer as late every 10 s. The price of the
connection is one more socket for each peer of an incomplete node. Probes keep it open, so no query waits for a dial.

## The time left

The estimate should be within a fifth from a tenth done on. We replayed the statuses of 21 blank fills, 15 of them on
one-core machines under changing load and faults, through 25 estimators. Each figure is a fill's worst error.

| The speed is the mean since | Mean over the fills | Worst fill | The steady fill of 1.5 billion accounts |
|---|--:|--:|--:|
| The first status after 5%, once 2.5% more have come, and else the beginning (as it was) | 47% | 274% | 7% |
| **The last status before 5%** | 38% | 61% | 7% |
| Half of what is held | over 38% | | 7% |
| The best of all, which assumes that the fill ends 50% faster than it began | 37% | 67% | 19% |

The 274% was a fault: a quick fill passed from 5 to 10% between three statuses, and was then judged by its slow start.
That is fixed. The rest is no fault of the formula. On one core the fill gets what the blocks leave, and that changed
by half within a run. An estimator that is tuned to those runs gains one point, and loses twelve at the real size.
