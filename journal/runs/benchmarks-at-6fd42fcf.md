# The benchmarks as they stood at `6fd42fcf`

This was the page of benchmarks before the redesign had run on separate machines.

This page has the newest run of each kind. **They are not yet from one commit,** so each names its own.
[The journal](../runs/benchmarks-until-385e602.md) has the earlier runs, and every detail of these.

## Conditions

A node is *on duty* from the first of 30 votes in a row that each take under a second, while 99% of its answers are
good. It is *complete* once it holds the whole state. *Finality* runs from when a transfer was due to be sent until its
block is final. [lab.md](../../docs/lab.md#what-is-measured) has the exact rules.

| | The test size | The real size |
|---|---|---|
| Accounts; transfers a second | 20 million; 3,000 | 1.5 billion; 15,000 |
| Each node has | 1 core and 4 GiB. The joiner has 200 Mbit/s | 4 cores or hyperthreads, 16 GiB and 1 Gbit/s |
| Aim for the slowest joiner's duty | 5 s | 3 s alone; 5 s among 99, or with lost packets |

Nodes are 50 to 150 ms apart. Of the accounts that transfers pick, 90% come from 5% of all. *Computed* accounts are
[generated when a server reads them](../../docs/lab.md#kestrels-own-size), so that 1.5 billion fit a small disk. At the real size,
joiners started before their peers had begun to prune old state.

An account is only a balance and a nonce, so 1.5 billion take 55 GB on the wire, or about 70 GB with values of 16 bytes.
A ledger whose accounts took 2 TB would need over 4.4 hours to download at 1 Gbit/s.

## One machine

    kestrel-lab run scenarios/NAME.toml --out out/NAME

These ran on an idle machine of 32 cores, over emulated links. Each cell lists its runs in order, and bold marks a miss.

| Scenario | Commit | Duty, s | Complete, s | Finality at p99, s |
|---|---|---|---|---|
| `join`: the test size, 16 validators | `950ffb5a` | 1.91, 1.87, 1.91 | | |
| The same | `0c8cf6a` | 1.87, 1.93, 1.91 | 38.3, 38.2, 38.2 | 1.72, 1.70, 1.68 |
| [The real size](../runs/real-size-after-streaming.md), computed, with 4 validators, an MTU of 1,500 and a join of 36 s. **Failed:** it carried 14,250 to 14,560 a second | `7e8923e2` | 1.7 to 1.9 | | **2.4, 3.4, 2.9**, against 1.6 |
| `real-size`: 1.5 billion stored accounts, 4 validators, an MTU of 1,500 | `0a4d13f` | 2.15 | 565 | 1.75 |
| `kestrel-scale-lossy`: five joins with 0.1% of packets lost, over TCP on a busy machine. **Failed** | `56d1162` | 3.1, **24.2**, 3.0, **12.6**, **48.7** | | **5.4** |
| `kestrel-scale` with 4 validators, untuned hosts and 1% of packets lost, on 18 shared cores. [Other runs did worse](../joining/lost-packets.md) | `2522a3bd` | 2.00 | | 2.56 |
| `join-storm`: 10,000 transfers a second, four cores each, and the fill off | `303f19e` | 1.99, 1.97 | | 1.68, 1.68 |

Offered 50,100 transfers a second, four validators of six cores [carried **22,700 to 29,200**](../runs/real-size-after-streaming.md) at `7e8923e2`.

In `real-size`, all 562 votes of the joiner were on time, it filled 54.5 GB at 96 MB a second, and the largest heap was
8.9 GB. The three servers shared one copy of the first state, and the joiner's files were in memory, so its disk was not tested.

[A payroll](../../docs/payments.md#a-payroll) of 10,000 rows takes 1.9 to 2.3 s and 51 MB, and one of 100,000 takes 14 to 16 s and 110 MB. Those
[runs](../clients/payroll.md#figures) had four validators and the command on three cores, in the debug profile of `e939130f`, with no delay on the links.

## Many machines

    kestrel-lab run scenarios/NAME.toml --out out --attach net --start $T

Each node had a virtual machine, whose speeds differ by a factor of two or three. **The MTU was 60,000,** which spares
TCP most of its slow start. Each row is one run, unless it gives a number.

| Run | Commit | Slowest on duty | Slowest complete | Blocks a second | Finality: p50, p99 |
|---|---|---|---|---|---|
| **The real size, computed** | | | | | |
| 6 of 21 join | `e20df2d` | 2.2 s | 17 minutes, projected | 1.00 | 1.4 s, 2.2 s |
| 18 of 60 join | `12bd006` | **9.9 s**. The others took up to 3.2 s | 22 minutes, projected | 1.00 | 1.7 s, 3.0 s |
| 99 of 300 join (`herd-300-real-size`). **Failed** | `56d1162` | **41 took under 5 s, half over 27 s, and 3 never were** | **hours**, projected | **0.94** | **3.6 s, 12 s** |
| 4 of 16 join with the fill off, for 300 blocks | `1f7f862` | 2.4 s | | 1.00 | 1.4 s, 2.1 s |
| Twice the load, on 8 hyperthreads. **Failed** | `1f7f862` | **25 s, and 2 never were** | | **0.84** | **13 s, 24 s** |
| 5 of 16 leaders flood hints and forge blocks. **Failed** | `0abb99d` | **48 s and more** | | **0.59** | **7.6 s, 19 s** |
| Six are paused, which halts the chain for 15 s | `54b5459` | **29 s** | | | p99 2.9 s, from 45 s later |
| With 250 million stored accounts, 2 of 7 are stopped for 1 and for 10 minutes | `b784b26` | 1.6 and 2.8 s | 20 and 232 s | 1.00 | 1.2 s, 2.0 s |
| **The test size** | | | | | |
| One joins 15 others | `2335ff0` | 1.7 s | 42 s | 1.00 | 1.0 s, 1.7 s |
| For comparison, it downloads everything first | `8205e2a` | 53 s | 40 s | | |
| 9 of 60 join, among peers that lie or are slow | `c2969bb` | 2.1 s | 32 s | 1.00 | 1.0 s, 1.5 s |
| 10 of 60 lose power at peak traffic | `c2969bb` | 2.3 s | 21 s | 1.00 | 1.0 s, 1.6 s |
| A joiner gets 2,000 cold queries a second over HTTP/2 | `2335ff0` | 2.3 s | | | |
| The same over HTTP/1.1. **Failed** | `c2969bb` | **never** | | | |
| Overlapping outages among 60 (`rough`). **All five runs failed** | `e1c66a1` | **25 to 141 s** | **some did not finish** | 0.81 to 1.05 | **p99 7 to 121 s** |
| 300 take twice the load, and 97 lose power and are wiped (`each-300`). **Failed** | `d9ba2e9` | **96 s, and 9 of 194 starts never were** | **22 did not finish** | 0.72 to 1.00 | **minutes** |
| 298 take twice the load for a minute (`headroom`). **Failed** | `56d1162` | | | **0.81** | **35,886 were never final** |
| **The test size, with an earlier store and no hints** | | | | | |
| 99 of 300 join (`herd-300`), three runs | `aee5635` | 4.8 s | 151 s | 0.99 to 1.01 | p99 2.7 to **3.4 s** |
| 100 of 300 are wiped. A block is final 3.3 s after they start | `aee5635` | 8 s | 144 s | | p99 21 s |
| 699 followers join 300 validators (`followers-1000`) | `aee5635` | 14 s. 692 took under 1 s | 199 s | 1.00 | p99 2.6 s |

No run that the checker judged had a wrong answer, a wrong vote, a fork or a lost block. It failed the runs at `aee5635`
on `duty`, which allows no node a single late vote.

## What a node costs

| Cost | Figure | Measured on |
|---|---|---|
| The state | 37 bytes an account on the wire, and 38 on disk | 20 million to 1.5 billion accounts |
| A full validator at the test size | 0.27 to 0.30 cores, and 1 GB of heap | 16 machines, `1f7f862` |
| A full validator at the real size | 1.4 to 2.5 hyperthreads, and 8.3 to 9.1 GB of heap, with [a leak](../bugs/state/bug-first-version-held.md) that is fixed since | 16 and 21 machines |
| [Sealing](../recovery/seals.md), on top of that | 30 to 36 ms of CPU a block | The test size |
| A joiner's paths for one block of 30,000 keys | About 9 MB | A simulation of 1.5 billion accounts |
| [The fill](../joining/fill-as-flat-leaves.md), without the network | 6 to 8.5 ms of CPU a MB, and 1.1 on the server. At the real size, one joiner on 8 cores took 19, and reached 192 MB a second | `kestrel-lab bench state`, and one machine |
| Checking 1,000 changes of a set of 300 | 758 KB and 1.2 s | One core: `cargo run --release -p kestrel-ledger --example costs` |

## Backups

One run each at `2b7cb848`, on three cores of a busy machine with a virtual disk. The backups shared those with four validators, which
carried 1,000 transfers a second and cast no late vote. The restores rolled the state over 12 and 36 blocks.

| Accounts | Size | `db backup` | Again, at once | `cp -r` and `sync` beside it | `db restore` | `cp -r` and `sync` of the backup |
|---|--:|--:|--:|--:|--:|--:|
| 1 million | 44 MB | 1.3 s | 0.3 s | 0.6 s | 1.3 s | 0.2 s |
| 100 million | 4.2 GB | 14 s | 12 s | 7.0 s | 142 s | 3.6 s |

## The store

    kestrel-lab bench state --json                # on one core of an idle AMD EPYC, without AVX-512
    kestrel-lab bench state --real-size --json    # on four cores, with every read from a virtual disk

| Figure | 20 million accounts, three runs at `5dce8b1` | 1.5 billion, one run at `97a029a` |
|---|---|---|
| From a block's keys to its root: p50; p99 | 58 ms; 100 to 112 ms | 318 ms; **531 ms**, against 500 |
| CPU a block | **86 to 88 ms**, against 80 | 745 ms |
| Written a block | 4.2 MB | 19.6 MB |
| Peak heap | **0.63 to 0.66 GB**, against 0.6 | 6.4 GB |
| Reopening | 0.7 to 0.9 s | **10.5 s** in a new process, against 10 |
| Serving a fill, cold | 175 to 216 MB a second | 351 MB a second |

With cells of the real size, [the state layer](../state/block-cost.md) takes 32 to 40 µs of CPU a transfer on a full node, of which the filler is 7, and 39 to 50 µs on a
blank joiner. That is three runs of `time_blocks` at `e2754a12`, on four cores of a busy EPYC with its files in memory.

`benches/peers` ran two other Merkle stores at `143ea53`, on three or four virtual machines of four cores. QMDB commits
fastest, in a variant that cannot prove that a value is current. [The journal](../state/peers.md) has the commands and the tuning.

| 160 million accounts in 6 GiB | Kestrel | `nomt` | QMDB |
|---|---|---|---|
| From 6,000 keys to their root, p50 | 71 to 112 ms | 98 to 120 ms | 20 to 22 ms |
| CPU a block | 111 to 175 ms | 652 to 756 ms | 33 to 35 ms |
| Written a block | 4.1 MB | 80.2 MB | 1.2 MB |
| Disk; peak memory | 7.1 GB; 1.4 GB | 10.5 GB; 5.5 GB | 18.7 GB; 5.0 GB |
| Reopening | 1.5 to 2.0 s | 2.0 to 2.6 s | 343 s or more |
| A proof from which a block can be executed | 2.97 MB | 3.32 MB | none |
