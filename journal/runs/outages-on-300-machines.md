# The main job on 300 machines, with outages

- **Decision.** We report the target among 300 as **missed**, narrowly at 15,000 a second and widely at the peak. [What stands in the way](#what-stands-in-the-way) is a slow validator's replay, late slices of large blocks, and leaders that run out of time.
- **Main figure.** At `ff1869b5`, 79 of 99 joiners were on duty within 5 s and 98 within 30 s. The last took 37 s, on a machine that lost two thirds of its time. When 99 others crashed the gap was 5.9 s, of an allowed 5, and every backlog drained.
  Offered 50,000 a second, the chain carried 30,400, and 43 joiners never came on duty. At `fae65c84`, on slower machines, 46 never did at 15,000 a second, and the gap was 20 s.
- **Status.** Current.

## The question

Written before the runs. [The last run of 300](where-the-time-goes.md#the-table) had its last joiner on duty after 40 s, and its backlog never drained.
Since then full nodes share their reads, a joiner has a log and schedules its paths anew, leaders do less, and votes go to fewer. [Among 22](shared-reads-on-22-machines.md) that gave duty in under 4 s.
But 22 machines once hid the tail that 300 had, and the model of 300 has no disks, no fill and no real state.
**Among 300 rented machines, is every one of 99 joiners on duty within 30 s, and within 5 s where the machine carries the chain's limit? Is there no gap over 5 s when 99 others crash, does the backlog drain,
and do 100 wiped validators restart a halted chain?** That takes 300 machines of four cores, since with exactly a quorum the slowest of 201 sets the pace.

Between the runs of 300, a small set with an MTU of 1,500 is to answer three questions that need four cores, 16 GiB and a disk for each node. **Does QUIC's window cause [the stalls among 22](shared-reads-on-22-machines.md#at-15000-a-second)?
Is duty at 5 billion accounts as at 1.5 billion? And do votes, memory and the log of paths stay level while a third of a set is incomplete for long, and the others merge?** They take 22, 4 and 13 validators.

Written before the second run of 300: **with stale checks of signatures dropped, a fill that leaves room for paths, and the other fixes since, which of the first run's misses remain? And what do 300 machines of four cores carry
when 99 join at 50,000 a second?** The first run's causes needed a starved machine among 201 and 99 joiners at once, and seven machines did not reproduce them all.

## The runs

The set-up is [that of the earlier tables](where-the-time-goes.md#the-runs): four virtual cores, 16 GiB, 1 Gbit/s, an MTU of 60,000, round trips of 50 to 150 ms, and 1.5 billion accounts, which the full nodes compute.
All nodes ran one build with the features `adversary`, `baselines` and `filler`. We replaced no machine, and each column is one run. The peak is `herd-22-peak` with `--validators 300 --blank 99`, on the machines of the run before it.
**The two builds ran on different processors, so the table does not say what the fixes between them gained.** The first set cost 354 core-hours, and the second 406.

**The checker judged every record in this entry, and found no loss, wrong answer, wrong vote or fork. No node ended by itself.** It computes no roots for such a state. The peak's record [lacks its last 50 blocks](#the-lab), so its last minute is not verified.

| | Limit | [`e7d7796b`](where-the-time-goes.md#the-table), the shorter `main-job` | [`fae65c84`](outages-on-300-machines/fae65c84-300.txt), [machines](outages-on-300-machines/fae65c84-300.csv) | [`ff1869b5`](outages-on-300-machines/ff1869b5-300.txt), [machines](outages-on-300-machines/ff1869b5-300.csv) | [Its peak](outages-on-300-machines/ff1869b5-300-peak.txt), [machines](outages-on-300-machines/ff1869b5-300-peak.csv) |
|---|--:|--:|--:|--:|--:|
| Processor; seed | | Zen 4; `54c4b010` | Zen 4; `3d3e4a37` | Zen 5; `d10be7cb` | Zen 5; `bcaae93d` |
| Lost to the host, %: the median machine; 90%; the worst | | 6; 22; 60 | 8; 22; 53 | 5; 16; 57 | 5; 15; 51 |
| Transfers that waited at the join | | 300,000 | 417,000 | 160,000 | 323,000 |
| **A join's phases, s: half; 90%; the last** | | | | | |
| The first answer | | 0.9; 1.2; 2.1 | 0.5; 0.8; 1.2 | 0.5; 0.8; 1.2 | 0.6; 0.8; 1.6 |
| The first vote | | 4.6; 4.9; 5.3 | 1.6; 2.2; 63 | 2.4; 2.6; 5.2 | 2.8; 3.1; 4.8 |
| On duty | 1.2; at the peak 1.6 | **12; 35; 40** | **65; never; never** | 2.5; **10.3; 36.8** | **39; never; never** |
| Joiners on duty within 5 s; 10; 30; at all | 99 | 26; 44; 77; 99 | 8; 8; 22; 53 | 79; 86; 98; 99 | 13; 14; 39; 56 |
| Of those that lost under 5%: within 5 s; 30 s | all | | 5; 11, of 30 | 58; 63, of 63 | 11; 33, of 67 |
| Complete, projected: half; 90% | 452 | 720; 1,870 | 910; 1,680 | 680; 820 | 980; 1,630 |
| **From the burst or the peak on** | | | | | |
| Transfers a second | | 17,800 | 22,900 | 18,400, all that came | **30,400** of 50,000 |
| A payment, s: typical; slowest 1% | 0.8; 1.3 | 20; 83 | 12; 20 | 1.5; 7.0 | **over 21; over 51** |
| until a node had answered it | | | 0.2; 1.6 | 0.2; 0.8 | 0.5; 23 |
| A vote, ms: of a full node | | 164; 1,628 | 294; 1,390 | 151; 694 | 308; 1,310 |
| of a joiner | | 416; 1,709 | 532; 1,499 | 253; 1,031 | 553; 1,359 |
| A balance from a joiner, ms | 100; 150 | 95; 629 | 84; 339 | 81; 250 | 91; 296 |
| **99 others crash** | | | | | |
| The largest gap, s | 5 | 5.0, at another time | **19.8** | **5.9** | |
| From 20 s later: transfers a second | 15,000 | 5,900 | **5,300** | 18,500 | |
| a payment, s | 3 at p99 | most never | **36; 82** | **10; 14** | |
| **100 are wiped** | | | | | |
| The next block, s after their start | 10 | | 3.8 | 4.1 | |
| On duty within 5 s; 30 s | 100 | | 0; **9** | 75; 100 | |
| The backlog is gone | | never | 38 s after the load ended | 22 s after their start | about 60 s after the load ended |
| **The cores until 90% were on duty, %: joiners; full nodes** | | | | | |
| The node's own code | | 33; 33 | 30; 29 | 21; 25 | 31; 32 |
| The made-up accounts | | 0; 4 | 0; 3 | 0; 2 | 0; 3 |
| The kernel, for the node | | 14; 5 | 10; 7 | 11; 7 | 11; 7 |
| The tunnel, and other programs | | 14; 9 | 17; 13 | 15; 12 | 20; 13 |
| Lost to the host | | 11; 10 | 13; 11 | 9; 8 | 7; 8 |
| Idle | | 28; 39 | 29; 38 | 43; 46 | 31; 38 |
| **What a joiner waited for until then, % of its time** | | | | | |
| Its start, and the first proposal | | 5 | 1 | 14 | 3 |
| The next proposal | | 38 | 60 | 31 | 49 |
| Its own cores | | 21 | 15 | 11 | 19 |
| Paths | | 20 | 19 | 16 | 21 |
| The parent; the last pieces | | 6; 5 | 1; 3 | 19; 8 | 3; 6 |
| The lab's verdict | | **failed** on 7 | **failed** on 7 | **failed** on 7 | **failed** on 9 |
| The checker | | `duty` 318 times, `recovers` | `duty` 751 times, `completes` 6 | `duty` 118 times | `duty` 335 times; [`recovers` and `transfers`](#the-lab) |

`e7d7796b` looks better on duty than `fae65c84`, but it held blocks at 500 transfers until its joiners were on duty.

## What stands in the way

### The gap at the crash

**At `fae65c84` it was two starved validators, which nobody had needed until then.** Each had about 1.2 real cores.

- A joiner had [13 s of stale signatures queued](../bugs/mempool/bug-stale-signatures-held-up-a-needed-vote.md) before those of the block that the chain waited for. That is fixed.
- **A full node was 12 blocks behind, and replayed them for 12 s.** A complete node never jumps while it has the next block, so that the last copies of the state cannot all be given up. Its lag has no bound, and so [the gap has none](#a-starved-validator-whose-vote-becomes-needed).
  It could vote on the parent's certified root with paths from its peers, as a joiner does, while it replays. We did not build that (KI164).

**At `ff1869b5` it was one lost view and one slow vote.** The first leader after the crash proposed 1.4 s into its view. Three joiners gave up on it 0.3 s later, as the proposal reached them.
With exactly a quorum that loses the block, and the others waited out their 2 s. The next block of 32,000 then waited 1.7 s for a machine that lost 65%. We did not trace why that leader was late.

Afterwards the slowest needed machine set the pace, as in every run with exactly a quorum. One that lost 63% completed 38 quorums, with 34 of the 113 s that the chain waited for one.
That left 3,500 a second to drain the burst, so payments still took 10 s. They were mostly waiting for a block, and the backlog went once the 99 were back.

### Duty

**One late vote restarts the count of 30, so duty depends on how long blocks stay large.** At 15,000 a second, nine in ten cast their first vote within 2.6 s.
At `fae65c84` the backlog outlasted the 45 s before the crash. On blocks that had been sent ahead, the median joiner waited 0 to 0.15 s for paths. On those whose slices came with the proposal it waited 0.27 to 0.58 s, and 19 to 78 joiners were late at once.
Joiners that lost 4% had no duty for five late votes in 94. At `ff1869b5` the backlog was gone in 13 s, and once they voted no block of it had over nine late joiners.
Paths were the longest stage of most late votes in all three runs. At the peak, joiners were late on 2% of the blocks under 20,000, 3% up to 40,000, and 14% beyond.

**The last joiner at `ff1869b5` lost 66% until its duty, and was 8% idle.** So it had little more than one core, for blocks of up to 32,000. The five sound machines that missed 5 s were all on duty within 30.

**Returning full nodes are slower than blank ones.** Of the 99, half took over 9 s, and 18 were not on duty before the halt, 40 s later. We did not trace that.

**The cold start made the first run's backlog.** The slowest machine took 21 s to read its state, so the load began at its full rate. Blocks then took 30 s to grow from 512 to 24,000, since single slow votes kept cutting them.

### The peak

**Blocks were 55% full while a third of the cores were idle.** They held 36,800 at the median, of 65,407, with a million transfers in the mempools. Many ended on a whole batch, so their leaders ran out of time.
A block of over 60,000 was final 1.4 s or more after the one before, so we reckon that even full blocks would carry only about 43,000 a second. Before the join, machines that lost over half their time completed most quorums.

A leader's earlier reads (`1402c26b`) showed no gain here. With all 300 up and a backlog, 32 blocks held 25,800 on average before it. With it, and on faster machines, 12 held 25,800 and 19 held 23,200.

## The lab

- **The backlog was in the nodes.** The table now has the time until a node answered a payment, which is 0.2 to 0.5 s for the typical one. At the peak the mempools held up to 1.7 million, but nearly all of it on 12 to 25 nodes, since the lab has eight clients. We cannot rule out that this cost leaders time.
  That row also counts the five blocks for which a client waits before it sends again what a crashed node had accepted. After the first run's halt, payments typically waited 8 s in the lab.
- **At the peak the lab fell behind in reading blocks,** by up to 57 s. It reads one at a time, also from far nodes, and had 173 of 223 when the run ended. So it and the checker say that 1,819,943 transfers never became final, although the mempools then held 14,000.
  The checker also says that nodes rejected 372,520 valid transfers. Each was a `stale_nonce` for a copy that a node had accepted over 41 s before, while the lab lagged. That fits the 50 unread blocks, but **without them we cannot prove it.**
  The rate in the window is sound, but the payments' times are lower bounds. This is not fixed.
- **The joiners' disks lasted with no cap on the fill.** A typical one fetched 7 to 10 GB before the wipe. In the first run we also deleted their copy of the first state.
- **`fill_mb_per_s` now leaves out a node that left complete, kept its disk and is complete again,** which [`herd-22-power-cuts`](shared-reads-on-22-machines.md#what-must-be-fixed-before-300) needed. That scenario has not run since.
- **Spreading the state took 294 s on the first set,** where half had it after 130. The slowest machines held up all others, at 20 core-hours a minute.

## Between the two, on 42 machines with an MTU of 1,500

All were Zen 4, of four cores. Several networks ran side by side and may have shared hosts. Each column or row is one run, and all nine took 83 core-hours.

### Five billion accounts

`targets/real.toml` at `fae65c84`, with the seed `b5b5a071`, on different machines. **Duty is as at 1.5 billion.** Both runs failed the limits on the fill and on finality.

| Four validators | Limit | [1.5 billion](outages-on-300-machines/fae65c84-4.txt), [machines](outages-on-300-machines/fae65c84-4.csv) | [5 billion](outages-on-300-machines/fae65c84-4-five-billion.txt), [machines](outages-on-300-machines/fae65c84-4-five-billion.csv) |
|---|--:|--:|--:|
| Lost to the host, %: the worst machine | | 34 | 7 |
| Duty, s | 3 | 1.57 | 1.74 |
| The joiner's votes on time, % | 99 | 99.2 | 100 |
| Its paths; its fill, MB a second | 95 for the fill | 12.7; **65** | 15.2; **44** |
| A payment, s: typical; slowest 1% | 1.0; 1.6 | **1.5; 2.9** | **1.3; 2.3** |
| The largest heap, GB: a full node; the joiner | | 6.7; 1.7 | 10.5; 1.6 |

The full nodes computed their accounts. That state takes 7.8 GB and 10 to 14 minutes of four cores. The joiner ran for 120 s, and its fill would have needed over an hour.
The checker passed the first run. In the second it reported `duty` for the founders, whose first block took 15 s. It needs `--filler 4993000000` there: the record names the scenario's size, by which it took the fill for too large.

### A third incomplete, for 18 minutes

**The aim was an hour, but the disks of 24 GB last for about 20 minutes.** `herd-13-long` ran at `fae65c84` with its middle cut to 620 s, for 16.3 million transfers ([table](outages-on-300-machines/fae65c84-13-long.txt), [machines](outages-on-300-machines/fae65c84-13-long.csv)).
Four of 13 had their fill off, and the others merged from the tenth minute on. The chain made 1.000 blocks a second in every window. **The run failed** on the joiners' votes, answers and jumps, and on payments, which took 3.4 s at p99 of an allowed 3. The checker reported `duty` for three full nodes.

| Joiner | Lost to the host, %: mean; worst 100 s | Votes on time, of 1,038 | Jumps | Its log of paths, GB, every three minutes |
|---|--:|--:|--:|--:|
| 10 | 7; 24 | 100% | 0 | 1.2, 2.1, 3.0, 3.6, 4.0, 4.1 |
| 12 | 13; 29 | 100% | 0 | 1.2, 2.1, 3.5, 3.9, 4.1, 4.1 |
| 9 | 7; 16 | **98.5%**, all 16 misses among 100 blocks | **3** | 1.2, 2.3, 3.2, 3.8, 4.0, 4.5 |
| 11 | 24; 48 | **74%** | **30** | 1.3, 2.2, 3.1, 4.8, 7.1, 7.8 |

- **The log levelled off at about 4 GB, but not on the starved machine,** which had no time to fold it. Node 11 missed 262 of its 269 votes from block 500 on, while it lost 35 to 48%. We did not trace node 9's misses.
- **Memory was not level.** A full node's heap grew from 6.2 to 7.9 GB, and by 0.2 GB in the last five minutes. A joiner's grew from 1.0 to 3.1 or 3.4 GB, in steps. So this run shows no bound.
- **With the fill off, a joiner took up to 21 GB of disk in 17 minutes,** and warned that it was nearly full.

### QUIC's window, among 22

[The stalls among 22](shared-reads-on-22-machines.md#at-15000-a-second) were suspected of being QUIC's window. `herd-22-real-size` ran twice on the same machines with the seed `5e1f0a22`, on a trial build that had both rules.
The second run also had relays hand the present turn's pieces to a validator that connects. **Both failed, and the pair does not settle it,** since the hosts starved different machines each time.

| | [The old rule](outages-on-300-machines/old-window-22.txt), [machines](outages-on-300-machines/old-window-22.csv) | [A window that reopens](outages-on-300-machines/new-window-22.txt), [machines](outages-on-300-machines/new-window-22.csv) |
|---|--:|--:|
| Full nodes that lost 40% or more before the join | 1 | 3 |
| Carried before the join, a second | 15,000 | **10,800** |
| The last first vote, s | 3.6 | 2.4 |
| Joiners on duty within 5 s; later; never | 2; 3; 2 | 3; 2; 2 |
| Their votes that were late for paths | 49 | 28 |
| Samples of a window of 200 KB or less | 2,056 of 10,843 | 24 of 5,047 |
| A payment once seven have crashed, s: typical; slowest 1% | 11; 26 | 36; 52 |
| The checker | `duty` 23 times, `completes` | `duty` 25 times, `completes` |

So the window did collapse, and no longer does. But paths still come late at this MTU. In the first run a joiner that lost 1% was late five times.

### A starved validator whose vote becomes needed

`targets/starved-and-needed.toml` repeats the crash among seven, at 30,000 a second, with a full node and a joiner on one core each. Two sets of machines ran `fae65c84` and `249a29f6` in opposite order, with the seed `57a47ed1`.
`249a29f6` drops stale checks of signatures, and also let a complete node that was over three blocks behind check none.

| | [First set](outages-on-300-machines/starved-first-set-before.csv), before | [after](outages-on-300-machines/starved-first-set-after.csv) | [Second set](outages-on-300-machines/starved-second-set-before.csv), before | [after](outages-on-300-machines/starved-second-set-after.csv) |
|---|--:|--:|--:|--:|
| The full node's lag at the crash, blocks | 27 | 30 | 35 | 29 |
| What it had replayed, a second | 9,900 | 8,900 | 4,400 | 8,300 |
| Its proposals' wait for signatures, median ms | 809 | 227 | 904 | 73 |
| The joiner's first vote after the crash, s | 0.5 | **22.7** | 7.1 | 2.7 |
| **The gap, s** | **36** | **over 40** | **over 40** | **over 40** |

**The gap is the full node's replay, and sparing it the signatures did not shorten it.** So `63edb535` took that part out again. No joiner's queue of signatures grew as long here as among 300, so these runs do not show what dropping stale checks gains.
The 22.7 s had another cause. After several jumps that had not helped, that joiner fetched the paths of five blocks as one, and jumped only after 22 s.
The checker reported `duty` and `recovers`. In the first column it also reported `true-margin`: during the halt, nodes counted four validators as signing where it counted five.

## Wrong guesses

- We took the first run's gap for the stale signatures alone. Without them it would still have been about 14 s.
- We expected a node that is behind to catch up much sooner without checking signatures. It replayed twice as fast on one set of machines, and no faster on the other.
- We first read the two runs among 22 as a gain in duty, from the medians of those who had it. With the two that never did in each, there is none.
- We expected the lab's clients to be the limit among 300. It was the lab's reading of blocks.
