# A herd of validators

- **Decision.** When many validators join at once (a *herd*), each reply says how much its server has been sending.
  Joiners prefer the less busy servers, which spreads the load evenly.
- **Main figure.** In simulation, the busiest server sent 1.20 to 1.30 times the mean, down from 2.34 to 3.65. The price
  is that joining takes a fifth longer.
- **Status.** The spreading is current. The fixed rate was replaced by [the fill's pace](fill-pace.md), and the delay
  before polling by [polls on a timer](../chain/current-without-a-clock.md).

## The problem

99 of 300 validators start together with empty disks. They need 73 GB from the other 201, each of which has one core
that is mostly busy. No server may send more than twice the mean, and the chain must not slow down. A real run of that
size is costly, so we found most of this by arithmetic and in simulation.

The simulation is `crates/sync/tests/sim/herd.rs`. It runs the real syncers, servers and stores, on a clock in which
work takes no time. It has three sites, with no delay inside a site and 50, 100 and 150 ms between them. The *fill* is a
joiner's background download, and a *witness* is the state that it fetches for one block.

## A random working set is not enough

Each joiner picks 16 validators at random as its *working set*, of which about 11 hold the whole state. It asked
whichever of them answered soonest, so it really used only the three or four at its own site. A server then has about
two joiners on average, and the unluckiest of 201 has six or seven. A run on 160 real machines had shown only 1.6 times
the mean. But it had only 2 million accounts, and the traffic of consensus, which is even, hid the imbalance.

| Option | Assessment |
|---|---|
| Ignore distance in the fill | A server is still in 5.4 working sets on average and the unluckiest in 12 or 13 (reasoned). A lone joiner would pay for it too |
| Cap each server near the mean | The mean is not known: it depends on how fast the joiners' cores are (reasoned) |
| Go by how long a server takes | It says nothing until the core is full, which is too late (reasoned) |
| **Have each reply say what its server has been sending** | Two bytes. Built |

A joiner counts a peer as 150 ms farther away for each MB a second that the peer says it sends. That figure is an
average over 8 s, so it evens out the totals, even though a peer that is not being asked reports only every 3 s. It
includes witnesses, so the fill goes to the servers that send few of those. A joiner uses the figure only once two peers
say that they are serving others, so a lone joiner behaves as before. A liar can attract requests, and is then judged by
what it delivers.

Simulated: 33 joiners on links of 7 MB a second, each knowing 11 of 67 servers and 5 other joiners; 4 million leaves;
three seeds.

| | The busiest server, over the mean | Slowest complete | Taken from other joiners |
|---|---|---|---|
| By distance | 3.65, 3.21, 2.34 | 26, 28, 25 s | 4 to 5% |
| **And by demand** | **1.30, 1.21, 1.20** | 32, 30, 33 s | 16 to 17% |

The price is a fifth more time, because the fill finds the link's rate less well among distant peers. A smaller form of
this simulation is a test, in which the busiest server sent 2.65 times the mean before the change.

For witnesses, which a vote waits for, each MB a second above the least busy peer counts as only 20 ms. We reasoned that
figure.

## With both turned off

In a build with the feature `baselines`, `--baseline stampede` makes every joiner ask the same three validators, which
serve without a budget. We ran `herd.toml` with 5 joiners among 16 validators, 4 million accounts, 500 transfers a
second, and 80 Mbit/s for each joiner. These were real processes on a busy machine, not pinned to cores, before the
limit on the rate that is described below. Each row is one run.

| | Busiest server: over the mean; MB in 19 s | Most CPU on a node, ms a block | p99 finality against before | Slowest complete |
|---|---|---|---|---|
| Stampede | 3.61; 230 | 328 | +4% | 22.3 s |
| **Spread, with a budget** | **1.19; 62** | 248 | -1% | 24.4 s |

No vote was late in either run, and one run cannot tell the two times to finality apart. Five joiners are too few to
overload cores as fast as these, and the servers never reached their budget. What the table does show is how uneven the
load is. With 99 joiners, each of the three servers would be asked for 24 GB, against a mean of 0.36 GB.

## No faster than it needs to be

*The fixed rate and the stops are replaced by [the fill's pace](fill-pace.md).*

In one run on 100 real machines with 20 million accounts, 33 joiners were complete in 65 s, and the busiest server sent
1.2 times the mean. The problem was the slowest votes. After a halt, 34 joiners filled at 14 to 17 MB a second while the
chain cleared its backlog in large blocks. The busiest cores were at 84 to 91%, and 47 votes were late. So a faster fill
was making votes late, although the fill had time to spare: its target is five minutes. We made three changes:

- In a herd, the fill kept to 6 MB a second for each core, which takes 125 s. The price was that even two joiners at the
  same servers counted as a herd.
- The fill started after three prompt votes in a row. One vote under 700 ms had been enough before.
- A slow vote stopped the fill for 2.5 s. On a machine whose votes are always slow, that would stop it for ever. So
  stops were limited to 20 s in a row, and after that to a third of the time.

Servers did not stop. At this rate each sends 3 MB a second, which we estimate at a twentieth of its core.

## One late block set off 32,000 connections

The delay that this section describes is gone: [polls now run on a timer, through a few
aggregators](../chain/current-without-a-clock.md).

A node could answer queries for 3.5 s after the timestamp of its newest block. From 0.9 s before that time ran out, it
*polled* f + 1 validators to ask whether anything newer was final. A block becomes final about 0.8 s after its
timestamp. So one block that was 0.8 s late made each of 300 validators dial 108 others. We estimate that at a quarter
of a second of each core (reasoned from the cost of a packet), which makes the next block late as well. With 680
followers it is three times as much. The chain of 160 validators that made only 0.56 blocks a second was probably
polling all the time, but its record cannot show that.

So in a set of over 32, we let the 3.5 s run out, and polled 0.6 to 3 s later. A query waits 0.9 s for the next block
anyway, so refusals began only when a block was over 2.5 s late. Once a poll had succeeded, the chain was known to be
halted and the cores were idle, so polls overlapped as before. Followers went on receiving and relaying blocks during
the wait, or their tree would have fallen apart at each late block.

We considered polling only while a query waits. That does nothing for followers, which are all being queried, and would
make `ready` in the status flip back and forth.

A starting node had waited a fixed second before its first poll, in case a recent block made the poll needless. We let
the first block that it was shown decide: an old one started the poll at once, and a recent one postponed it. That took
up to a second off the restart of a halted chain (reasoned).

## What 300 still show

[Three runs](../runs/benchmarks-until-385e602.md#herds) at `aee5635` met every limit for the joiners. They left two problems, neither
of them a joiner's:

- **Late votes of full validators.** Eight times, a full validator's vote took 1.00 to 1.16 s so soon after a start that
  the checker's `duty` failed. In an earlier run, in which joiners did not lead, the 15 slowest votes came from 15
  different machines, and 14 of those had seen the proposal in good time. We did not find what held them up. [Timing
  each stage of a vote](../consensus/vote-stages.md) came later.
- **A slow start.** For its first half minute, a chain of 300 under full load built blocks of 2,000 to 4,000 transfers
  about 1.1 s apart, and so fell behind. We did not try to fix it then. It also distorts the lab's figures for "before
  the join", which reach back as far as the join lasts.

## On one machine

Real processes over emulated links, not pinned, on a busy machine. One run each, and all passed.

| | Slowest on duty | Votes on time | Complete | Busiest server |
|---|---|---|---|---|
| `herd.toml`: 10 blank of 31, 500,000 accounts, 1,000 transfers a second | 1.84 s | all | 4.8 s | 1.39 |
| `herd-halted.toml` with 12 wiped of 36, which is a large set; 300,000 accounts, 300 a second | 1.40 s, and a block after 1.33 s | all | 4.8 s | 1.36 |

## What was there already

A joiner [stops using its seed nodes](../network/state-sockets.md) once it has other peers. Equal requests share one reply, and
while witnesses were requested by the block's name, all joiners' requests were equal. A server's [budget](serving.md)
shrinks when its own votes are late. Even if every vote is late, it settles at 4 to 8% of a core, and serving the herd
in five minutes needs about 4% (reasoned).
