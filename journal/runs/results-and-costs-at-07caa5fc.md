# The results, the costs of fixes and the limits at `07caa5fc`

A summary of all headline runs up to that commit, and of what the fixes for the audit cost.

## Results

A node is *on duty* from the first of 30 votes in a row that each take under a second, while it answers 99% of queries.
It is *complete* once it holds the whole state. Nodes are 50 to 150 ms apart, on separate machines unless a row says
otherwise. Each row is one run, unless it gives a number.

| What was run | Slowest on duty | Slowest complete | Blocks a second | Payments final: median, p99 | Commit |
|---|---|---|---|---|---|
| **The real size: 15,000 transfers a second. Each node has 4 hyperthreads and 1 Gbit/s** | | | | | |
| One validator joins three that store **1.5 billion accounts** (a) | **2.2 s** | **9.4 minutes** | 1.00 | 1.1 s, 1.8 s | `0a4d13f` |
| 6 of 21 join 1.5 billion accounts (b) | **2.2 s** | 17 minutes, projected | 1.00 | 1.4 s, 2.2 s | `e20df2d` |
| **99 of 300** join 1.5 billion accounts. **This run failed** (b) | 41 took under 5 s, half over 27 s, and 3 did not get there | about 18 minutes at the median, projected, and hours for the slowest | 0.94 | 3.6 s, 12 s | `56d1162` |
| One joins five times while 0.1% of packets are lost, on one busy machine. **This run failed** (b) | 3.0 to 49 s | | 1.00 | 1.7 s, 5.4 s | `56d1162` |
| Earlier: 5 of 16 join, in two runs that **failed** (b) | 15.6 and 9.7 s. The others took up to 2.9 s | 22 to 26 minutes, projected | 1.00 | up to 1.9 s, 3.7 s | `00ce4f1`, `d9ba2e9` |
| 18 of 60 join (b) | 9.9 s. The others took up to 3.2 s | 22 minutes, projected | 1.00 | 1.7 s, 3.0 s | `12bd006` |
| 4 of 16 join, and download nothing in the background for 300 blocks (b) | 2.4 s | | 1.00 | 1.4 s, 2.1 s | `1f7f862` |
| 2 of 7 validators, which store 250 million accounts, are stopped for 1 and for 10 minutes | 1.6 and 2.8 s | 20 and 232 s | 1.00 | 1.2 s, 2.0 s | `b784b26` |
| **The test size: 20 million accounts and 3,000 transfers a second. Each node has one core** | | | | | |
| One joins 15 others over 200 Mbit/s, four runs | **2.2 s** | 39 to 47 s, and once over 65 s | | p99 1.8 s | `0abb99d`, `1f7f862` |
| The same, on the newest code that was measured | 1.7 s | 42 s | 1.00 | 1.0 s, 1.7 s | `2335ff0` |
| For comparison, a joiner that downloads everything first | 53 s | 40 s | | | `8205e2a` |
| 9 of 60 join, among peers that lie about state or are slow | 2.1 s | 32 s | 1.00 | 1.0 s, 1.5 s | `c2969bb` |
| 10 of 60 lose power at peak traffic | 2.3 s | 21 s | 1.00 | 1.0 s, 1.6 s | `c2969bb` |
| Large groups among 60 crash, are wiped and are cut off, at overlapping times. **All five runs failed** | 25 to 141 s | up to 164 s, and some did not finish | 0.81 to 1.05 | p99 7 to 121 s | `e1c66a1` |
| 300 take twice the load, and then 97 lose power and are later wiped. **This run failed** | 96 s, and 9 of 194 starts did not get there | 129 s, and 22 did not finish | 0.72 to 1.00 | minutes | `d9ba2e9` |
| **99 of 300 join at once**, three runs (c) | **4.8 s** | 151 s | 0.99 to 1.01 | p99 2.7 to 3.4 s | `aee5635` |
| 100 of 300 are wiped. The chain halts, and makes a block 3.3 s after they start (c) | 8 s | 144 s | | p99 21 s | `aee5635` |
| **1,000 machines**: 699 followers, which do not vote, join 300 validators (c) | 14 s. 692 took under 1 s | 199 s | 1.00 | p99 2.6 s | `aee5635` |

- (a) On one machine, with 4 cores for each node, emulated links and an MTU of 1,500. The three servers shared one copy
  of the first state. The joiner's files were in memory, so its disk was not tested.
- (b) The servers computed their accounts on demand, because their disks were too small to store them.
- (c) With an earlier store, and before leaders announced their blocks' accounts in advance. These runs have not been
  repeated, and the newer runs of 300 validators above both failed.

The separate machines had an MTU of 60,000, which spares TCP most of its slow start. At the real size, most joiners started
before their peers had begun to prune old state. [docs/benchmarks.md](benchmarks-until-385e602.md) has all conditions, the
comparison with other stores, and the runs that failed.

## What the fixes cost

A join [takes as long as before](../recovery/timing-the-new-recovery.md) the new recovery, but at the real size the slowest payments took longer in two runs of three. Each bug's entry in [the
journal](../README.md) has its cost. These are the largest:

