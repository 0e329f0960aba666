# The fill's pace

**Decision.** The fill has no fixed rate. It takes what the link's queue, the slack of votes and blocks, and the writer's backlog leave, and it stands aside while a block is executed.
At 1.5 billion accounts and 15,000 transfers a second it runs at 61 to 78 MB a second on a gigabit link, where the earlier rules gave 8 to 20.
This replaces the pauses of [the fill](fill.md) and the fixed rate of [a herd](herds.md). The ceiling and the followers' fixed rate have since given way to [probes](fill-probes.md), and the throttle now serves [all background work](background-work.md).

*Machines* means 16 validators on separate machines of 4 cores, of which 4 are joiners on 1 Gbit/s, 50 to 150 ms from the others. The servers compute their 1.5 billion accounts. Each row is one
run of 60 to 100 blocks. The store and the block's path changed between the runs too, so only rows that say so isolate one change. *Lab* is one machine whose load average was 40 to 140 on 32 cores.

## The problem

The link carries 125 MB a second, and the state is 55 GB. The fill took 8 to 13 MB a second in two runs and 20 in a third, which is 45 to 110 minutes, with more than half of the joiner's cores idle. That was mostly its own doing:

- It stopped for 2.5 s after any vote of over 600 ms, and then kept off the link for 60% of each second. At this size the median vote took 510 to 610 ms.
- In a herd, which two joiners already were, it kept to 6 MB a second for each core.
- Only votes held it back. A follower casts none, so a filling follower fell 15 blocks behind and refused 82% of its queries.

The rules had been made for one core and 20 million accounts, where a usual vote takes 300 ms.

## One throttle

Whatever has a deadline or a bound reports *pressure*, the part of it that was used: a vote, of its second; a final block, of the 2 s after which queries are refused; paths that are read ahead, of 750 ms;
the writer, of a backlog of 4 blocks. Above 0.7 the fill's share of the cores is cut, and below it grows with the slack (`sync/throttle.rs`). A server's budget follows the same law, where it had a halving rule of its own.

In the lab, with 150 million accounts, 15,000 transfers a second and nothing else changed (`c304117`), one run each:

| | Fetched in 60 blocks | Vote p50, p99 | On time | Cold query p99 |
|---|---|---|---|---|
| The earlier rules | 1.1 GB | 545, 957 ms | all | 115 ms |
| **The throttle** | **3.8 GB** | 553, 842 ms | all | 150 ms |

What went wrong on the way:

- **Charging a chunk its wall time.** That seemed to cover the disk as well as the cores. But a slow fill's few chunks each waited for the block that held the store's lock, looked 100 times as costly
  as they were, and so stayed few. On the machines that was 3 MB a second for a whole run. A chunk is now charged its CPU time, and the disk speaks through the writer's backlog.
- **Blaming the fill for every late vote.** With the fill off, 13 to 20% of a joiner's votes were late in one run, all on blocks of 28,000 transfers or more. Each such vote cut the share to a sixteenth, and it took 4 s to come back:
  18 to 27 MB a second. One missed vote now cuts it to about a third of what it used, and only several in a row reach the floor.
- **Trusting priorities.** The machines' four cores are two with hyperthreads. Beside the fill, at a low priority, a block was hashed two to three times more slowly. So no chunk is taken up while a block is executed
  or built (`sync/pause.rs`), and the link goes on into a queue in memory.
- **Starting at full speed.** Reading ahead went from 200 to 620 ms just as the fill reached the link's rate, and the next vote was late. It now starts with an eighth of the cores, and those reads report pressure.

## A full link has no room for bursts

The window that follows delay keeps the median queue at 20 ms, and we expected that to protect queries. It does not protect their p99. In seconds in which the fill ran at over 100 MB a second, two in three had a spike of over
150 ms, against one in six at 20 to 40. The spikes are longer than the whole window takes on the link, so we take them for lost packets, though we did not see the losses. Each spike of over 60 ms now lowers a ceiling on the rate by 12% (`sync/fill/headroom.rs`).

| On the machines | Fill, MB a second | Cold query p50, p99 (the round trip is 50 ms) | Votes on time |
|---|---|---|---|
| The fill off | | 56 to 58, 109 to 127 ms | all |
| The window alone | 65 to 76 | 81 to 88, 242 to 274 ms | all |
| **With the ceiling and the pause** | 61 to 66 | **64 to 65, 131 to 150 ms** | all |
| The same, two later runs | 64 to 78 | 70 to 72, 165 to 195 ms | all |

