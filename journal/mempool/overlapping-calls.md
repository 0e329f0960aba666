# Overlapping calls to the next leader

- **Decision.** A node sends the next leader what is new as often as that leader asks, without waiting for its last answer. At the real size payments are final in 0.98 s at the median, down from 1.02 to 1.11.
- **Status.** Current.

## The problem

Four validators at the real size took 1,023 ms at the median and 1,754 at p99, in one run on a quiet host. The aims are 1,000 and 1,600.
A node had one call at a time on its way to a leader. So with a round trip of 150 ms, a transfer waited up to that long before it left, though the leader had asked for a batch every 40 ms.
One that so misses the cut waits a whole block. We calculated a gain of 30 ms at the median and 80 at p99.

## The rule

Calls overlap only for the first live turn, once it has answered, while it has had room for everything, and while no call is slow. What is on its way counts against the credit.
So behind a backlog, and towards a leader that is silent, there is still one call at a time. Among 300 senders a leader asks for a pause of 375 ms, which is longer than a round trip, so nothing should change there. That was not run.

Two calls can now pass each other. A leader already takes one sender's nonces in any order.

## Measurements

Four validators had four virtual cores each, 1.5 billion accounts that were mostly computed, round trips of 50 to 150 ms and 15,000 transfers a second. One joined blank at block 12, and 20 s were measured from then.
One build ran with and without the rule in turn. Both also [sent large slices at once](../runs/what-limits-the-peak.md), which was not kept. All runs had one seed.

| | One call at a time | Overlapping |
|---|--:|--:|
| Send to final, p50, ms | 1,273, 1,105, 1,111 | **994, 981, 979** |
| p99 | 2,439, 1,973, 1,873 | **1,652, 1,593, 1,652** |
| The joiner's own blocks, median, thousands of transfers | 8, 10, 10 | 12, 13, 13 |
| CPU a block, mean of the full nodes, ms | 2,201, 2,094, 2,106 | 2,085, 2,076, 2,147 |
| The machine's cores waited for the host's, s | 57, 17, 27 | 33, 10, 23 |

The host was somewhat busy, and in each pair busier for the old rule. Against the quiet run above, the gain is only 40 and 120 ms.

On links of 8 Mbit/s with 3,000 transfers a second offered, on two overloaded cores, the old rule carried 1,046 and 444 a second and the new one 713 and 782. That shows no difference.

## What is left

**The aim at p99 was met in one run of three.** A joiner takes its last batch about 260 ms before its proposal, where a full node does so at 150, because it must fetch those paths.
The next leader's block then has 17,000 transfers, of which the oldest have waited that much longer.
