# The fill's pace

- **Decision.** The *fill*, a joiner's background download of the state, has no fixed rate. It slows down when the link
  has a queue, when votes or blocks come near their deadlines, or when the store's writer falls behind. It pauses while
  a block is executed.
- **Main figure.** At 1.5 billion accounts and 15,000 transfers a second, it runs at 61 to 78 MB a second on a gigabit
  link. The earlier rules gave 8 to 20.
- **Status.** Partly replaced. The ceiling on the rate and the followers' fixed rate gave way to
  [probes](fill-probes.md), and the throttle now serves [all background work](background-work.md). This entry replaced
  the pauses of [the first fill](fill.md) and the fixed rate for [many joiners at once](herds.md).

*The machines* are 16 validators on separate machines of 4 cores. Four are joiners on 1 Gbit/s, 50 to 150 ms from the
others. The full nodes compute their 1.5 billion accounts on demand. Each row is one run of 60 to 100 blocks. The store
and the handling of blocks also changed between the runs, so a row isolates one change only where it says so. *The lab*
is one machine, whose load average was 40 to 140 on 32 cores. A *chunk* is one subtree that the fill fetches.

## The problem

The link carries 125 MB a second, and the state is 55 GB. The fill reached 8 to 13 MB a second in two runs and 20 in a
third. That would take 45 to 110 minutes, and more than half of the joiner's cores were idle. Its own rules were the
main cause:

- It stopped for 2.5 s after any vote that took over 600 ms, and then kept off the link for 60% of each second. At this
  size the median vote took 510 to 610 ms.
- When several nodes joined together, even just two, it kept to 6 MB a second for each core.
- Only votes held it back. A follower casts none, so a filling follower fell 15 blocks behind, and refused 82% of its
  queries.

Those rules had been made for one core and 20 million accounts, where a usual vote takes 300 ms.

## One throttle

Everything that has a deadline or a limit reports *pressure*, which is the fraction of it that was used. A vote has 1 s.
A final block has the 2 s after which queries are refused. Reading paths ahead has 750 ms, and the writer may be 4
blocks behind. Above a pressure of 0.7, the fill's share of the cores is cut. Below that it grows, the faster the lower
the pressure is (`work/throttle.rs`). A server's budget for serving follows the same rule, in place of a halving rule of
its own.

In the lab, with 150 million accounts, 15,000 transfers a second and nothing else changed (`c304117`), one run each:

| | Fetched in 60 blocks | Vote p50, p99 | On time | Cold query p99 |
|---|---|---|---|---|
| The earlier rules | 1.1 GB | 545, 957 ms | all | 115 ms |
| **The throttle** | **3.8 GB** | 553, 842 ms | all | 150 ms |

What went wrong on the way:

- **Charging a chunk its wall time.** That seemed to cover the disk as well as the cores. But a slow fill has few
  chunks, and each waited for a block that held the store's lock. They looked 100 times as costly as they were, and so
  the fill stayed slow. On the machines it ran at 3 MB a second for a whole run. A chunk is now charged its CPU time,
  and a slow disk shows through the writer's backlog.
- **Blaming the fill for every late vote.** In one run with the fill off, 13 to 20% of a joiner's votes were late, all
  on blocks of 28,000 transfers or more. Each such vote cut the fill's share to a sixteenth, and it took 4 s to recover,
  which gave 18 to 27 MB a second. One missed vote now cuts the share to about a third of what was in use, and only
  several in a row reach the minimum.
- **Trusting thread priorities.** The machines' four cores are really two cores with hyperthreads. Even with the fill at
  a low priority, a block was hashed two to three times more slowly beside it. So no chunk is begun while a block is
  executed or built (now in `work/background.rs`). Meanwhile, chunks that arrive wait in memory.
- **Starting at full speed.** Reading ahead went from 200 to 620 ms just as the fill reached the link's rate, and the
  next vote was late. The fill now starts with an eighth of the cores, and those reads report pressure.

## A full link has no room for bursts

The fill limits its requests in flight so that the link's median queue stays at 20 ms, and we expected that to protect
queries. It does not protect their p99. Of the seconds in which the fill ran at over 100 MB a second, two in three had a
delay spike of over 150 ms. At 20 to 40 MB a second, one in six did. The spikes were longer than all requests in flight
take on the link, so we took them for lost packets, though we saw no losses. We made each spike of over 60 ms lower a
ceiling on the rate by 12% (`sync/fill/headroom.rs`, removed in `21743df`). [That explanation was
wrong](fill-probes.md), and the ceiling is gone.

| On the machines | Fill, MB a second | Cold query p50, p99 (the round trip is 50 ms) | Votes on time |
|---|---|---|---|
| The fill off | | 56 to 58, 109 to 127 ms | all |
| The window alone | 65 to 76 | 81 to 88, 242 to 274 ms | all |
| **With the ceiling and the pause** | 61 to 66 | **64 to 65, 131 to 150 ms** | all |
| The same, two later runs | 64 to 78 | 70 to 72, 165 to 195 ms | all |

