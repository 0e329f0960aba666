# Runs drawn from a seed

- **Decision.** The lab, our tool for running test networks, draws random traffic and outages from the run's seed. It
  turns the outages into ordinary steps before the run begins, so the same plan can be printed and carried out on 60
  separate machines.
- **Main figure.** The first such run of [`rough.toml`](../../scenarios/rough.toml) missed its limit of 10 s to duty by
  52 s. It showed two causes that no hand-written scenario had shown.
- **Status.** Current. `rough` still fails: with [flow control](../consensus/flow-control.md), one seed gave 9.8 s, but five new ones
  gave 25 s and more. [The benchmarks](../runs/benchmarks-until-385e602.md#large-networks-while-things-go-wrong) have the latest runs.

Code: `crates/lab/src/run/{plan,outages}.rs` and `load/traffic.rs`. [docs/lab.md](#the-rule-in-detail-at-fae65c84) is the
manual.

## The problem

Every scenario had the same traffic, in which nine picks in ten fell on a few busy accounts. Its faults came one at a
time, at moments that its author chose. Workloads that others wrote found slow votes on large networks, and nodes that
took a minute to return to duty. None of our scenarios had shown that. The independent checker does draw random faults,
but for at most 22 nodes on one machine. Its steps also wait for the nodes' progress, so nobody can carry them out on
other machines without talking to the lab.

## The options

These were reasoned, and only the last was built.

| Option | Assessment |
|---|---|
| The lab commands the machines | It would need a remote shell and credentials, and a partition would cut off its own commands |
| Each machine draws its own faults | Nothing keeps the absent within a third, and the judge does not know who should be on duty |
| A script writes a scenario file for each seed, as the checker's does | Two tools must agree on a format, and the limits would live in generated files |
| **A step, `outages`, that stands for drawn steps** | The record holds only ordinary steps, so the judge and the checker needed no change to read it |

A plan consists of lines of text with four fields, because a shell loop on each machine must be able to follow it.
Traffic needs no plan. The lab sends it itself, and its eight senders draw the same phases from the same seed.

## What the draws respect

- At most f validators, just under a third, have recently lost their disks, as the promises assume. Peers that lie only
  about state vote as usual, and do not count as absent.
- More than f may be away for a while, so the chain halts in some runs. No node can be on duty then, so the figure
  `duty_with_quorum_s` counts from the end of the halt. A halt excuses a node only if it came within the 45 s and 45
  blocks that the node needs to show that it is on duty. Otherwise one halt late in a run would hide every earlier miss.
- The length of an outage is drawn on a logarithmic scale. Drawn evenly from 10 s to 10 minutes, only one outage in
  twelve would be under a minute. That is the range in which a node must choose between replaying the missed blocks and
  jumping over them.

## What the first runs showed

Sixty separate machines of one core, 20 million accounts, 50 to 150 ms between sites, and one run each, unless a row
says otherwise.

| Run | Result | Cause |
|---|---|---|
| `one-core/headroom`, at `cbc83d3` | Passed. 0.999 blocks a second at 5,900 transfers a second, and a p99 of 1.8 s afterwards | Six votes were late, for one block of 19,000 |
| `rough`, at `c076f30` | **62 s to duty**, where the median was 3.3 | After a halt of 33 s, blocks of 11,000 to 21,000 kept the median vote at 0.5 to 0.7 s, and made up to 11 of the slower machines late. They also came 2 to 3 s apart, so they drained the backlog no faster than blocks of 7,000 would have |
| The same run | 5 to 11 s to duty for complete nodes that were away for 13 to 16 s | They replayed 15 to 25 blocks on the core that was still opening their store |
| `one-core/return`, at `42e196f` | Duty in 2.5 s, but one returning node took 1.05 times as long to be complete as when it was blank | Not followed. Mending has changed since |
| `rough`, at `0fbd62f`, another seed | **34 s to duty**, and 18 s for one more. The median was 1.9 s | A vote [waited for a thread of low priority](../joining/one-core-cost.md#a-vote-that-waited-for-a-lesser-thread) on a slow machine. The 18 s were not followed |
| The same run | 9.7 s to duty for a node that restarted with 1.3% of the state | It replayed 20 blocks from witnesses, at about 2 s for six, where a jump would have taken 2 s in all |
| `one-core/power-cut`, at `132559b`, with 10 of 40 machines | Passed. The largest gap was 2.0 s, and the slowest transfer took 3.2 s | |
| `one-core/queries`, at `132559b`, with 16 machines | **[Failed](../joining/one-core-cost.md#2000-cold-queries-a-second)** | Not found |

A plan cannot allow for a machine that vanishes. One run with exactly f validators away was void, because four more
machines were lost and the chain halted.

## The rule in detail, at `fae65c84`

Runs that need no liar and no next protocol use what `cargo install` makes: a release build with the default features. In the short form, the others
use the tests' build, which checks overflows. The seed gives half of all runs an MTU of 1,500, and so QUIC, and a third both fees.
The first line of a run's `lab.log` is its command.

**`random-N`** is drawn from the seed, with 4 to 22 validators, up to 4 followers, and three rounds of 6 to 12 faults. Some rounds add an upgrade or f colluding
validators. [`plan.py`](../../checker/faults/plan.py) keeps within [the assumptions](../../docs/promises.md#what-all-promises-assume), except that it may wipe most of two retired sets at once.

**`damage-N`** (`cargo xtask faults --damage 6 'damage-*'`) rots another part of every node's files. In the end a new node must get every
account and block. By chance the same cell can be lost everywhere, so `cargo xtask test` draws no such run.

**Drawn outages.**

An `outages` step draws groups of nodes that crash, lose power, are wiped, paused or cut off, and come back. Their outages overlap.
Only one group is cut off at a time, and at most f nodes are wiped within two minutes. `scenarios/rough.toml` is an example, and needs `--features adversary`. On one machine, add `--validators 13 --accounts 2000000`.
