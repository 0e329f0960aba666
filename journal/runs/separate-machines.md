# Two questions for separate machines

- **Decision.** We borrow many machines only for two questions that one machine cannot answer.
- **Main figure.** In the best run, 97 of 99 joiners among 300 were on duty within 3.7 s, and payments took 2.7 s at p99. On slower machines, the same scenario never cleared its backlog. All eight runs missed a limit.
- **Status.** Current.

## The questions

One machine of 32 cores holds four validators of the real size, with the joiner's files in memory. The model of a large set
leaves out disks, and nearly all of the joiners' traffic. That leaves open:

1. **Does a joiner that fills a real disk vote on time on large blocks, and do its servers?** The smallest set with collectors,
   relays and an exact quorum has 22 validators, of which 7 are blank. They need 88 cores and 350 GB of memory. The scenarios are `herd-22-*`.
2. **Do 99 real joiners slow 201 servers?** That takes all 300, in `herd-300-real-size` and `herd-300-outages`.

We had meant to ask them only once every run on one machine passed. They did not: `real` missed its 1.0 and 1.6 s for payments, and
[the model](model-of-300-after-streaming.md) missed the rows for a burst. But both met the limits of the steady scenarios here, so we went on.
We did not run `herd-22-peak`, since one machine had already shown that the peak fails.

## The machines

Each validator had a virtual machine of 4 cores of an AMD EPYC, with 16 GiB, 24 GB of free disk, 1 Gbit/s and the settings of `deploy/90-kestrel.conf`.
Their packets went through a tunnel on those same cores. The full nodes were at three sites, and the joiners and the lab at a fourth, with the round trips of `join.toml`.
So every time includes the lab's distance from a node. Full nodes computed their untouched accounts, and joiners stored theirs on the disk.
All runs share one first state, and each has a new seed for its load. Among 300, each machine sent every other a datagram every 6 s to keep the tunnels open.

**The hosts were shared.** The slowest machines lost half of their CPU time to other tenants, and every first write to a page of memory was dear.
The checker judged every record. It found no wrong answer, wrong vote, fork or lost block. It computes no roots for such a state.

## 22 validators

| | `herd-22-power-cuts` | `herd-22-real-size` |
|---|---|---|
| Commit; seed | `6fd42fcf`; `568d8629` | `b1fae69c` with the first fix below; `1fbcafd3` |
| Links | MTU 60,000, so TCP | MTU 1,500 and 0.1% lost, so QUIC |
| Seven join behind a burst: duty, aim 5 s | **5.3 to 11.2 s** | 2.0 to **8.8 s**, and three within 5 s |
| Their fill, aim 38 MB a second | **35** to 87 | **33** to 52. The tunnel took a fifth of a joiner's cores |
| Once the burst was gone: late votes of joiners; of their servers | 0 of 126; 0 of 252 | 0 of 175; 0 of 350 |
| The backlog drained at | 31,500 a second | 25,400 |
| Seven are lost: the largest gap, aim 5 s | 2.0 s | **9.3 s** |
| Payments at p99 afterwards, aim 3 s | 2.4 s | **8.6 s** |
| The checker | **`duty`**, twice | **`duty`**, four times |

**Both failed.** So the answer to the first question is yes for blocks of 15,000 transfers, and no for a joiner's first seconds on blocks of 32,000.
It then waits for the parent's execution, with half of its CPU time in the kernel, mostly for fresh pages.

The power cuts were real: unsynced writes were dropped. The four servers were on duty again after 1.8 to 4.0 s, and complete within 34 s. The three joiners kept
what they had fetched, and voted within 5.0 s. Half a minute later their disks of 8 GB were full and they stopped, which is the checker's finding.

## 300 validators, the first time

The build was that of `5251338c` with the second fix below.

`herd-300-real-size` (seed `7d8ab996`) **failed on three limits**, and met those on blocks, payments and the fill.