The first ceiling grew by 3% a second from wherever a spike had left it. One spike on connections that were still new
held a joiner at 28 to 50 MB a second for most of a minute. So we set no ceiling in the first 4 s, doubled it after 8 s
without a spike, and lifted it if spikes continued at 60% of the best rate.

The fill was then limited by the joiner's CPU. A chunk of 210 KB costs 2 to 3 ms, blocks and reading ahead take over two
cores, and the machine is 75 to 85% busy. Once the load stopped, the same joiners filled at the link's rate.

## A link too slow for one chunk

The scenario `just-complete` has a link of 10 Mbit/s with a queue of 100 ms. In one batch of runs, a vote there took
1.01 s. The fill had the fewest chunks in flight that it allows. But one chunk takes 120 to 240 ms on that link, and
overflows the queue by itself. Probes showed delays of 400 to 660 ms, which is TCP waiting to resend a lost packet, and
votes waited as long.

A pause between chunks would not shorten the burst. So when fewer than two chunks are in flight and the delay is still
four times its target, the fill now changes to chunks of an eighth the size, until it has 16 of those in flight. We made
two runs of each version on a busy machine. The joiner's slowest vote went from 535 and 436 ms to 279 and 405 ms, and it
was complete just as soon, after 47 to 49 s. Four runs prove little about a fault that showed once in five.

## The top first

A joiner asks for a block's paths, its *witness*, from the point where its own knowledge ends. So each level at the top
of the trie that it holds removes one hash from every path. We simulated this with a 75th of the state, the blocks and
the link, and scaled the figures up. Each row is one run of
`cargo test --release -p kestrel-sync --test sim witnesses_as -- --ignored --nocapture`, with `TOP_BELOW_CHUNKS` and its
bound changed.

| Levels of the top, and their size | A witness at block 5, 10, 30, 100 | All witnesses of 300 blocks | Held by then |
|---|---|---|---|
| 18, as the chunks need: 8 MB | 12.3, 11.7, 10.0, 7.5 MB | 1,989 MB | 52.6% |
| **22: 134 MB** | **9.3, 9.2, 8.6, 7.3 MB** | 1,865 MB | **52.7%** |
| 24: 540 MB | 10.0, 7.5, 7.0, 6.2 MB | 1,638 MB | 52.1% |
| 26: 2,150 MB | 11.9, 9.9, 5.5, 4.8 MB | 1,388 MB | 48.4% |

Blocks reveal the top by themselves, so the gain is all in the first minute. 22 levels pay for themselves. 24 levels
would cost about 20 s of CPU (reasoned from 4 to 5 ms a page), just when the joiner has least to spare. At 20 million
accounts the further levels would need a pass of their own, which [cost more than it
saved](fill.md#the-order-how-much-of-the-top-and-hot-chunks), so they are not fetched at that size.

## One core

`scenarios/join.toml` on 16 machines of one core, 200 Mbit/s, 20 million accounts; one run each.

| | Duty | Vote p50, p99 | Cold query p99 | Complete |
|---|---|---|---|---|
| Before (`db2b322`) | 1.63 s | 265, 573 ms | 269 ms | 48.3 s |
| The throttle (`8471d35`) | 1.48 s | 233, 486 ms | 185 ms | 41.7 s |
| With the ceiling and the pause, while a profiler ran on the joiner's core | 37.5 s | 177, 882 ms | 161 ms | 60.2 s |

In the lab, with cores to spare, it took 37.1 s against 43.2.

## A crowd of followers

All validators together used to give joining followers at most 75 MB a second. At 15,000 transfers a second, the blocks
and witnesses of the 24 followers that they feed directly may alone take 290 MB a second (reasoned). The limit for each
second is now 170 times the size of a block. That is the same as before at 3,000 transfers a second, and keeps a
validator's upload under twice what consensus takes. We have not run many followers at the larger size.

**Not done here:** a follower still served other followers at a fixed 12 MB a second for each core. In simulation, eight
joiners that also had other servers needed no limit at all: they kept the queue of a server on 200 Mbit/s under 60 ms
for 90% of the time. But each joiner always has one chunk in flight. So thirty joiners that ask the only holder of some
part would queue 200 ms there, and the server does not know the speed of its link.

## The time left

The estimate of the time left was based on the last 5 s. We changed it to use the latest half of what has been fetched,
and [changed it again later](background-work.md#the-time-left). We computed both from the records of two lab runs,
between a tenth and nine tenths done. In a fill of 41 s, the error was under a fifth for 81% of the time (80% before).
In a fill of 240 s on an overloaded machine, that held for 56% of the time (27% before). The target was all of the time.
