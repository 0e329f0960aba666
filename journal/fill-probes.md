# Measuring the link's queue with probes

**Decision.** The fill's window follows the delay of small probes on the connections that queries use, and no longer the delay of its own chunks. On an emulated gigabit link at an MTU of 1,500
it went from about 95 to **120 MB a second**, which is all of the link, and with 0.1% of packets lost from 33 to **92**. The ceiling on its rate and the fixed rate of followers are gone.

*Lab* is one busy machine: four servers 50 to 150 ms from one joiner, 40 million accounts, 400 transfers a second, every link capped at 1 Gbit/s. Rates are those after the first 5 s. Each figure is one run.

## The problem

[The earlier pace](fill-pace.md#a-full-link-has-no-room-for-bursts) saw spikes of 150 to 270 ms that were longer than its whole window takes on the link, took them for lost packets, and answered with a ceiling on the rate.
In the lab the same spikes came on a link whose queue cannot exceed 100 ms. So they were no queue. Reading the code with that in mind showed two faults in the signal.

- **A chunk waits for more than the link.** It waits a round trip for each lost packet on its connection, and for the pauses that BBR makes every ten seconds. Several chunks of one connection then arrive together, and own the median.
- **The baseline followed the queue.** A peer's best time crept up by a 256th with each chunk, to allow for a route that grows longer. At 150 chunks a second that is 80% a second, so a standing queue was soon taken for the route.

## The options

| | Lab, MB a second | With 0.1% lost | Cold query p99 (the round trip is 50 ms) |
|---|---|---|---|
| The chunks' delay, with a ceiling (`d55a0b2`) | 85 to 110 | 33 | 85 to 110 ms |
| **Probes** (`21743df`) | **120** | **92** | 86 ms; 89 with loss |

Taking the lowest chunk delay among several peers was not built. At 35 MB a second a connection loses 24 packets a second, so every one of them is nearly always waiting for one (reasoned).

A probe is a request for the peer's status, sent ahead of a chunk at most every 10 ms. The best time now rises only while the window is at its least. At first the probe went to whoever got the chunk,
and [three near peers could then feign a queue or hide one](attacking-the-pipeline.md). Peers now take turns, and the median is of seven.

With three servers, the lab gave 98 MB a second, and 60 with loss. There the limit seems to be 32 chunks in flight for each peer, and 4 MB of receive buffer for the far ones.

## Peers that drip or stall

One delivered chunk used to make a peer sound again, and it then got up to 32 more, each of which held a place in the window until it timed out. Now a chunk that has waited 300 ms and four usual latencies is *late*.
It leaves the window, and its peer gets one chunk at a time until it has delivered eleven in time. Simulated, with five such peers nearer than six honest ones, and a fill of 8.4 s when alone:

| The five | Before | With probes | And with lateness |
|---|---|---|---|
| Drip every reply | 13.5 s | 14.1 s | **11.8 s** |
| Drip a tenth | 9.6 s | 10.3 s | 9.9 s |
| Stall three tenths | 60.3 s | 24.7 s | **11.1 s** |

We take the 3 s that are left for timeouts at the start and the end, where other chunks wait for one. They are the same at half the size and half the link.

**This broke mending at first.** A chunk to mend waits for this node's own threads between its two requests, and that counted as the peer's lateness. On real machines every complete peer was soon on trial, and a
returning node fetched 198 MB where 70 would do. Only time on the network counts now (`90f969e`).

## A crowd at one source

Each asker keeps at least one chunk in flight, so no window protects a follower that is thirty others' only source. That had been met with a fixed 12 MB a second for each core, which is too little for a gigabit and
too much for 80 Mbit/s. Now an asker also probes a source that says it serves others, and leaves it alone for eight times the queue beyond 40 ms. Simulated, with thirty askers on a link of 10 MB a second:

| | Of the link | Its queue: median; p90 |
|---|---|---|
| The window alone, which at this speed is also what the fixed rate gave | 98% | 594; 629 ms |
| **With rests** | 91% | **108; 249 ms** |

On a link that the fixed rate did fit, it kept the queue shorter than this does. With 24 real followers on links of 80 Mbit/s, on one machine at a load of 100, the slowest was complete after 26.5 s before all these changes and 23.8 s after.
But the median follower's cold query p99 **rose** from 191 to 342 ms. That is one run each, and we did not find the cause. No crowd has been run on separate machines since.

## What it did not cure

On separate machines of four hyperthreads, at 15,000 transfers a second, the joiner runs out of CPU before the link is full: see [background work](background-work.md#on-separate-machines). There a cold query's p99
was 290 to 345 ms with the fill on and 130 to 180 with it off. With the ceiling it had been 184 to 207, in a run that differed in other ways too. The slow queries come in bursts of about 300 ms, as often at 25 MB a second as at 75, and beside slow
loads of hinted paths. Those shared two threads with queries, and now have their own (`0abb99d`).
With that, and 250 million real accounts, the p99 was 87 and 93 ms beside a fill of 91 to 100 MB a second. Those joiners had peers at their own site. At 1.5 billion the aim of a round trip plus 100 ms has not been shown.

On one core and 200 Mbit/s the headline fill took 46.9 s at `0abb99d`, and 38.0 s before these changes, on other machines. About 5 s of the difference were spent at the limit of 40 MB, waiting for three prompt votes. After that it ran at about 20 MB a second, where the
link leaves 22 or 23.