| | Aim | At `56d1162`, before the redesign | Now |
|---|---|---|---|
| Duty: the median; the slowest | 5 s | 27 s; never | 2.1 s; **12.4 s** |
| Joiners on duty within 5 s | 99 | 41 | **97**, all within 3.7 s |
| Blocks a second, before; while joining | 0.98 | 0.86; 0.94 | 1.003; 1.001 |
| Payments at p50 and p99, before | p99 3 s | 8.3 and 14.1 s | 1.48 and 2.46 s |
| The same while joining | p99 3 s | 3.6 and 12.1 s | 1.30 and 2.73 s |
| The servers' votes at p50 and p99: before; while joining | | | 115 and 297 ms; 124 and 599 ms |
| The fill: the slowest; the median | 38 MB a second | 2.6; 52 | 38.4; 88 |
| The worst joiner's votes on time; good probes | 99% | 6.5% | **97.8%; 98.3%** |

- One joiner took 6.5 s on a machine that lost 45% of its time to its host. The other's count began again at one vote of 1,006 ms, for the first block of an epoch.
  The median vote for that block took 409 ms, against about 140 for others. Its leader cannot begin before the epoch does, so little is streamed ahead. We have not changed that.
- The votes and probes were missed in the last five seconds, when the fastest joiners had filled their disks and stopped.
- Of the servers' 36,376 votes, 124 were late. Nearly all came from five machines, and the worst three lost 44 to 50% of their time to their hosts.
- The checker failed `duty` 203 times, nearly all for the start: the first block needed all 201 validators, and the slowest took 15 s to read its state.

`herd-300-outages` (seed `beaedf5b`) **failed, and was spoilt by our mistake.** On 32 machines the disk was still full, so those joiners never started.
The crash of 99 then left no quorum, and the chain halted for 46 s, as it must. What it still shows:

- Of the 67 that joined behind a backlog of 184,000, 32 were on duty within 5 s, and the slowest after 19.4 s.
- Before they did, exactly a quorum made 0.60 blocks a second. The median vote took 127 ms, and the slowest machine's often 1 to 2 s.
- With 68 wiped validators and 32 absent, a block was final 3.5 s after the wiped ones started.
- We took the machines away while 448 transfers still waited, so the checker also failed `recovers`.
- The scenario left the returning validators 25 s before the next halt, which is too short to show duty. It now leaves 40.

## 300 validators, the second time

The build was `159e75fc`. **These were other machines: none had AVX-512,** with which the nodes hash and check signatures. Before the runs we replaced
two that lost half their time to their hosts. We replaced a third as the first run ended, so that validator began the second 27 s late, and with no cap on its link.

| | `herd-300-real-size`, seed `32ece59b` | `herd-300-outages`, seed `952d63d7` |
|---|---|---|
| Exactly a quorum, before the join | 0.42 blocks and 5,400 transfers a second | 0.48 and 2,600 |
| The backlog at the join | 716,000 | 485,000 |
| With all 300 up | 1.03 blocks and 15,400 transfers a second | 1.00 and 12,900 |
| Joiners on duty within 5 s; at all; their median | 34; 94; 11.7 s | 26; 95; 13.1 s |
| Payments, median | 44 s | 63 s and more |
| 99 others crash: the largest gap, aim 5 s | | 20.3 s within the window, and 23 s between two proposals that became final |
| They return: on duty within 5 s; at all | | 55; 91 |
| 100 are wiped: the next final block, aim 10 s | | 5.8 s. 66 were on duty in the 50 s that were left |
| The checker | `duty` 281 times, `true-margin` 1,209, `settles` 33, `recovers` | `duty` 410 times, `true-margin` 802, `recovers` |

**Both failed nearly every limit.** No node logged an error or ended by itself. We interrupted the first run while it waited for its last transfers.

- **The backlog came from starved machines.** With exactly a quorum, every block waits for the slowest. One lost 72% of its time, and took about 50 s just to read its state.
  After the crash, five proposals in a row lacked one to three votes.
- **It then did not drain, although 99 votes were spare.** Blocks came on time, and mostly held 5,000 to 25,000 transfers. The lab sends a payment again through another node if it is not final
  in five blocks, so it submitted 43,700 a second, spread over the full nodes. In the first run of the outages, a backlog of 866,000 drained at 19,750 a second.
- **We cannot say how much of that difference is the machines'.** The builds differ too, in [overlapping calls](../mempool/overlapping-calls.md) and in the leader's credit, and neither change was
  measured alone in a large set. The model could do that. We took no profile here.
