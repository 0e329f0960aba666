# A herd of validators

**Problem.** 99 blank validators of 300 start together and want 73 GB from the other 201, whose one core is mostly taken. No server may send over
twice the mean, and the chain must not slow down. A real run of that size is costly, so most of this was found by arithmetic and in simulation.

*Simulated* is `crates/sync/tests/sim/herd.rs`: the real syncers, servers and stores, on a clock in which work takes no time. Three sites, with no
delay inside one and 50, 100 and 150 ms between them.

## A random working set is not enough

Each joiner draws 16 validators, of which about 11 are full, and asked whichever answered soonest. So it really used the three or four at its own site. A server
then has about two joiners on average, and the unluckiest of 201 has six or seven. A run of 160 real machines had shown only 1.6 times the mean, but with 2 million
accounts the consensus traffic, which is even, hid the rest.

| Option | |
|---|---|
| Ignore distance in the fill | A server is still in 5.4 working sets on average and the unluckiest in 12 or 13 (reasoned). A lone joiner would pay for it too |
| Cap each server near the mean | The mean is not known: it depends on how fast the joiners' cores are (reasoned) |
| Go by how long a server takes | It says nothing until the core is full, which is too late (reasoned) |
| **Have each reply say what its server has been sending** | Two bytes. Built |

A peer counts as 150 ms farther for each megabyte a second that it says it sends. The meter forgets over 8 s, so it evens out totals, although a peer that is not being
asked is heard from only every 3 s. It counts witnesses too, and so the fill goes where they do not. A joiner heeds it only once two peers say that others are being
served, so a lone joiner behaves as before. A liar can attract requests, and is then judged by what it delivers.

Simulated: 33 joiners on links of 7 MB a second, each knowing 11 of 67 servers and 5 other joiners; 4 million leaves; three seeds.

| | The busiest server, over the mean | Slowest complete | Taken from other joiners |
|---|---|---|---|
| By distance | 3.65, 3.21, 2.34 | 26, 28, 25 s | 4 to 5% |
| **And by demand** | **1.30, 1.21, 1.20** | 32, 30, 33 s | 16 to 17% |

The price is a fifth more time: the window of the fill follows delay, and finds the link's rate less well among far peers. A smaller case of this is a test, which gave 2.65 before.

For witnesses, which a vote waits for, a megabyte a second above the least busy peer counts as only 20 ms. That figure is reasoned.

## With both turned off

`--baseline stampede`, in a build with the feature `baselines`, has every joiner ask the same three validators, which serve without a budget. `herd.toml` with 16 validators of which 5 blank, 4 million accounts, 500 transfers a second,
joiners on 80 Mbit/s; real processes on a busy machine, not pinned, before the limit on the rate below. One run each:

| | Busiest server: over the mean; MB in 19 s | Most CPU on a node, ms a block | p99 finality against before | Slowest complete |
|---|---|---|---|---|
| Stampede | 3.61; 230 | 328 | +4% | 22.3 s |
| **Spread, with a budget** | **1.19; 62** | 248 | -1% | 24.4 s |

No vote was late in either, and one run cannot tell the two finalities apart. Five joiners do not make a stampede hurt on cores as fast as these, and the budget was never reached. What the table shows is the
load that would: with 99 joiners each of the three would be asked for 24 GB, against a mean of 0.36.

## No faster than it needs to be

*The fixed rate and the stops are replaced by [the fill's pace](fill-pace.md).*

On 100 real machines with 20 million accounts, one run, 33 joiners were complete in 65 s and the busiest server sent 1.2 times the mean. What missed was the tail. After a halt, 34
joiners filled at 14 to 17 MB a second while the chain worked off its backlog in large blocks. The busiest cores were at 84 to 91%, and 47 votes were late. Five minutes are allowed, so speed
was being bought with the wrong coin.

- In a herd the fill keeps to 6 MB a second for each core, which is 125 s. The price: two joiners that meet at the same servers count as a herd too.
- It is released after three prompt votes in a row, where one vote under 700 ms used to do.
- A slow vote stops it for 2.5 s. On a machine whose votes are always slow that would be for good, so stops are limited to 20 s on end, and then to a third of the time.

Servers do not stop. At this rate each sends 3 MB a second, which we put at a twentieth of its core.

## One late block set off 32,000 connections

The hesitation that is described here is gone: [polls now run on a timer, through a few aggregators](current-without-a-clock.md).

A node is current for 3.5 s after a block's timestamp, and used to poll f + 1 validators from 0.9 s before that ran out. With a block final about 0.8 s after its
timestamp, one that was 0.8 s late had each of 300 validators dial 108 others. We put that at a quarter of a second of each core (reasoned, from the cost of a packet),
which makes the next block late as well. With 680 followers it is three times as much. The chain of 160 that made 0.56 blocks a second was
probably polling all the time, but its record cannot show that.

In a set of over 32, evidence from a block is now left to run out, and the poll comes 0.6 to 3 s later. A query waits 0.9 s for the next block anyway, so refusals begin only
when a block is over 2.5 s late. Once a poll has succeeded the chain is known to be halted, cores are idle, and polls overlap as before. Following and relaying go on during the wait, or the
followers' tree would fall apart at each hiccup.

Polling only while a query waits was considered. It does nothing for followers, which are all being queried, and would make `ready` in the status flap.

A starting node waited a fixed second before its first poll, in case a recent block made it needless. Now the first head that it is shown decides: an old one starts the
poll at once, and a recent one puts it off. That takes up to a second off a halted chain's restart (reasoned).

## What 300 still show

[Three runs](../docs/benchmarks.md#herds) at `aee5635` met every limit for the joiners. Two things are left, and neither is a joiner's.

- **A full validator's late vote.** Eight times one took 1.00 to 1.16 s so soon after a start that the checker's `duty` fails. In an earlier run with older leaders, the 15 slowest
  votes came from as many machines, and 14 of those had seen the proposal in good time. We did not find what held them up.
- **The slow start.** For its first half minute a chain of 300 under full load builds blocks of 2,000 to 4,000 transfers, about 1.1 s apart, and so falls behind. We did not try to mend it. It also
  spoils the lab's "before", which reaches back as far as the join lasts.

## On one machine

Real processes over emulated links, not pinned, on a busy machine. One run each, and all passed.

| | Slowest on duty | Votes on time | Complete | Busiest server |
|---|---|---|---|---|
| `herd.toml`: 10 blank of 31, 500,000 accounts, 1,000 transfers a second | 1.84 s | all | 4.8 s | 1.39 |
| `herd-halted.toml` with 12 wiped of 36, which is a large set; 300,000 accounts, 300 a second | 1.40 s, and a block after 1.33 s | all | 4.8 s | 1.36 |

## What was there already

Seeds are dropped once they can be replaced ([state-sockets.md](state-sockets.md)). Equal requests share one reply, and since witnesses are asked for by name all joiners' are equal.
The budget backs off with late votes ([serving.md](serving.md)): even if every vote is late it settles at 4 to 8% of a core, and a five-minute fill of the herd needs about 4% (reasoned).