The first ceiling grew by 3% a second from wherever a spike left it. One spike while connections were still cold held a joiner at 28 to 50 MB a second for most of a minute. Now none is set in the first 4 s, it doubles in 8 s without a spike,
and it is lifted if spikes go on at 60% of the best rate.

What limits the fill now is the joiner's CPU. A chunk of 210 KB costs 2 to 3 ms, blocks and reading ahead take over two cores, and the machine is 75 to 85% busy. Once the load stopped, the same joiners filled at the link's rate.

## A link too slow for one chunk

`just-complete` has a link of 10 Mbit/s with a queue of 100 ms. In one batch a vote there took 1.01 s. The window was at its least, but one chunk is 120 to 240 ms of that link and overflows the queue by itself.
Probes showed delays of 400 to 660 ms, which is TCP waiting to send a lost packet again, and votes waited as long.

A pause between chunks would not shorten the burst. So a window that is under two while the delay is four times its target now counts chunks of an eighth the size, until it has grown to 16.
In two runs each on a busy machine, the joiner's slowest vote went from 535 and 436 ms to 279 and 405, and it was complete as soon, after 47 to 49 s. Four runs prove little about a fault that showed once in five.

## The top first

Witnesses are asked for from the point where the joiner's knowledge ends, so each level of the top that it holds takes a hash off every path. Simulated with a 75th of the state, the blocks and the link, and multiplied back
(`cargo test --release -p kestrel-sync --test sim witnesses_as -- --ignored --nocapture`, with `TOP_BELOW_CHUNKS` and its bound changed), one run each:

| Levels of the top, and their size | A witness at block 5, 10, 30, 100 | All witnesses of 300 blocks | Held by then |
|---|---|---|---|
| 18, as the chunks need: 8 MB | 12.3, 11.7, 10.0, 7.5 MB | 1,989 MB | 52.6% |
| **22: 134 MB** | **9.3, 9.2, 8.6, 7.3 MB** | 1,865 MB | **52.7%** |
| 24: 540 MB | 10.0, 7.5, 7.0, 6.2 MB | 1,638 MB | 52.1% |
| 26: 2,150 MB | 11.9, 9.9, 5.5, 4.8 MB | 1,388 MB | 48.4% |

Blocks reveal the top by themselves, so the gain is in the first minute. 22 levels pay for themselves. 24 would cost about 20 s of CPU (reasoned from 4 to 5 ms a page) just when the joiner has least to spare. At 20 million accounts
the further levels would need a pass of their own, which [cost more than it saved](fill.md#the-order-how-much-of-the-top-and-hot-chunks), so they are left out there.

## One core

`scenarios/join.toml` on 16 machines of one core, 200 Mbit/s, 20 million accounts; one run each.

| | Duty | Vote p50, p99 | Cold query p99 | Complete |
|---|---|---|---|---|
| Before (`db2b322`) | 1.63 s | 265, 573 ms | 269 ms | 48.3 s |
| The throttle (`8471d35`) | 1.48 s | 233, 486 ms | 185 ms | 41.7 s |
| With the ceiling and the pause, while a profiler ran on the joiner's core | 37.5 s | 177, 882 ms | 161 ms | 60.2 s |

In the lab, with cores to spare, it took 37.1 s against 43.2.

## A crowd of followers

What all validators give a crowd was 75 MB a second. At 15,000 transfers a second the blocks and witnesses of the 24 followers that they feed may take 290 (reasoned). The rate is now 170 times the size of a block, which is the
same at 3,000 transfers and keeps a validator's upload under twice what consensus takes. No crowd has been run at the larger size.

**Not done:** a follower still gives a crowd a fixed 12 MB a second for each core. In simulation, eight joiners that had other servers to turn to kept the queue of a server on 200 Mbit/s under 60 ms for 90% of the time, with no limit
at all. But each asker always has one chunk in flight, so thirty askers of the only holder of a part would queue 200 ms there, and the server does not know its link.

## The time left

It was judged by the last 5 s, and is now judged by the latest half of what has been fetched. Computed from the records of two lab runs, between a tenth and nine tenths done, it was within a fifth for 81% of the time (80% before)
in a fill of 41 s, and for 56% (27% before) in one of 240 s on an overloaded machine. The aim was always.