- [Forwarding](../mempool/halves.md) and [`settles`](model-of-300-with-halves.md#why-filling-validators-led-on-the-real-machines) were traced later. We did not trace `true-margin` then. The first report of the latter in each run is from one node at the start of the chain.

So the answer to the second question is that 99 joiners hardly slow 201 servers on a chain that is keeping up. Four such cores leave too little to spare for one that is not.

## What the runs led to

| Seen | Cause | Change | By itself |
|---|---|---|---|
| A gap of 2.4 s at the start of an epoch | Since its journal is in memory, a new engine entered its first view before it had read who is alive, and waited out an absent leader | The journal opens only once that is read | `pace_with_a_third_absent`, one run each: the worst of ten boundaries fell from 1.70 to 1.03 s |
| Dead leaders were still waited out 7 to 13 s after their crash | To have a resting newcomer skipped, a validator that had just led was named as alive in its place. Among 22 with an exact quorum, those are the dead, and their turns come again within seconds. This is read from the code and the views' times | A stand-in's turn must be over 16 views away. Without one, the newcomer passes by itself | A unit test only. The run of 22 was not repeated |
| A fill that outgrew its disk stopped the validator | Nothing held it back | A large fill waits once 2.5 GB are left. That gives an operator minutes and not days, since an incomplete node also stores each block's paths | Two tests. No disk came near that in the later runs |
| Joiners that led made blocks of 5,000 to 8,000 | A leader's window began at 8,192 | `a5eae763` | |

A leader that has just crashed still costs 1.5 s, until it has been silent for 4.5 s. So three in a row make a gap of over 5 s.

## 22 validators again

Once `real` and `lossy` [had passed on one machine](joins-at-full-length.md), we asked the first question again. It was meant to show whether [a joiner's jump](../joining/behind-a-burst.md),
[knowing a crashed leader](../consensus/absent-leaders.md) and, in the second run, [the busy leader](../consensus/busy-leader.md) close the misses above.
Both runs are `herd-22-real-size`, with an MTU of 1,500 and 0.1% lost, also of the lab's packets. **They differ in their machines as well as their builds.** The peak still fails on one machine, so we again left out `herd-22-peak`.

| | Aim | `5a61dcb4`, seed `a31f400b` | `11ea8831`, seed `37becacd` |
|---|--:|---|---|
| AVX-512 | | no | yes |
| Cores that a full node used before the burst | | 1.6 to 2.2 | 0.8 to 1.8 |
| Payments then, at p50; p99, s | | 2.0; 8.9, behind the start's backlog | 1.3; 3.4 |
| The burst drained at | | 15,700 a second, so never | 22,500, in 17 s |
| Duty: the median; the slowest, s | 5 | **12.3; 47.9** | **7.5; 8.0** |
| The slowest fill, MB a second | 38 | **8** | **29** |
| Payments at p99, from 25 s after the join | 3 s | **17.4** | **4.9** |
| Seven crash: the largest gap, s | 5 | 3.0 | 1.3 |
| Payments at p99, from 20 s after that | 3 s | **23.9** | **4.7** |
| Other misses | | 0.96 blocks a second, 77% of the load, 97% of votes on time | |
| The checker | | `duty`, 11 times | `duty`, once: a full node's vote of 1.01 s |

**Both failed,** and both had a joiner that received over 100 MB before duty. The checker found nothing else. The gap after a crash is closed: it had been 9.3 s.

- **In the first, leaders ran out of time while a third of all cores stood idle.** Blocks swung between 1,279 and 32,000 transfers, and ended on whole batches. A profile also showed signatures at 40 µs a transfer, which led to [a second library](../mempool/signatures.md#without-avx-512).
  The second set of machines happened to have AVX-512, so no run shows what either change does for the slower kind.
- **In the second, blocks behind the burst were mostly full, which is harder on a joiner.** Its first witnesses of 32,000 transfers took 0.8 to 1.3 s, and each vote then waited for its parent. From the seventh block on they kept up.
  Over a third of a joiner's cores went to the kernel, with the tunnel and fresh pages.
- **Steady payments were slower than in the earlier run,** which had 1.1 and 1.8 s. Blocks were even and on time. But the lab's own requests took 0.5 to 2.0 s at p99 to be answered, by node. We did not find out whether that is the lab's lossy TCP or the nodes, so a regression is not ruled out.
