# Measuring the link's queue with probes

- **Decision.** The *fill*, a joiner's background download, limits its requests in flight (its *window*) by the queue on
  its link. It now measures that queue with small probes on the connections that queries use, and no longer by the delay
  of its own large replies (*chunks*).
- **Main figure.** On an emulated gigabit link with an MTU of 1,500, the fill went from about 95 to **120 MB a second**,
  which is all of the link. With 0.1% of packets lost it went from 33 to **92**.
- **Status.** Current, but the window now [counts bytes](window-in-bytes.md), and probes have [a connection of their own
  with queries](query-lane.md). It replaced the ceiling on the rate and the followers' fixed rate of [the earlier
  pace](fill-pace.md).

*The lab* is one busy machine. It had four servers 50 to 150 ms from one joiner, 40 million accounts and 400 transfers a
second, with every link limited to 1 Gbit/s. Rates are those after the first 5 s. Each figure is one run.

## The problem

[The earlier design](fill-pace.md#a-full-link-has-no-room-for-bursts) saw delay spikes of 150 to 270 ms, which is longer
than its whole window takes on the link. We took them for lost packets, and put a ceiling on the rate. But in the lab
the same spikes came on a link whose queue cannot exceed 100 ms, so they could not be a queue. Reading the code with
that in mind showed two faults in the measurement:

- **A chunk waits for more than the link's queue.** It waits a round trip for each lost packet on its connection, and
  for the pauses that the congestion controller BBR makes every ten seconds. Several chunks of one connection then
  arrive together, and they decide the median.
- **The baseline followed the queue.** The queue was measured against each peer's best time. That time crept up by a
  256th with each chunk, to allow for a route that grows longer. At 150 chunks a second that is 80% a second, so a
  standing queue was soon taken for part of the route.

## The options

| | Lab, MB a second | With 0.1% lost | Cold query p99 (the round trip is 50 ms) |
|---|---|---|---|
| The chunks' delay, with a ceiling (`d55a0b2`) | 85 to 110 | 33 | 85 to 110 ms |
| **Probes** (`21743df`) | **120** | **92** | 86 ms; 89 with loss |

We did not build a third option, which takes the lowest delay of a chunk among several peers. At 35 MB a second, a
connection loses 24 packets a second, so each connection is nearly always waiting for one (reasoned).

A probe is a request for the peer's status, sent ahead of a chunk at most every 10 ms. A peer's best time now rises only
while the window is at its smallest. At first the probe went to the peer that got the chunk, and [three nearby peers
could then fake a queue or hide one](attacking-the-pipeline.md). Peers now take turns, and the median is taken over
seven probes.

With three servers, the lab gave 98 MB a second, and 60 with loss. There the limits seem to be the 32 chunks in flight
for each peer, and the receive buffer of 4 MB for the distant peers.

## Peers that drip or stall

A peer *drips* if it answers correctly but slowly. One delivered chunk used to restore a peer's standing. It then got up
to 32 more, each of which held a place in the window until it timed out. Now a chunk that has waited 300 ms plus four
usual latencies is *late*. It leaves the window, and its peer gets one chunk at a time until it has delivered eleven in
time. We simulated five such peers that are nearer than six honest ones. Without them the fill takes 8.4 s.

| The five | Before | With probes | And with lateness |
|---|---|---|---|
| Drip every reply | 13.5 s | 14.1 s | **11.8 s** |
| Drip a tenth | 9.6 s | 10.3 s | 9.9 s |
| Stall three tenths | 60.3 s | 24.7 s | **11.1 s** |

We attribute the remaining 3 s to timeouts at the start and the end, where other chunks wait for one. They are the same
with half the state and half the link.

**At first this broke [mending](../recovery/mending.md)**, which repairs an old state. A chunk that is mended takes two requests,
and between them it waits for this node's own threads. That wait counted as the peer's lateness. On real machines every
complete peer was soon limited to one chunk, and a returning node fetched 198 MB where 70 MB would do. Now only time on
the network counts (`90f969e`).

## A crowd at one source

Each joiner keeps at least one chunk in flight, so no window protects a follower that is the only source for thirty
others. We had handled that with a fixed 12 MB a second for each core, which is too little for a gigabit link and too
much for 80 Mbit/s. Now a joiner also probes any source that says that it serves others. If the queue there is over
40 ms, the joiner rests for eight times the excess. We simulated thirty joiners at a source with a link of 10 MB a
second:

| Rule | Share of the link in use | Its queue: median; p90 |
|---|---|---|
| The window alone, which at this speed is also what the fixed rate gave | 98% | 594; 629 ms |
| **With rests** | 91% | **108; 249 ms** |

On a link that suited the fixed rate, that rate kept the queue shorter than this rule does. We also ran 24 real
followers on links of 80 Mbit/s, on one machine at a load average of 100. The slowest was complete after 26.5 s before
all these changes, and 23.8 s after. But the median follower's p99 for queries that need a fetch **rose** from 191 to
342 ms. That is one run each, and we did not find the cause. We have not run many followers on separate machines since.

## What it did not cure

On separate machines with four hyperthreads, at 15,000 transfers a second, the joiner [runs out of
CPU](background-work.md#on-separate-machines) before its link is full. A *cold* query, for an account that the joiner
must fetch, took 290 to 345 ms at p99 there with the fill on, and 130 to 180 ms with it off. With the ceiling it had
taken 184 to 207 ms, in a run that differed in other ways too.

The slow queries came in bursts of about 300 ms, as often at 25 MB a second as at 75, and at the same time as slow reads
of hinted paths. Those reads shared two threads with queries, and now have their own (`0abb99d`). With that change and
250 million real accounts, the p99 was 87 and 93 ms beside a fill of 91 to 100 MB a second. Those joiners had peers at
their own site. At 1.5 billion accounts, we have not shown the target of a round trip plus 100 ms on separate machines.

On one core and 200 Mbit/s, a fill of 20 million accounts took 46.9 s at `0abb99d`. Before these changes it took 38.0 s,
on other machines. For about 5 s of the difference, the fill was held at its starting limit of 40 MB, waiting for three
prompt votes. After that it ran at about 20 MB a second, where the link leaves room for 22 or 23.
