# Benchmarks from the first release to `385e602`

Every kind of run up to `385e602`, with its conditions and its failures. "Today" below means that commit. [The manual](../../docs/benchmarks.md) has the current figures.

This page has every kind of run that we make, the failed ones as well as the good ones. Each figure names the commit at
which it was measured. [Today's figures](#today) come first, then [the terms and conditions](#conditions), the runs in
detail, and [their history](#history). The fault tests and power cuts are in [promises.md](../../docs/promises.md).

## Today

`v0.1.0` is the first release, and `487d791` is a later commit that still has the first store, and no
[hints](../joining/hints.md). *Duty* is the time from a node's start until it votes on time and answers queries,
steadily.

| | `v0.1.0` (`8205e2a`) | `487d791` | Today | Today's commit |
|---|---|---|---|---|
| **[The real size](#at-the-real-size)**: 1.5 billion accounts, 15,000 transfers a second | | | | |
| Blocks a second | not run | 0.90 to 0.93 | 1.001 | `e20df2d` |
| From sending a transfer until it is final, p50; p99 | not run | 7 to 12; 18 to 25 s | 1.44; 2.16 s | `e20df2d` |
| The slowest joiner is on duty after | not run | 19.3 s | 2.2 s | `e20df2d` |
| A joiner downloads, MB a second | not run | 16 to 34 | 54 to 90 | `e20df2d` |
| A joiner holds all 1.5 billion accounts after (one machine) | not run | not run | 565 s | `0a4d13f` |
| **[The test size](#at-the-test-size)**: 20 million accounts, 3,000 transfers a second, 16 machines of one core | | | | |
| A joiner is on duty after | 1.66 s in one run, never in two | 1.58 to 2.07 s | 1.71 to 2.16 s | `0abb99d`, `1f7f862` |
| Its slowest 1% of votes take | 882 to 1,500 ms | 674 to 748 ms | 198 to 532 ms | the same |
| Its slowest 1% of cold queries take | 184 to 362 ms | 231 to 259 ms | 137 to 146 ms | the same |
| It holds the whole state after | 46.9 s, and twice over 65 s | 46.9 to 49.6 s | 38.6 to 46.9 s, and **once over 65 s** | the same |
| From sending a transfer until it is final, p99 | 2.99 to 3.65 s | 2.15 to 2.21 s | 1.72 to 1.81 s | the same |
| A full validator's cores; its heap | 0.21 to 0.44; 1,000 to 1,160 MB | 0.23 to 0.24; 640 to 660 MB | **0.27 to 0.30; 960 to 1,000 MB** | the same |

Each real-size figure is from one run, and all but the last row are from separate machines. The run of `487d791` had 4
joiners among 16 validators, and servers of 8 cores. Today's had 6 joiners among 21, with 4 hyperthreads for each. At
the test size, the three versions ran side by side. Bold figures are worse than at `487d791`.

**Two kinds of run at the real size fail today:** [99 joiners among 300 validators](#300-validators-at-the-real-size),
and [a join on links that lose packets](#on-links-that-lose-packets).

**Three kinds of run on one-core machines fail too:** [overlapping outages and a flood of
queries](#large-networks-while-things-go-wrong), and [twice the load among 300
validators](#300-validators-on-one-core-each).

| [The store beside its peers](#against-others), 160 million accounts, `143ea53` | Kestrel | `nomt` | QMDB |
|---|---|---|---|
| From 6,000 keys to their root, p50 | 71 to 112 ms | 98 to 120 ms | **20 to 22 ms** |
| Written for each block | 4.1 MB | 80.2 MB | **1.2 MB** |
| Disk; peak memory | **7.1 GB; 1.4 GB** | 10.5 GB; 5.5 GB | 18.7 GB; 5.0 GB |
| Reopening | **1.5 to 2.0 s** | 2.0 to 2.6 s | 343 s or more |
| A proof from which a node without the state can execute a block | 2.97 MB | 3.32 MB | none |

## Conditions

[lab.md](../../docs/lab.md#what-is-measured) defines each figure exactly, and says how to run a scenario on one machine or on many.
In short:

| Term | Meaning |
|---|---|
| Joiner, blank | A node that starts with an empty disk. A *full* or *complete* node holds the whole state |
| On time | A vote that is seen within 1 s of the first sight of its proposal. A vote's time in these tables counts from that sight |
| Duty | The first of 30 on-time votes in a row, with 99% of the lab's queries (*probes*) answered well. One late vote starts the count again |
| Fill | A joiner's download of the rest of the state, in the background |
| Cold query | A query for an account that the node must first fetch from a peer |
| Finality | The time from when a transfer was due to be sent until its block is final |
| Real, computed | *Real* accounts are stored on disk. *Computed* ones are [generated when a full node reads them](../../docs/lab.md#kestrels-own-size), so that a state of 1.5 billion fits a small disk |
| Window | The number of old versions of the state that a node keeps, by default 120. Older ones are *pruned* |
| Aim | The target that was set for a figure beforehand. In the detailed tables, bold marks a figure that missed its aim or got worse, unless it marks the main result of the row |

Runs on separate machines use virtual machines at three sites, which are 50, 100 and 150 ms apart. Their packets go
through a tunnel that runs on the node's own cores, with an MTU of 60,000. **With an ordinary MTU of 1,500, TCP's slow
start adds round trips that these figures do not have.** The slowest machines take two to three times as long as the
fastest for a plain loop, and each machine's speed changes from one minute to the next. The lab has a machine of its
own, with no added delay.

Unless a row says otherwise, a run at the **test size** has 16 validators, each with one core and 4 GiB. It has 20
million accounts and 3,000 transfers a second, drawn from a new seed, with 90% of the picks on 5% of the accounts. The
chain is older than its window of 120 blocks. The joiner is 50, 100 and 150 ms from the three sites, on 200 Mbit/s.

## At the real size

### A real state of 1.5 billion accounts

    kestrel-lab run scenarios/real-size.toml --out out/real --scratch /a/real/disk --set watch.proofs=0.1

This is one run at `0a4d13f`, on one idle machine, with no computed accounts. Each of four validators has 4 cores and 1
Gbit/s. The joiner is 50, 100 and 150 ms from the others, over emulated links with an MTU of 1,500. It starts at block
30, before pruning begins. Values have 6 bytes.

To fit the machine, the three full validators share one copy of the first state and one page cache. The joiner's files
are in memory, so **its disk was not tested here**.

| Figure | Aim | Measured |
|---|--:|--:|
| Time to duty | 3 s | 2.15 s, after 64 MB |
| Votes on time | 99.9% | 562 of 562; p50 218 and p99 399 ms (full nodes: 217 and 365) |
| Complete, and audited while cut off | 720 s | 565 s, for 54.5 GB at 96 MB a second |
| Cold query p99 | 150 ms | 101 ms |
| Worst error of the estimated time left, after the first tenth | 20% | 7% |
| Blocks and transfers a second | 0.98 | 1.000 and 15,002 |
| From sending to final, p50; p99 | | 1.09; 1.75 s |
| The largest heap | | 8.9 GB |

### Computed accounts on one machine

    kestrel-lab run scenarios/kestrel-scale.toml --out out/scale

One run at `9c4a3c1` met all of this scenario's limits, with seven validators that were not pinned to cores. The joiner
was on duty after 1.81 s, and cast 301 of 301 votes on time. Its votes took 265 ms at p50 and 492 ms at p99, and the
full nodes' took 226 and 430 ms. It filled at 110 MB a second, on a real disk. The chain made 1.000 blocks a second, and
payments were final in 1.12 s at the median and 1.82 s at p99.

### On separate machines

Unless a row says otherwise, these runs have 16 validators on separate virtual machines. Each has 4 hyperthreads, 16 GiB
and 1 Gbit/s each way, with `net.core.rmem_max` at 32 MB. The fastest machines are twice as fast as the slowest. The
load is that of `scenarios/kestrel-scale.toml`: 15,000 transfers a second from the first block, with a new seed. Joiners
start after 50 to 80 blocks, which is before pruning begins. All nodes ran a build with the features `filler` and
`adversary`, and the lab was [attached](../../docs/lab.md#separate-machines) to them. **Each row is one run.**

    kestrel-lab run SCENARIO --out out --attach net --at join=$T

With 1.5 billion accounts, the full nodes compute the accounts that no block has touched, and the joiners store theirs
on a disk. The 250 million accounts are real, and are read from disk without the page cache. In those runs, full nodes
at the joiners' own site answer them in 2 ms, so those joiners have an easier time than the others.

| | Commit | Blocks a second | From sending to final, p50; p99 | Time to duty | Joiners' votes on time | Their p50; p99 (full nodes') | Fill, MB a second |
|---|---|--:|--:|--:|--:|--:|--:|
| Aim | | 0.99 | 1.6; 2.5 s | 3 s | all, or 99% under attack | p99 700 ms with the fill off | 60 |
| 1.5 billion, before reading ahead | `db2b322` | **0.92**, carrying 9,560 | **up to 60 s** | | | 475 (431) | **20** |
| 1.5 billion, four joiners with the fill off, 300 blocks | `1f7f862` | 1.002 | 1.38; 2.15 s | 2.0 to 2.4 s | all | 206 to 231; 414 to 486 (285; 531) | |
| 1.5 billion, four joiners and a follower filling, 168 blocks | `1f7f862` | 1.000 | 1.60; **2.74 s** | 2.2 to 2.3 s | all | 339 to 360; 685 to 812 (293; 662) | **59**, **60**, 63 and 75; the follower 91 |
| 1.5 billion, 5 of 16 leaders send no hints or false ones, 167 blocks | `0a4d13f` | 0.999 | 1.52; 2.48 s | 1.9 to 2.4 s | all | 191 to 331; 484 to 720 (317; 671) | 87 |
| The same, earlier and on other machines | `8fd42d3` | 1.000 | 1.59; **3.01 s** | 1.8 to **20 s** | 3 of about 550 late | 189 to 400; 684 to 900 (314; 828) | **39** |
| 250 million real, one joiner with the fill off and one filling, 300 blocks | `1f7f862` | 1.000 | 1.20; 1.87 s | 1.3 and 1.6 s | all | 150 and 226; 297 and 468 (245; 448) | 88, complete in 105 s |
| **60 validators**, 1.5 billion, 18 joiners filling, 118 blocks | `12bd006` | 0.998 | **1.67; 2.98 s** | 16 within 2.1 s, then 3.1 and **9.9 s** | 2 of about 2,100 late | 396; 844 (360; 782) | 42 to 106 |
| **21 validators**, 1.5 billion, six joiners filling, 182 s | `e20df2d` | 1.001 | 1.44; 2.16 s | all within 2.2 s | all | 420; 723 (318; 617) | **54** to 90 |
| 1.5 billion, five joiners filling, 182 s | `00ce4f1` | 0.995 | **1.88; 3.67 s** | 1.5 to 2.8 s, and one **15.6 s** | 3 of 845 late | 445; 940 (342; 735) | **35** to 73 |
| The same again | `d9ba2e9` | 0.999 | **1.67; 3.20 s** | 2.0 to 2.9 s, and one **9.7 s** | 2 of 845 late | 441; 862 (289; 698) | **41** to 68 |
| 1.5 billion, **twice the load** on 8 hyperthreads | `1f7f862` | **0.84**, carrying 28,300 | **13; 24 s** | **25 s, and never for two** | **84% and more** | 599 to 681; 982 to 1,935 (519; 1,091) | 32 and 45 |
| 1.5 billion, 5 of 16 leaders flood hints and propose forged blocks | `0abb99d` | **0.59**, carrying 14,500 | **7.6; 19 s** | **48 s and more** | **87% and more** | 326 to 629; 925 to 1,565 (537; 1,642) | 14 and 19 |

- In all of these runs, every answer was right, every probe from duty on was good, and no joiner had to skip blocks
  after its start. The run with four joiners filling ended when a disk was nearly full.
- The runs with five and six joiners are rehearsals of `scenarios/herd-300-real-size.toml`, with the lab at one of the
  three sites. The one with 21 validators met every limit of that scenario, which asks for a fill of only 38 MB a
  second. Its finality at p99 was 2.20 s before the join. The independent checker found every promise kept, and projects
  that the slowest fill would take 16.5 minutes.
- **The two earlier rehearsals, with five joiners of 16, both failed.** In each, one vote just over its second delayed
  one joiner's duty, and [that was probably a wait for fresh memory](../joining/mapping-every-block.md). Before the
  join, finality was 2.4 s at p99. It rose because [joiners lead while they fill](../joining/resting-while-filling.md),
  which they do only in a set of up to 20. The independent checker failed both runs on `duty`: the first for that
  joiner, and the second for a full validator that voted after 1.07 s. It found every other promise kept.
- At 1.5 billion accounts, a full node's heap peaks at 8.9 to 9.1 GB (`e20df2d`). It was 7.7 to 8.7 GB before [memory
  was mapped for every block](../joining/mapping-every-block.md), and 9.5 GB behind a backlog. At `db2b322` it was
  6.2 GB. A joiner's heap is 5.4 to 5.7 GB after three minutes, and was 3.7 to 5.4 GB before. The setting `memory_mb`
  has not been shown to bound the whole heap.
- A filling joiner's cold queries took 155 to 165 ms at p99, with its nearest full peer 50 ms away. The aim is 150 ms.
  With five joiners at `d9ba2e9`, they took 112 to 298 ms, and with six at `e20df2d`, 84 to 302 ms for the five that the
  report lists.
- With real accounts, a new chain carries its load from the first block: finality was 2.1 s at p99 over the first 70 s.
  With computed accounts, the first minute has a p99 of 4 to 4.6 s and some late votes, because the first reads load the
  tables from which accounts are computed.
- **After a halt of 15 s** at 1.5 billion accounts (`54b5459`), finality was 2.89 s at p99 from 45 to 75 s after the
  halt, against an aim of 3 s. But three of the six validators that had been paused voted late on the backlog's large
  blocks, and took **29 s** to be on duty. At `0abb99d` those figures were 2.92 s and 22 s.
- With 2 million accounts and seven validators (`scenarios/halt-under-load.toml`, `b784b26`), three paused validators
  were on duty 0.45 s after a halt of 15 s. From 45 s after it, finality was 1.72 s at p99. The lab counts that run as
  failed, because we stopped it during its last audit. We have not repeated the halt at 1.5 billion accounts with [flow
  control](../consensus/flow-control.md).
- One more run with bad hints (`54b5459`) lost two machines before the joiners started, which halted the chain for 38 s.
  The chain then needed every joiner's vote, and made 0.89 blocks a second while it drained the backlog. Two joiners
  took 142 s to cast 30 on-time votes in a row.
- **Slow disks** (`54b5459`, 250 million real accounts). Three complete validators were limited to 5,000 disk operations
  a second, about a quarter of what their blocks need. They were late for 4 of about 590 votes, and all their answers
  were good.
- **Complete validators that were stopped** (`b784b26`, seven validators, 250 million real accounts). After 60 s away,
  one was on duty in 1.6 s, and complete in 19.8 s for 70 MB. After 10 minutes away, another was on duty in 2.8 s, and
  logged that it was complete after 232 s, for about 300 MB. The aims are 3 s for duty, and 30 s and 240 s to be
  complete. The lab's record ended 2 s before that log line, so that node was not audited. The independent checker did
  not judge this run, because it ran out of memory. Every vote of both was on time. Over the run's 14 minutes, **the
  validators' heaps peaked at 10.3 to 10.5 GB** on six of the seven, which is more than in the shorter runs. The likely
  cause is [a leak that has since been fixed](../bugs/state/bug-first-version-held.md), which all heaps of full nodes from
  `e451538` on include.
- Earlier, at `0abb99d`, a validator that was stopped for 60 s was on duty after 2.2 s, and complete after 25 s for
  71 MB. At `fed2ea3` it took 35 s and 198 MB.
- The runs with bad hints, the halt and twice the load were made only with computed accounts. The longest run with the
  fill off lasted 300 blocks.

### 300 validators at the real size

    kestrel-lab run scenarios/herd-300-real-size.toml --out out --attach net --start $T

**This run failed.** It is the only run of all three counts together: 300 validators, 1.5 billion computed accounts and
15,000 transfers a second (`56d1162`, seed `6aca120b`). The machines were as [above](#on-separate-machines), at four
sites, with the lab at one of them. 201 validators began the chain, which is exactly a quorum. After 126 s, at about
block 98 and so before pruning began, the other 99 started blank. The run went on for 182 s. No machine was lost. Each
machine sent every other a UDP packet every 6 s, to keep the test network's paths open.

| Figure | Aim | Measured |
|---|---|---|
| First vote; first answer | | 2.6 s and 0.7 s at the median, and 10.8 s and 2.5 s at worst |
| Time to duty | 5 s for the slowest | 41 of 99 within 5 s. **The median was 27 s, the slowest that got there took 140 s, and three never did** |
| The joiners' votes that were on time, of those cast | 99% | **90.8% in the first 108 s, and 98.2% afterwards.** The worst joiner had 6.5% |
| Blocks a second | 0.98 | **0.86 before the join, and 0.94 during it** |
| Transfers final a second | 15,000 | 15,183 before the join, and 15,543 during it |
| From sending to final, p50; p99 | p99 of 3 s, and within 5% of before | **8.3; 14.1 s before the join, and 3.6; 12.1 s during it** |
| The fill | 38 MB a second, which completes in 25 minutes | 52 at the median and 104 at best. **19 joiners were under 38, and the slowest had 2.6** |

The independent checker found no wrong answer, wrong vote, fork or lost block. It failed the run on `duty` 124 times,
full validators included, and on `completes` for the two slowest fills. [The
journal](../consensus/three-hundred-at-full-load.md#the-run) says what the record shows about the causes.

### On links that lose packets

    kestrel-lab run scenarios/kestrel-scale-lossy.toml --out out/lossy

**This run failed.** One of four validators joins blank five times, at 1.5 billion computed accounts and 15,000
transfers a second, over emulated links with an MTU of 1,500 that lose 0.1% of packets (`56d1162`, seed
`4eebea37eaf185fc`). The machine was not idle: its load average was 30 to 80, on 32 cores.

| Figure | Aim | The five joins |
|---|--:|---|
| First vote, s | | 2.9, 2.6, 2.7, 3.3, 3.0 |
| Time to duty, s | 5 | 3.1, **24.2**, 3.0, **12.6**, **48.7** |
| Votes on time from duty on | 99% | **98.3%**, 100%, 100%, **98.0%**, 100% |
| The fill, MB a second | | 31 to 36 |

The full nodes' votes were late too, also before the first join, and mostly while they waited for a block's pieces,
which took up to 2.2 s. We have not separated the lost packets from the busy machine as the cause, and have tried no
remedy. `real-size-lossy.toml`, which has real accounts, has not been run.

## At the test size

### One joiner, beside two earlier versions

The three versions ran at the same time on three sets of 16 machines, and moved to another set for each round. The load
began at its full rate with the first block. `net.core.rmem_max` was 32 MB. Each cell lists the runs in order, and
"none" means that the run gave no such figure.

| Figure | `v0.1.0` (`8205e2a`) | `487d791` | `0abb99d`, then three runs of `1f7f862` |
|---|---|---|---|
| Time to duty, s | none, none, 1.66 | 1.58, 2.06, 1.66, 2.07 | 1.76, 2.16, 2.08, 1.71 |
| The joiner's vote p99, ms | 1,500, none, 882 | 683, 748, 674, 739 | 532, 198, 500, 371 |
| The same less the full nodes', ms (aim 200) | 874, none, 255 | 268, 360, 254, -89 | **205**, -108, **219**, 56 |
| Cold query p99, ms | 184, 362, 261 | 259, 231, 246, 240 | 141, 138, 137, 146 |
| Complete, s | over 65, over 65, 46.9 | 46.9, 49.6, 47.3, 47.6 | 46.9, 38.6, **over 65**, 41.3 |
| From sending to final, p99, s | 2.99, none, 3.65 | 2.19, 2.19, 2.15, 2.21 | 1.79, 1.72, 1.81, 1.76 |
| A full node's cores, median | 0.44, 0.21, 0.43 | 0.24, 0.24, 0.23, 0.24 | **0.29, 0.27, 0.30, 0.28** |
| Its heap, median, MB | 1,040, 1,160, 1,000 | 640, 660, 660, 640 | **970, 960, 1,000, 960** |

One more run of `scenarios/join.toml`, at `2335ff0` and without the earlier versions beside it, met all its limits. The
joiner was on duty after 1.71 s and complete after 41.9 s. Its votes took 385 ms at p99, against the full nodes' 264,
and its cold queries 147 ms. Payments were final after 1.66 s at p99.

Votes, queries and payments are faster than at `487d791`, and the time to duty is the same within the noise. **A full
node takes a fifth more CPU, and half again as much memory**, which is [the cost of hints](../joining/one-core-cost.md).

On the slowest joiner's machine the fill ran at 9 MB a second, where `487d791` had reached 15. In its second run
`v0.1.0` never carried the load, and the report of its fourth run was lost. In the first round, two machines of `v0.1.0`
and one of `0abb99d` were lost.

### One joiner, before and after the fixes for the audit

`scenarios/join.toml` ran on one idle machine of 32 cores with emulated links, three times at each commit, in turn. Every
run met its limits. Each cell lists the runs in order.

| Figure | `59d6e77` | `a78c02c` |
|---|---|---|
| Time to duty, s | 1.97, 1.96, 1.94 | 1.97, 1.90, 1.91 |
| Complete, s | 39.1, 38.2, 38.2 | 38.4, 38.2, 38.4 |
| A full validator's vote during the join, median, ms | 219, 202, 198 | 215, 207, 213 |
| From sending to final, median, s | 1.11, 1.07, 1.06 | 1.09, 1.07, 1.09 |
| The same, p99 | 1.74, 1.69, 1.67 | 1.67, 1.69, 1.68 |
| CPU of the whole run, s | 1,094, 978, 985 | 1,043, 1,029, 1,017 |

Each median of the second column lies within the range of the first, or is better. The later fixes were timed in the same
way, and again every run met its limits. The host of that machine was busier during the runs of `59d6e77`, so the lower
CPU time is no gain.

| Figure | `59d6e77` | `de616d2` |
|---|---|---|
| Time to duty, s | 2.07, 1.94, 1.81 | 1.77, 1.87, 1.92 |
| Complete, s | 38.4, 38.5, 38.6 | 38.2, 38.4, 38.2 |
| A full validator's vote during the join, median, ms | 197, 220, 213 | 197, 197, 204 |
| From sending to final, median, s | 1.06, 1.10, 1.09 | 1.06, 1.05, 1.07 |
| The same, p99 | 1.66, 1.68, 1.66 | 1.63, 1.63, 1.67 |
| CPU of the whole run, s | 1,026, 986, 1,069 | 950, 929, 981 |

The last fixes were timed in the same way. The host kept the cores waiting during the first and third run of `59d6e77`, and the third of `58598fc`.
**The first run of `59d6e77` missed its limit** for duty, and the other five met all of theirs.

| Figure | `59d6e77` | `58598fc` |
|---|---|---|
| Time to duty, s | 25.7, 1.77, 1.86 | 1.88, 1.98, 1.94 |
| Complete, s | 68.1, 38.4, 38.6 | 38.4, 38.4, 39.3 |
| A full validator's vote once the joiner is on duty, median, ms | 242, 203, 198 | 208, 209, 273 |
| From sending to final, median, s | 1.31, 1.07, 1.06 | 1.08, 1.07, 1.26 |
| The same, p99 | 3.16, 1.65, 1.66 | 1.69, 1.65, 1.92 |
| CPU of the whole run, s | 1,371, 968, 1,062 | 1,012, 1,014, 1,047 |

In the undisturbed runs, duty came 0.1 to 0.2 s later, which is within the spread of the earlier runs of `59d6e77`.

One more timing was made in the same way, and all six runs met their limits.

| Figure | `59d6e77` | `b36ccc5` |
|---|---|---|
| Time to duty, s | 1.88, 1.83, 1.91 | 1.74, 1.91, 1.93 |
| Complete, s | 38.6, 38.7, 38.4 | 38.4, 38.4, 38.4 |
| A full validator's vote during the join, median, ms | 221, 230, 205 | 202, 204, 204 |
| From sending to final, median, s | 1.12, 1.14, 1.06 | 1.06, 1.07, 1.07 |
| The same, p99 | 1.74, 1.75, 1.63 | 1.64, 1.68, 1.69 |
| CPU of the whole run, s | 1,143, 1,138, 956 | 1,042, 1,064, 1,022 |

That shows no cost. Nor does the last timing, whose six runs also met their limits.

| Figure | `59d6e77` | `0c8cf6a` |
|---|---|---|
| Time to duty, s | 2.07, 1.89, 1.95 | 1.87, 1.93, 1.91 |
| Complete, s | 39.3, 38.6, 38.4 | 38.3, 38.2, 38.2 |
| A full validator's vote once the joiner is on duty, median, ms | 219, 209, 202 | 214, 212, 205 |
| From sending to final, median, s | 1.10, 1.09, 1.06 | 1.10, 1.09, 1.07 |
| The same, p99 | 1.72, 1.67, 1.65 | 1.72, 1.70, 1.68 |
| CPU of the whole run, s | 1,060, 994, 981 | 1,021, 1,016, 1,012 |

The four fixes since `0c8cf6a` have not been timed. Nor has the opening of a large state, which now reads up to two frames directly.

### Large networks, while things go wrong

These are the scenarios in `scenarios/one-core/`, and `scenarios/rough.toml`. Unless a row says otherwise, each is one
run on 60 one-core machines. Most transfers are between accounts that no recent block has touched. The sizes and times
of the faults are drawn from a seed. The lab has no added delay, so finality leaves out a client's distance from its
node.

| Scenario | Commit | Result |
|---|---|---|
| Twice the load for a minute | `cbc83d3` | 0.999 blocks a second, and finality of 1.8 s at p99 afterwards |
| 9 join blank, among peers that lie about state or are slow | `c2969bb` | All on duty within 2.1 s, and complete within 32.4 s. Their estimates of the time left were off by up to 36% |
| 8 come back after 120 s, and are later wiped | `d9ba2e9` | The slowest was on duty in 2.8 s. Seven were complete sooner than when blank, and **one was not: 33.5 s against 33.4 s** |
| One of 16 comes back after 10 minutes, and is later wiped | `2335ff0` | It was on duty in 2.5 s. **It was complete after 56.1 s, against 27.4 s when blank** |
| Earlier: 17 come back after 70 s, and are later wiped | `42e196f` | The slowest was on duty in 2.5 s. **One took 5% longer to be complete** than when it was blank |
| 10 really lose power at peak traffic, with their unsynced writes | `c2969bb` | The longest gap between blocks was 1.1 s, and the slowest transfer took 6.0 s. All ten were on duty within 2.3 s, and complete within 21.3 s. Over 99.9% of the other nodes' answers were good |
| Earlier: 10 of 40 are killed at peak traffic, with no loss of unsynced writes | `132559b` | The longest gap between blocks was 2.0 s, and the slowest transfer took 3.2 s. All were on duty within 3.3 s |
| `rough`: overlapping outages of large groups, five new seeds | `e1c66a1` | **All five failed.** Once the chain had a quorum, the slowest node was on duty after **24.6, 32.5, 49.2, 92.3 and 140.8 s**, against an aim of 10 s. The last of those runs had lost two machines from the start. The medians were 2.2 to 5.9 s. [One core cannot both fill and follow a backlog](../consensus/flow-control.md#long-backlogs-still-keep-joiners-off-duty) |
| Earlier: `rough` with crashes, wipes and pauses only | `00ce4f1` | The slowest node was on duty after 9.8 s, and the median was 1.7 s. **One slow machine was not complete at the end, and the checker failed the run for that** |
| Earlier: `rough` with three seeds, before flow control. The second is the seed of the row above | `c076f30`, `0fbd62f`, `c2969bb` | **The slowest node was on duty after 62, 34 and 15.6 s.** The medians were 3.3, 1.9 and 1.7 s |
| 2,000 cold queries a second to one joiner, over HTTP/1.1 | `c2969bb` | **It was never on duty. 51% of its votes were on time, and 42% of its answers were good.** [The cause is the number of packets](../network/query-floods.md). |
| The same over HTTP/2, among 16 (`queries-http2.toml`) | `2335ff0` | It was on duty in 2.3 s, and cast 117 of 117 votes on time. Over 99.9% of its answers were good |
| Earlier: the same among 16 | `132559b` | **Its first vote took 12.5 s, and 71% of its answers were good** |

The independent checker found every promise kept in the blank join and in the return at `d9ba2e9`. We deleted the
records of the other three runs at `c2969bb` by mistake, so only the lab judged those. In `rough`, the checker judges
`duty` only at times when all faults have ended. Its partitions were real, but its power cuts were plain kills. We
stopped the five runs at `e1c66a1` after about 450 s, because a bug in the lab kept their last step from ending. The
checker failed all five on `duty`. It could not judge whether every node completed and every transfer became final, and
found no other promise broken. The checker did not judge the return after ten minutes.

### 300 validators on one core each

**This run failed.** We ran `scenarios/one-core/each-300.toml` once at `d9ba2e9`, on 300 separate machines, with the
traffic and the lying peers of the runs above. It takes the cases in turn, so each phase inherits the backlog of the one
before. Four machines were lost during the run, so the quorum had little or no slack while 97 were away. Each machine
sent every other a UDP packet every 6 s, to keep the test network's paths open. We stopped the run at its time limit.

| Phase | Aim | Result |
|---|---|---|
| All up, 116 s | 0.99 blocks a second, finality of 3 s at p99, and no late vote | 1.000 blocks a second. Finality was 1.45 s at p50 and **3.58 s at p99**. **0.1% of the full validators' votes were late** |
| Twice the load for a minute | 0.95 blocks a second, and finality back under 3 s within 45 s | 0.973 blocks a second, but **only 2,792 of 6,000 transfers a second became final. The chain never recovered.** At the normal load it then carried 1,564 a second, and transfers waited for minutes |
| 97 really lose power | No gap over 4 s, no transfer over 15 s, and 99.9% of the others' answers good | The longest gap was 2.98 s. **Many transfers never became final, and 99.8% of answers were good** |
| Those 97 come back, and are later wiped and started again | The slowest on duty within 5 s | Over both starts, the first vote took 4.9 s at the median and 13.8 s at worst. **185 of the 194 starts reached duty, after 5.4 s at the median and 96 s at worst.** One validator did not come back from the power cut: in 70 s its store did not open, and **we did not find the cause** |

We found two causes of the collapse, and fixed both. [The limit on a block's size could spiral
downwards](../consensus/flow-control.md#the-first-floor-collapsed-at-300-validators), and [every node sent each leader its
whole backlog](../mempool/announcing-backlogs.md). **A repeat of the doubled load still failed**
(`scenarios/one-core/headroom.toml` at `56d1162`, 298 machines, one run). In that minute the chain made 0.82 blocks and
3,460 transfers a second. In the 30 s that were measured afterwards, it made 0.81 blocks and 2,432 transfers a second,
which is less than the normal load. 35,886 valid transfers were not final when the run ended. About one leader in four
still made a block of under 1,000 transfers. Those were the slowest machines, and in a local imitation [such a leader has not
read its block's accounts in time](../mempool/slow-leaders.md). **That is not fixed.** Leaders were also still sent far
too many copies of each transfer, which `b711685` reduces in a simulation. With 60 validators, the same scenario had
passed at `cbc83d3`.

### A fetch storm

Here a joiner votes for five minutes with the fill off, so it must fetch the state of every block. The network has seven
validators with four cores each, 20 million accounts on a real disk, and 10,000 transfers a second. It ran with emulated
links on one otherwise idle machine.

**The window is 60 blocks and not 120**, so that the join comes after 66 s. The runs were made in this order, each with
a new seed, and each was judged by its own commit's lab. We discarded none.

    kestrel-lab run scenarios/join-storm.toml --out out --scratch scratch --retain-blocks 60

| Figure | Aim | `db2b322` | `303f19e` | `303f19e` |
|---|--:|--:|--:|--:|
| Seed | | `06403e4f63cd6c98` | `8f2ac8d2ebe43b73` | `d01c0a545f28a62e` |
| The joiner's votes on time | 99% | **97.9% of 241: missed** | 298 of 298 | 298 of 298 |
| Its vote, p50; p99, ms | | 559; 1,013 | 279; 404 | 269; 387 |
| The full nodes' vote, p50; p99, ms | | 281; 502 | 214; 337 | 215; 342 |
| Its p99 over theirs, ms | 200 | **511: missed** | 67 | 45 |
| First vote; first answer, s | | 2.84; 0.43 | 1.99; 0.37 | 1.97; 0.37 |
| Duty, s; MB received before it | | 59.4; 687 | 1.99; 34 | 1.97; 31 |
| Probes good | | 100.0% | 100.00% | 100.00% |
| Cold query, p50; p99, ms | | 59; 474 | 55; 131 | 54; 129 |
| Blocks a second, from duty on | | 1.000 | 1.000 | 1.000 |
| Finality from duty on, p50; p99, ms | | 1,472; 2,458 | 1,095; 1,679 | 1,089; 1,677 |
| The most CPU a block on a node, from duty on, ms | | 953 | **1,156** | **1,110** |
| The most heap on a node, MB | | 2,556 | 2,354 | 2,359 |
| The most state on a node's disk, MB | | 1,613 | **2,426** | **2,426** |
| CPU of the whole run, the lab's included, s | | 2,541 | **2,983** | **2,881** |
| The scenario | | failed | passed | passed |

The bold figures of `303f19e` got worse. The whole run takes 13 to 17% more CPU, and the largest state on disk is half
again as large. We did not look into either, nor into which node has that state.

## The store

### A joiner's store at the real size

    kestrel-lab bench state --real-size --only joiner --json

The joiner has four cores. It stores 300 blocks, one a second, beside a fill that is offered at 150 MB a second. So the
figure for importing shows that the store kept up, and is not its limit. Each column is one run.

| Figure | Aim | `9c4a3c1`, idle machine | `0e88363`, busy machine |
|---|--:|--:|--:|
| Storing a block, p50; p99, ms | p99 300 | 135; 192 | 147; 233 |
| Importing, MB a second | 125 | 150 | 150 |
| Peak heap, GB | 7 | 5.9 | 6.2 |
| Reopening, s | | 5.1 | 5.5 |

At `9c4a3c1` the joiner ended with 85% of the state, and had merged nothing. So this run shows neither completion nor
merging at this size. Its first 20 blocks took 858 ms of CPU each, where an earlier form of the benchmark gave 548 ms.
We cannot say whether the code or the benchmark is the cause. We have not measured a full node at the real size again
since [the first writer](#with-the-first-writer).

### The store at 20 million accounts

The store had one core. The two commits took turns, with three runs each, on an idle machine: 32 AMD EPYC cores without
AVX-512, 125 GB of memory, and ext4 on a virtual disk.

    taskset -c 30 kestrel-lab bench state --json                                               # db2b322
    taskset -c 30 kestrel-lab bench state --json --only full                                   # 5dce8b1
    taskset -c 30 kestrel-lab bench state --json --only joiner --fill-mb-per-s 0 --blocks 20   # 5dce8b1

| Figure | Aim | `db2b322` | `5dce8b1` |
|---|--:|--:|--:|
| CPU a block, ms | 80 | **80.01, 85.1, 85.4: missed** | **86.1, 88.1, 85.6: missed** |
| From keys to root, p50, ms | | 54.1, 56.3, 55.4 | 57.8, 58.1, 58.1 |
| From keys to root, p99, ms | | 67, 78, 75 | 112, 108, 100 |
| A commit, p99, ms | | 84, 102, 96 | 136, 133, 125 |
| The same with its syncs and merges, p99, ms | | 114, 138, 131 | 137, 134, 125 |
| Written a block, MB | | 4.05 in all | 4.18 in all |
| Peak disk, GB | 1.6 | 1.33 in all | 1.34 in all |
| Peak heap, GB | 0.6 | 0.50, 0.51, 0.50 | **0.66, 0.64, 0.63: missed** |
| Reopening, ms | 1,000 | 624, 754, 647 | 699, 949, 882 |
| Serving a fill, cold, MB a second | | 200, 172, 194 | 216, 175, 200 |
| A blank joiner's CPU a block, its first 20 blocks, ms | 80 | **124, 147, 133: missed** | 66.5, 70.8, 71.9 |
| The same over its next 20 blocks, with the verifying of witnesses, ms | | | 93, 130, 99 |

- The joiner's CPU time for a block has nearly halved, and meets its aim.
- **The full node is worse than before.** At the median, its heap is 28% larger, and over the aim. Reopening takes 36%
  longer, though the ranges overlap. Its CPU time for a block is 1% higher at the median, and is higher in each pair of
  runs. It writes 3% more. Disk space and serving are as before.
- The benchmark changed too. At `5dce8b1`, merges run beside the blocks and share their one core. At `db2b322` they ran
  between blocks. That may explain the p99 from keys to root, and some of the heap, but we did not separate the two. The
  newer joiner is also a process of its own, which fetches from computed accounts.
- `--blocks 20` shortens only the part of the benchmark that follows the 20 blocks of `joiner_commit_cpu_ms`.

### With the first writer

These figures are from before blocks and the fill were written in parallel. The store has 1.5 billion real accounts on a
disk, 120 versions and four cores, and every read bypasses the page cache. A block changes 30,000 keys, most of them
among 5% of the accounts. **Values are short**: 6 bytes, which is what the ledger needs for a balance near a billion.
With 16 bytes, the state would not have fitted the disk that we had.

    kestrel-lab bench state --real-size --json

| Figure | Aim | `97a029a` | `a0ab256`, on a busy machine | `487d791`, scaled up from a sixteenth |
|---|--:|--:|--:|--:|
| Reads a key | 1.1 | 1.01 | 1.00 | about 3 |
| From keys to root, p50, ms | | 318 | 325 | over 1,000 |
| From keys to root, p99, ms | 500 | **531, missed** | 634 | |
| The same reads alone, p50; p99, ms | | 254; 321 | 231; 300 | |
| Keys to root over the reads alone, means | 1.4 | 1.30 | 1.58 | |
| CPU a block, ms | 800 | 745 | 1,016 | 1,600 to 2,200 |
| Written a block, MB | 25 | 19.6 | 20.0 | 100 |
| Disk over the head, which is 54.2 GB | 1.3 | 1.15 | 1.17 | 3.1 |
| Peak heap, GB | 7 | 6.36 | 6.36 | |
| Reopening with a cold cache, s | 10 | 6.4, and **10.5 in a new process** | 14.2 | |
| Serving a fill, cold, MB a second | 300 | 351 | 317 | |
| Importing one beside blocks, MB a second | 100 | 192 | 174 | |
| A blank joiner's CPU a block, ms | | 548 | 699 | |

- Each column is one run, of 300 blocks for `97a029a` and 60 for `a0ab256`. `a0ab256` loaded the state in 110 s, and
  merged all of it once, which is the point at which the log is longest (5.6 GB). `97a029a` went on with that store
  (`--keep DIR --turns 0.2`), while the machine's load average fell from 24 to 2 on 32 cores. Its log was steady at
  4.6 GB.
- At these commits the benchmark merged between blocks, whereas a node merges beside them. So merging counts in the CPU
  time of a block, but not in the time to the root.
- We ran two whole passes of merging on a sixteenth of the state (`--slice 16`, `08f2fb3`, in memory). A block wrote
  19.6 MB, and the disk held 1.15 times the newest version.
- The disk is virtual, and gives about 120,000 reads a second. "Cold" means not in the virtual machine's cache, though
  its host may have cached the data. The disk's interrupts ran on a fifth core.
- The benchmark reopens the store in the process that has just closed it. A new process must also touch 4 GB of fresh
  memory, which is slow on that virtual machine.
- Serving and importing each use two threads, on the first 32nd of the state, with no network between them.

At 20 million accounts on one core, timed alternately on an idle machine without AVX-512, three runs each:

    taskset -c 30 kestrel-lab bench state --json

| Figure | Aim | `487d791` | `9e8dad0` |
|---|--:|--:|--:|
| CPU a block, ms | 80 | 120, 95, 93 | 79.6, **86.2**, 79.1: one run missed |
| Written a block, MB | | 10.2 | 4.0 |
| Peak disk, GB | 1.6 | 3.91 | 1.33 |
| Peak heap, GB | 0.6 | 0.37 | 0.51 to 0.52 |
| Reopening, ms | 1,000 | 5 to 9 | 652, 643, 636 |
| A blank joiner's CPU a block, ms | | 38, 40, 37 | **125, 122, 152** |
| Serving a fill, cold, million accounts a second | | 2.6 to 3.0 | 5.1 to 5.9 |
| Importing, million accounts a CPU second (the newer beside blocks) | | 2.9 to 3.1 | 2.0 to 2.3 |

Two earlier builds of the new store missed the 80 ms in all six runs, at 83 to 90.

The join is no slower. `scenarios/join.toml` ran alternately on that machine, with emulated links, a core for each node
and the stores in memory:

| Commit | Time to duty, s | Votes on time | The joiner's vote p99, ms | Complete, s | Largest heap, MB |
|---|---|---|---|---|---|
| `487d791` | 1.96, 1.99, 1.98 | 120 of 120 | 387, 391, 375 | 42.9, 42.4, 42.4 | 600 to 608 |
| `5827816` | 1.98, 1.96, 1.87 | 119 of 119 | 366, 374, 392 | 42.2, 42.4, 41.9 | 789 to 835 |

The joiner's first answer came after 0.37 s in all three runs, against 0.24 to 0.36 s before. `scenarios/steady.toml`
passes at `58f2586`: the state on disk grew by a fraction of -0.002, against a limit of 0.05. At `487d791` it fails,
with 0.185. In that one run, a node's heap was 845 to 939 MB, and had not clearly levelled off after seven minutes.

## Against others

`nomt` and QMDB are two other Merkle stores. We ran `benches/peers` at `143ea53`, on virtual machines with four cores. A
range is the spread over three or four machines. **QMDB commits fastest**, in a variant that cannot prove that a value
is current. [The journal](../state/peers.md) has the commands, the tuning, and what is not comparable.

| Figure | Kestrel | `nomt` | QMDB |
|---|---|---|---|
| 160 million accounts in 6 GiB of memory: 6,000 keys to their root, p50 | 71 to 112 ms | 98 to 120 ms | **20 to 22 ms** |
| CPU a block | 111 to 175 ms | 652 to 756 ms | **33 to 35 ms** |
| Written a block | 4.1 MB | 80.2 MB | **1.2 MB** |
| Disk; peak memory, with the caches that we gave the rivals | **7.1 GB; 1.4 GB** | 10.5 GB; 5.5 GB | 18.7 GB; 5.0 GB |
| Reopening | **1.5 to 2.0 s** | 2.0 to 2.6 s | 343 s or more |
| A block's witness | 2.97 MB | 3.32 MB, or 2.96 if packed by hand | none |
| A full copy of 20 million moving accounts over loopback | **7.6 to 12.8 s** | | 23.0 to 29.9 s |
| The same at 200 Mbit/s and 50 ms | **33.8 to 34.6 s** | | 49.8 to 55.8 s |
| The server's CPU for that | 8.8 to 10.4 s | | **5.7 to 8.2 s** |

## Changes of the validator set

A new node must check every change of the validator set since genesis. For 1,000 changes of a set of 300, that takes
**758 KB and 1.20 s** with one change in each epoch. With 25 changes in each epoch, it takes 279 KB and 0.12 s. These
are the least of seven runs on one core of a busy machine (`cargo run --release -p kestrel-ledger --example costs`).

We ran `scenarios/growth.toml` once on one machine, with a million accounts and 1,000 transfers a second. All six new
validators voted on the first block of their first epoch, 36 to 38 s after `validator add`. The longest gap between
blocks was 1.34 s. In `scenarios/join-boundary.toml`, a validator that joins at the end of an epoch was on duty in 2.02,
2.03 and 2.20 s.

## The size of the code

We meant to end this release with no more code than `487d791` had, and **missed that**. Without tests and without the
lab, the crates had 35,998 lines at `487d791`, and 51,896 at `c2969bb`. They had 54,189 at `8016519`, after a redesign
that was meant to shrink them. `cargo xtask lines 487d791 HEAD` counts them for each crate.

## History

**Everything below was measured with the first store, and without hints.** [Still older runs](benchmarks-earlier.md)
have a page of their own.

### The join

    kestrel-lab run scenarios/join.toml --out out --attach net --at join=$T

We made five runs at `aee5635`, at the same time on five sets of machines. Here the joiner's peers were at two sites, 50
and 150 ms from it. "MB before" is what the joiner received before it was on duty.

| **Time to duty, s** | MB before | Votes on time | Vote p99, ms: joiner; full nodes | Cold query p99, ms | Complete, s |
|---|---|---|---|---|---|
| 1.66, 1.77, **1.90**, 1.94, **2.39** | 7 to 9 | 259 of 259 | 643 to 918; 369 to 402 | 240 to 268 | 49 to 58 |

The aim for duty is 3 s. A joiner's slowest vote should also come within 200 ms of the full nodes' p99, and it **missed
that in all five runs**. The fill took up to 10 s longer than in the earlier runs below. Those had other machines and
three sites, so we cannot say whether the code is the cause.

In the next table, "none" means that the run failed one of [the conditions](../../docs/lab.md#what-is-measured) for a time to duty
to count. The figure after it is the time that was measured.

| Commit | Time to duty, s | MB before | Votes on time | Vote p99, ms: joiner; full nodes | Cold query p99, ms | Complete, s |
|---|---|---|---|---|---|---|
| `6d19951`, with only 19 s of load before the join | **2.50** | | 45 of 45 | 636; 457 | 238 | 48 |
| `v0.1.0`, next on the same machines | **none**: 32.8 | 550 | 30 of 30 | 775; 417 | 243 | 52 |
| `6d19951` | 1.81 | 8 | 45 of 45 | 852; 306 | 260 | 48 |
| `v0.1.0` | **none**: 1.85, on a chain at 0.97 blocks a second | 9 | 53 of 53 | 981; 538 | 222 | 56 |
| `30583e4`, on three sets of machines | 1.89, 2.43, 1.71 | 7 to 9 | 135 of 135 | 665, 588, 621; 287, 248, 258 | 245, 293, 281 | 47 to 48 |

The five runs of `6d19951` and `30583e4` have a median of 1.89 s, and a worst of 2.50 s. Those two commits differ only
for sets of over 20 validators. Four of the runs missed the aim for the slowest vote. On the same machines, a full node
used 170 to 270 ms of CPU a block (220 ms at the median), and with `v0.1.0` it used 300 to 470 ms. A fill is 737 MB,
which is 37 bytes an account.

#### Against v0.1.0 on one idle machine

We ran `join.toml` unchanged, with a pinned core for each node, emulated links and **the stores in memory**. The two
commits took turns, with three runs each, and the newer lab judged both. `kestrel-lab bench state --json` ran beside
them, on one core and the real disk.

| Figure | `v0.1.0` | `e712067` | Aim |
|---|---|---|---|
| Time to duty, s | 1.91, 1.76, 1.94 | 1.73, 1.85, 2.08 | 3 |
| A joiner's vote, median, ms | 464, 415, 429 | 281, 296, 293 | |
| The same at p99, which of 40 votes is the slowest | 768, 541, 614 | 395, 531, 466 | the next row + 200 |
| Full nodes' vote, p99, ms | 423, 370, 368 | 343, 344, 342 | |
| Cold query p99, ms | 119, 120, 116 | **131, 143, 154** | |
| Complete, s | 39.1, 38.0, 39.2 | **42.4, 43.4, 42.6** | 75 |
| A full node's CPU a block, median, ms | 425, 410, 376 | 307, 275, 311 | 250: **missed** |
| `commit_cpu_ms` | 210, 194, 180 | 92, 94, 98 | 120 |
| Its latency at p99, ms | 210, 199, 184 | 104, 105, 114 | 250 |

The time to duty did not change. It consists of one block, and the round trips in which a starting validator [learns
what it may sign](../consensus/double-signing.md). The cold queries and the time to complete got worse. The fill now
waited for three prompt votes, which would explain the second. We did not look into the first. In [another alternating
series](../state/store-cpu.md), on a processor without AVX-512, `commit_cpu_ms` was 113, 101 and 122.

#### Other joins

| Scenario | Commit | Result | Aim |
|---|---|---|---|
| `join-no-fill`, five minutes, one near peer killed and one frozen | `f80d8ca` | Duty 2.07 s. 300 of 300 votes on time; p99 517 ms, and full nodes' 303 | 99% |
| Five others killed, so that every certificate needs a joiner with the fill off | `601724a`; `3a4bf54` | 1.01; 1.03 blocks a second | 0.95 |
| `join-queries`: 2,000 cold queries a second for 150 s, one core | `7ceedeb` | 148 of 148 votes. **No answer for 13 s**, then p99 488 ms | no miss, 150 ms |
| The same, with that storm of connections mended | `4d7f594` | 147 of 147 votes. Median 133 ms, but **1.5% refused or lost** | p99 **missed** |
| The same, on other machines | `30583e4` | 148 of 148 votes. Median 93 ms, but **1.0% not good**. In most 10 s, p99 was 175 to 350 ms | p99 **missed** |
| `join`, with all but 1.4 GB of each machine's memory locked away | `30583e4` | Duty 1.86 s. 46 of 46 votes. Complete in 48 s. Full nodes' votes 248 ms at the median, where the run before on those machines had 153 | |

That limit on memory left a full node 0.5 GB of cache, for 2 GB of state on disk. The one node that we looked at read
4.8 GB from its disk, which the host may have cached. Under the flood of queries, the tunnel takes a third of the one
core. On a whole core without a tunnel, [p99 was 139 ms](../joining/one-core.md). With the first store, `join-storm` was
last run in full at `f6b63a5`, where it missed with 98% of votes on time.

### Herds

A *herd* is many validators that join at once. All of these runs are at `aee5635`, with 300 validators on separate
machines. The joiners are at the same three sites as the others, and are limited to 200 Mbit/s. The tunnel closes a link
that is idle for 30 s, and is slow to open one. So the validators' machines sent each other a datagram every 20 s. [Four
earlier runs](benchmarks-earlier.md#herds-of-300), of which two missed their aim, came before we found [a fault in
dialing](../network/dialing.md#when-both-sides-start-together).

    kestrel-lab run scenarios/herd-300.toml --out out --attach net --at join=$T

Run 1 continued after the join with all validators up, and then with `herd-300-halted`. Run 2 is `herd-300-power-loss`,
in which ten servers lost power within 7 s of each other, 30 s into the join.
Runs 2 and 3 had a window of 40 blocks, and hundreds of other machines were being started meanwhile.

| Figure | Run 1 | Run 2: ten lose power | Run 3 | Aim |
|---|---|---|---|---|
| **99 blank: duty, median; slowest** | 3.4; **4.8 s** | 3.1; **4.4 s** | 3.5; **4.0 s** | 10 s |
| Most received before duty | 23 MB | 17 MB | 22 MB | 100 MB |
| Their votes late, from duty on | 0 of 20,420 | 3 of 14,384 | 0 of 14,789 | 1% |
| The last complete | 138 s | 149 s | 151 s | 300 s |
| Blocks a second, before; during | 1.005; 1.000 | 1.004; 0.986 | 0.973; 1.012 | within 5% |
| Finality p99, before; during | 2.91; 2.66 s | (11.4); 3.26 s | (15.0); 3.38 s | within 5% |
| The longest gap between blocks, during | 2.1 s | 1.8 s | 1.9 s | |
| Busiest server over the mean | 1.21 | | 1.30 | 2 |
| **All 300 up**, 72 s: blocks a second; finality p99 | 1.000; 2.61 s | | | 0.98; 3 s |
| **100 wiped**: a block is final after | **3.3 s** | | | 10 s |
| Then: duty, median; slowest. The last complete | 3.6; **8.05 s**. 144 s | | | |

**A chain of 300 started slowly.** Under full load from its first block it built up a backlog, with finality of up to
17.5 s at p99. Clearing that took one to one and a half minutes. The lab's period "before" includes this start, which
makes the join look better by comparison. So we worked out run 1's finality from the record, for the 121 s before the
join, where the lab reports 4.7 s. The figures in brackets are meaningless for the same reason.

Run 1's finality with all validators up likewise leaves out the last 7 s, whose transfers ran into the halt. The halt
left a backlog too. Finality was 21 s at p99 over the two minutes after it, and 2.7 s at their end.

![Time to duty against the size of the herd](../../docs/plots/herd.svg)

The herds of 25 and 50 in that plot do not meet the conditions for a time to duty. We stopped their nodes 100 and 125 s
after the join, before their fills had ended. In the herd of 25 the busiest server also sent 2.4 times the mean, and in
that of 50 it sent 1.7 times.

![Each machine's CPU and traffic while 99 validators join](../../docs/plots/herd-300.svg)

That plot is of an earlier run, at `f80d8ca`. [The journal](../joining/herds.md) has a herd whose joiners do not spread
their requests, and whose servers have no budget. There the busiest server sent 3.6 times the mean, and not 1.2 times.

We also made one run of each of two scenarios on one machine, with emulated links and a million accounts. In `herd.toml`
(10 blank of 31), the slowest joiner was on duty in 2.0 s, and finality was 4% worse during the join. In
`herd-halted.toml` (10 wiped of 30), a block was final after 1.6 s. Both met their limits.

#### 1,000 machines

One run at `aee5635`: 300 validators, 699 blank followers that start together, and the lab. The followers and 87 of the
validators were capped at 200 Mbit/s. No machine was left out, and the followers' links were not kept open beforehand.

    kestrel-lab run scenarios/followers-1000.toml --out out --attach net --set network.followers=699 --at join=$T

| Figure | Measured | Aim |
|---|---|---|
| **Duty** | 692 within 1 s, one in 6 s, and **six in 14.0 to 14.3 s** | 30 s |
| Most received before duty | 47 MB | 100 MB |
| **Complete** | 174 to **199 s** | 600 s |
| Blocks a second, before; during | 1.004; 1.001 | within 5% |
| Finality p99, before; during | 2.58 s (the last 92 s, after the slow start); 2.60 s | within 5% |
| A validator's upload, over that before | **1.41** for the mean, and 1.23 for the busiest. One that had sent little: 3.5 | 2 |
| A validator's machine busy, median | 40% before, 45% during | |

The lab asks a follower two questions a second, so one refusal is enough to start its 30 s again. That happened to the
six slow ones, whose state fell behind for a moment after 13 s. After about 50 s the followers together held a whole
copy of the state, and from then on each filled at its own limit of 6 MB a second.

![Each machine's CPU and traffic while 699 followers join](../../docs/plots/followers-1000.svg)

The plot lacks 80 validators, whose samples we did not collect. The same code was first tried with 6 followers of 22
validators (duty 0.55 s, complete 127 s).

#### What the checker says

The independent checker found no wrong answer, root or certificate, and no double vote, in runs 1 to 3. Their records
leave out the signatures of single votes.

**But it fails each of them on the promise `duty`**, 4, 2 and 2 times. It requires 30 on-time votes in a row from every
node after any start. Each time, a *full* validator had one vote that took 1.00 to 1.16 s. Four of those eight votes
fell in the chain's slow start. We could not cut nodes off in these runs, so most audits of completeness were of
connected nodes.

The record of the 1,000 machines has nothing wrong in its 389 roots and 318,843 answers either, and **fails `duty` 261
times**. Six failures are the followers above, since the checker allows 10 s. Three are late votes in the slow start.
The other 252 come from how we watched. The lab asked each validator only once in 20 s, and the checker counts the time
until its first good answer. Once the first block was final, no query to a validator was refused or slow.

### Larger states

On one busy machine, with emulated links. [journal/joining/kestrel-scale.md](../joining/kestrel-scale.md) says what was
simulated, and has every run.

| State | Commit | Duty | Votes on time | Blocks, transfers a second | Complete |
|---|---|---|---|---|---|
| 100 million accounts on disk | before `601724a` | 1.56 s | 66 of 66 | 1.01, 3,000 | 67 s |
| 1.5 billion, computed by the servers, two runs | `2a22532` | 2.83, 3.56 s | **96.1% of 231, 94.8% of 229** | **0.91**, 14,400 | 67 to 77 min, estimated |

The runs at 1.5 billion missed the aim of 99% of 300 votes on time at 15,000 transfers a second. [The present
code](#at-the-real-size) meets it.
