# Earlier benchmarks

These are the oldest runs. Most are from before we cut a node's CPU cost and introduced [collectors and
relays](../consensus/collectors.md). The first runs with 300 validators came just after that.
[benchmarks.md](benchmarks-until-385e602.md) has the later runs, and defines [the terms and conditions](benchmarks-until-385e602.md#conditions).
Some scenarios, such as the baselines and a joiner that is killed, were last run on separate machines here. We leave out
three trials of the setup that kept fewer versions of the state.

The machines' speed varied, by a factor of two in a plain loop, and the same code followed it. So each run is marked:

- **Fast**: a full node's vote came 160 to 200 ms after the proposal, at the median. It used about 250 ms of CPU a block.
- **Slow**: 220 to 390 ms. It used 300 to 500 ms of CPU a block, and a joiner's core was never idle.

## The join

    kestrel-lab run scenarios/join.toml --out out --attach net --at join=$T

| | Machines | Time to duty, s | MB before | Votes on time | Cold query p99, ms | Complete, s |
|---|---|---|---|---|---|---|
| **`f6b63a5`**, five runs | slow | 1.76, 1.85, **2.03**, 2.34, **3.22** | 9 to 24 | 279 of 279 | 221 to 232 | 49, 53, 55, 60, 74 |
| **`v0.1.0`** (`8205e2a`), four runs | fast | 1.03, 1.76, 2.05, 2.05 | 5 to 9 | 153 of 153 | 237 to 268 | 40 each |
| The same, two more | one probably with cold disks, one slow | none: the chain had stalled behind a backlog | | | | 58, 59 |
| Baseline: download first, `8205e2a` | fast | 52.7; the first vote at 40.8 | 831 | | 2 | 40 |
| Baseline: fetch by hash, a page a round trip, fill off, `8205e2a` | fast | none | | 0 of 119 | 45% of probes not good | |
| `691cbc4`, two runs | slow | 26.9, 50.5 | 373, 516 | | 198, 252 | 79, 98 |
| `8ac533a`, five runs | slow | 1.9, 15.4, 48.7, and two stopped before they were judged | | | | 51 to 89 |

The first vote came within 2.4 s in every run, except for the baselines, the stalled chains and one run of `8ac533a`.
Where a run failed, either the joiner did not cast 30 on-time votes in a row, or the chain itself stalled. [The
journal](../consensus/block-size.md) has the causes. The baseline that downloads first is a generous one: it downloads as
fast as Kestrel does, and keeps up with the chain meanwhile by fetching each block's paths.

At `f6b63a5`, a joiner's vote came 320 to 444 ms after the proposal at the median, and 686 to 932 ms at p99. The full
nodes' votes came after 259 to 291 ms at the median, and 494 to 1,272 ms at p99. A fill is 738 MB, which is 37 bytes an
account.

## Other joins

| Scenario | Commit, machines | Result | Aim |
|---|---|---|---|
| `join-1m` | `691cbc4`, slow | Duty 1.94 s | within 2 s of `join` |
| `join-5m` | `691cbc4`, `8ac533a`, slow | Duty 2.47 s, 1.87 s | the same |
| `join-no-fill`, five minutes | `f6b63a5`, slow | Duty 2.14 s. **98.3%** of 297 votes on time | 99%: **missed** |
| The same, while one near peer was killed and one frozen | `691cbc4`, slow | Duty 2.42 s. 300 of 300 | 99% |
| The same, with no fault | `691cbc4`, slow | **No 30 in a row for 197 s**, then 99.1% of 108 | **missed** |
| `join-storm`: 10,000 transfers a block, 4 cores a node | `f6b63a5` | 6 misses in the first 36 s, then 264 of 264: **98%** in all | 99%: **missed** |
| The same | `691cbc4` | No 30 in a row for 24 s, then 99.3% of 275 | |
| `join-needed`: five others killed, fill off | `fd0aac1`, fast; `f6b63a5`, slow | 1.002; 0.967 blocks a second | 0.95 |
| The same | `8ac533a`, slow | 0.39, on a chain that was behind before the join | |
| `join-killed`, halfway through the fill | `fd0aac1`, fast | Duty 2.22 s. Under 0.1% fetched twice | 5 s, 5% |
| `join-cut-off`, for five minutes | `fd0aac1`, fast | Duty 2.14 s. Complete after 47 s, for 4.9% of a fill | 5 s, a third |
| `join-queries`: 2,000 cold queries a second, **4 cores** | `8ac533a` | 148 of 148 votes. Cold p99 108 ms | no miss, 150 ms |
| The same on **one core** | `fd0aac1`, fast; `691cbc4`, slow | **60%; 1%** of votes on time | **missed** |

Under that flood of queries, the network tunnel and the host left the node only 37% of its one core. Refusing some of
the queries did not save its votes.

The runs of `join-killed`, `join-cut-off` and `join-no-fill` at `8ac533a` were stopped unfinished, once its fault was
known.

## A steady chain

We ran `scenarios/steady.toml` for five minutes at `691cbc4`, with 7 validators on slow machines. The chain made 0.999
blocks a second. A transfer was final after 1,549 ms at the median, and 2,358 ms at p99. On the three nodes that we
looked at, the heap stayed under 0.7 GB, and the state on disk levelled off at 4.0 to 4.2 GB after 280 blocks.

## A herd

This one run at `9dc6903` was **smaller than the design calls for, and missed its aims**. It had 160 validators on slow
machines, 2 million accounts, and a window of 40 blocks. The joiners were at the same sites as the others, and 40 of the
53 were limited to 200 Mbit/s.

| | First vote: median, slowest | First answer, slowest | Complete, slowest | Reached duty |
|---|---|---|---|---|
| 53 blank validators start together | 4.6 s, 5.3 s | 0.9 s | 27 s | **25 of 53** |
| 54 are wiped, so that the chain halts. A block is final 3.5 s after their start | 3.6 s, 5.1 s | 4.8 s | 46 s | **18 of 54** |

By the lab's own judgement, no answer was wrong and nobody signed twice. No server sent over 1.6 times the mean. But the
chain made only **0.56 blocks a second before the join**, and 0.46 during it. With a third of the validators absent,
each block waits for the slowest of 107 machines, and the next block was built only after that. So a backlog grew,
blocks grew with it, and even the full nodes' votes came late.

We also ran two scenarios on one busy machine, with 500,000 accounts and 1,000 transfers a second. In `herd.toml` (10
blank of 31), the joiners were on duty in 2.1 s. In `herd-halted.toml` (10 wiped of 30), a block was final after 4.1 s,
and they were on duty in 7.0 s.

## Herds of 300

These runs had 300 validators on separate machines. The joiners were at the same three sites as the others, and were
limited to 200 Mbit/s. The tunnel closes a link that is idle for 30 s, and is slow to open one, so the machines sent
each other a datagram every 20 s. Runs 1 and 2 each had four phases: 201 validators were up, then 99 blank ones joined,
then all were up, and then 100 were wiped for 10 s. Runs 3 and 4 had a window of 40 blocks.

| | 1. `f80d8ca` | 2. `6d19951` | 3. `6d19951`, ten servers lose power 30 s in | 4. `30583e4` | Aim |
|---|---|---|---|---|---|
| **99 blank: duty, median; slowest** | 2.7; **4.3 s** | 3.0; **17.3 s** | 2.9; **27.8 s** | 2.7; **4.5 s** | 10 s |
| How many took over 10 s | 0 | 2 | 1 | 0 | 0 |
| The slowest first vote | 4.0 s | 3.9 s | 4.0 s | 3.7 s | |
| Votes late, from duty on | 0 of 20,447 | 0 of 18,398 | 13 of 15,003 | 0 of 13,718 | 1% |
| The last complete | 135 s | 137 s | 154 s | 141 s | 300 s |
| Blocks a second, before; during | 1.000; 0.999 | 0.999; 1.001 | 0.990; 0.976 | 1.013; 1.002 | within 5% |
| Finality p99, before; during | 12.4; 2.50 s | 2.56; 2.54 s | 4.62; 3.86 s | 4.29; 2.57 s | within 5% |
| Busiest server over the mean | 1.19 | 1.27 | | 1.29 | 2 |
| **All 300 up**: blocks a second; finality p99 | 1.002 | 1.00; 2.58 s | | | 0.98; 3 s |
| **100 wiped**: a block is final after | 3.7 s | 3.1 s | | | 10 s |
| Then: blocks a second, behind the backlog | **0.78** | 0.98 | | | |
| Then: duty, slowest | **15 not within 55 s** | **23.0 s**; the next 6.7 | | | |

Each time to duty of over 10 s was caused by one vote that came 1.00 to 1.14 s after its proposal, and so started the
count of 30 again. Those joiners also received more than the 100 MB that are allowed before duty. Most such blocks had a
joiner as their leader. So for run 4, a validator that has just started did not lead for a minute, where it had been
8 s. One run does not prove that this was the cure, since run 1 passed without it.

In runs 1, 3 and 4, the period before the join includes the chain's slow start. So only run 2's comparison with "before"
means much. Four machines in runs 2 and 3, and seven in run 4, had a slightly older build.

The checker found no wrong answer, root or certificate, and no double vote, in these runs. Their records leave out the
signatures of single votes. **It fails all four runs on the promise `duty`**, 78, 5, 5 and 1 times, because it requires
duty of every node and not only of joiners. In run 4, the failure was a full node with one vote that took 1.02 s. Run 1
also ended before the wiped validators were complete. We could not cut nodes off in these runs, so all but a few audits
of completeness were of connected nodes.

**Other runs.** The first run with 300 validators, at `4d7f594`, did not have the datagrams, and the tunnels of eleven
machines hardly connected. With no vote to spare, the chain did not start until the joiners did, and we replaced those
machines. Three more runs, one of them with 100 validators, had no load or no record, by our mistake.

With 100 validators at `7ceedeb`, 33 blank ones had all voted after 3.1 s, and finality at p99 rose by 14%. After 34
were wiped, the slowest reached duty in 27 s.

### 240 followers

One run at `6d19951`: 60 validators, and 240 blank followers that start together.

| Slowest on duty | Last complete | Blocks a second; finality p99 | Validators' mean upload |
|---|---|---|---|
| 0.63 s | 289 s | 0.998; 2.44 s before, and 1.004; 2.40 s during | **3.1 times** that before, against an aim of 2 |

The validators together give joining followers a fixed total rate, so the fewer validators there are, the more each one
sends. [The journal](../joining/swarm.md) says why the followers took so long.

## Larger states

On one busy machine, with emulated links. [journal/joining/kestrel-scale.md](../joining/kestrel-scale.md) says what was simulated.

| | First vote | Votes on time | Blocks a second | Complete |
|---|---|---|---|---|
| 100 million accounts on disk, 3,000 a second | 1.56 s | 66 of 66 | 1.01 | 67 s |
| 1.5 billion, computed by the servers, 10,000 a second | 1.73 s | **94.7%** of 300 | 0.97 | 50 min, estimated |
| The same at 15,000 a second | 2.85 s | **72%** of 272 | **0.70** | 70 min, estimated |

## The state layer

`taskset -c 4 kestrel-lab bench state --json` at `1ddf23b`, three runs on an idle machine: 20 million accounts, 6,000
keys a block, 120 versions. `nomt` is from `benches/peers` at `b1b7421`, where both sync every block.

| | Kestrel | On fjall (`3756293`) | Kestrel; `nomt`, side by side |
|---|---|---|---|
| Witness, MB | 2.388 | 2.387 | 2.39; 2.73, or 2.38 if packed by hand |
| Verifying it and computing the root, ms | 21 to 22 | | 23.1; 25.4 |
| CPU to commit a block, ms | 136, 143, 152 | 348 | 186; 527 |
| p99 of that, ms | 147 to 160 | 608 | 262; 1,400 |
| Bulk load, million accounts a second | 2.0 to 2.3 | 1.5 | 2.2; 0.3 |
| Peak disk and memory, GB | 4.55, 0.36 | 4.96, 0.72 | |

The aim of 120 ms to commit was missed. [journal/state/store-layout.md](../state/store-layout.md) says where the time goes.