- A backlog drains more slowly. After a long halt, payments took 9 s at the median, where they had taken 1 s.
- Sealing the state takes [30 to 36 ms of CPU a block](../recovery/seals.md) at the test size.
- A node that skips blocks can need twice the disk for its state, until it is complete again.
- Nodes refuse queries while over a third of the validators are down, or cannot tell whether a block is final.
- `kestrel balance` and `kestrel validator` wait for a quorum's word, and need nodes of this build.
- A validator writes and syncs each vote twice, side by side.
- `kestrel db snapshot` reads the whole state while the node is stopped.
- For an hour after a wave of junk, a client's burst of transfers takes 4 to 13 s, where it took 1 to 2 s.

## Limits

### At the real size

- **With 300 validators, 1.5 billion accounts and 15,000 transfers a second together, Kestrel misses its aims.** In [the
  one such run](benchmarks-until-385e602.md#300-validators-at-the-real-size), the chain carried the load and gave no wrong
  answer. But it was several seconds behind even before 99 validators joined, and most of them took over 5 s to be on
  duty. The largest network that passed the same scenario had 21 validators.
- **Lost packets make votes late.** With an MTU of 1,500 and 0.1% of packets lost, three joins of five [took 13 to 49
  s](benchmarks-until-385e602.md#on-links-that-lose-packets) to be on duty.
- **Our accounts are small.** An account is a balance and a nonce, so 1.5 billion take about 70 GB. A ledger whose 1.5
  billion accounts take 2 TB would need over 4.4 hours to download at 1 Gbit/s. [docs/scaling.md](sizing.md) says
  what hardware to buy, and what gives out first.
- **There is little headroom.** At twice the real load, on 8 hyperthreads, the chain made 0.84 blocks a second and fell
  behind.
- **After an outage, the slower validators can vote late**, because blocks grow while the chain catches up. After a halt
  of 15 s, some took 29 s to be on duty again. Validators now [tell leaders how much they can
  take](../consensus/flow-control.md), but we have not repeated that run.
- **Backlogs drain slowly.** Above the setting `assured_load`, a single slow or faulty validator can make the chain take
  about 64 blocks to carry a doubled load.
- **One late vote delays a joiner's duty**, since the count of 30 starts again. Most of the long times in the table
  arise in that way.

### On machines with one core

- **One core is not enough when things go wrong.** A validator on one core cannot both download the state and vote on
  much over 4,500 transfers a second, so it stays off duty while the chain clears a backlog. It is also overwhelmed by
  2,000 queries a second over HTTP/1.1, though not over HTTP/2. After ten minutes away, it took twice as long to repair
  its state as to download it again. A validator there takes about 1 GB of memory, and a fifth more CPU than at `487d791`.
- **300 validators on one core each do not recover from a burst.** After a minute at twice the test load, the chain
  carried less than its normal load, and stayed minutes behind. We fixed two causes, and [a repeat still
  failed](benchmarks-until-385e602.md#300-validators-on-one-core-each). In the first run, one validator also did not come back
  from a power cut, for a reason that we have not found.
- **A joiner's estimate of its time left is rough.** Its worst error during a join was 38% on average. In the one whole
  join at the real size, it was 7%.

### Safety and operation

- **Some honest validator must hold the whole state.** Validators can vote without it, so a chain goes on making blocks
  while its last full copy is lost. `complete_validators` in the status counts the copies.
- **Liars can hide the newest final blocks** for up to an epoch, while a third of the validators are down. The chain
  then halts, and nodes refuse queries. The voters keep those blocks, so none is lost.
- **Restored images of disks can fork the chain,** if over a third of the validators come back with them and reach only each other. A node
  notices copied files, but an image must be [declared](../../docs/disasters.md#restore-a-backup).
- **Two nodes with one key count as one faulty validator.** Only one signs, but liars or [some partitions](../../docs/consensus.md#one-key-in-two-processes) can
  make both do so. A [promoted standby](../../docs/runbook.md#keep-a-standby) must also take over the primary's address.
- **A validator needs quick syncs.** Peers can stand in for a disk's reads, but each view takes [three of its own syncs in a
  row](../consensus/vote-log.md). If all take 120 ms the chain keeps its pace, and at 250 ms it loses a quarter. The node warns above 50 ms.
  The test is `validators_whose_syncs_all_take_250_ms_make_a_block_a_second`.
- **Fees are off** unless the genesis file sets them, and an attacker with many IP addresses can still slow a node.
  [SECURITY.md](../../SECURITY.md) has the details. Kestrel has had no independent security audit.
- **Clients behind a proxy share one client's limits**, if the proxy gives them all one address. A node tells clients apart
  only by address, so one of them can then slow the others. [deploy/nginx.conf](../../deploy/nginx.conf) gives each its own.
- **No node has run for days.** In short runs, an idle validator's resident memory rose by about 1 KB a block while [its
  live allocations stayed flat](../bugs/state/bug-idle-heap.md). That shows no leak, but neither that it levels off.
- **The container files** in `deploy/` have never been built or run.
