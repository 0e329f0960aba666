# Benchmarks until `fae65c84`

This is the page of benchmarks as it stood at `fae65c84`, with figures from many commits. It has the newest ones for the store, its rivals, backups, payrolls and the test size.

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
[generated when a server reads them](../../docs/lab.md#kestrels-own-size), so that 1.5 billion fit a small disk.

An account is only a balance and a nonce, so 1.5 billion take 55 GB on the wire, or about 70 GB with values of 16 bytes.
A ledger whose accounts took 2 TB would need over 4.4 hours to download at 1 Gbit/s.

## One machine

    kestrel-lab run scenarios/NAME.toml --out out/NAME

Four validators of the real size, computed, ran on an idle machine of 32 cores, over emulated links with an MTU of 1,500. Each column is one run, and bold marks a miss.

| | [No loss](joins-of-the-faster-node.md), `11ea8831` | Aim | [1% of packets lost](joins-at-full-length.md), `c194c90c` | Aim |
|---|---|---|---|---|
| Duty, s | **9.0**, after a first vote at 1.9 | 3 | 2.1 | 5 |
| Finality at p50; p99, s | 0.94; 1.58 | 1.0; 1.6 | 1.3; 2.7 | 2.0; 3.5 |
| Load carried | 99.8% | 98% | 99.8% | 98% |
| Fill, MB a second | 97 | 95 | 70 | 50 |
| A full node's heap, GB | **6.9** | 6 | 7.1 | |
| Its CPU, µs a transfer, with the filler and a joiner to serve | **120** | 45, without the filler | 135 | |

[At `69ff37e8`](joins-at-the-peak.md#with-shared-reads-and-protocol-3), without AVX-512 and with shortened windows:

| Offered 50,000 a second, six cores, three runs | | Aim |
|---|---|---|
| Carried a second | 49,900, 49,900, 50,800 | 49,000 |
| Finality at p99, s | 2.7, 2.4, 2.6 | 4 |
| Duty, s | 2.5, **23.3**, 2.3 | 3 |
| Carried once the joiner's vote is needed | **33,700, 40,500, 37,400** | 47,500 |

In one run each:

- Behind a halt, four cores drained **36,900** a second (aim 52,000), and duty took **11.7 s**.
- On 10 Gbit/s a joiner of eight cores was on duty in 2.0 s, and complete in **128 s** (aim 75).
- At `bdf3111e`, a joiner of one core was on duty in 2.1 s on blocks of 16,000.

At `11ea8831`:

- At the test size, one of 16 was on duty in 1.9 to 2.0 s and complete in 36 s, in three runs. Payments took 1.3 s at p99.

With 1.5 billion stored accounts on 1 Gbit/s, a joiner was complete in 565 s at `0a4d13f`, with its files in memory.

[A payroll](../../docs/payments.md#a-payroll) of 10,000 rows takes 1.9 to 2.3 s and 51 MB, and one of 100,000 takes 14 to 16 s and 110 MB. Those
[runs](../clients/payroll.md#figures) had four validators and the command on three cores, in the debug profile of `e939130f`, with no delay on the links.

## Many machines

    kestrel-lab run scenarios/NAME.toml --out out --attach net --start $T

These runs are of the real size, computed, on shared virtual machines of four cores. The MTU was 60,000 unless a row says otherwise.
Each row is one run of an earlier build, and **every one missed a limit.** The journal has [the details](separate-machines.md), and [newer runs among 22](shared-reads-on-22-machines.md).

| Run | Duty: median; slowest | Fill, median | Finality: p50, p99 | Largest gap |
|---|---|---|---|---|
| **With AVX-512, at `6fd42fcf` to about `5251338c`** | | | | |
| `herd-300-real-size`: 99 of 300 join, at 1.00 blocks a second | 2.1 s; **12.4 s**. 97 took under 3.7 s | 88 MB/s | 1.3 s, 2.7 s | 3.0 s |
| `herd-22-power-cuts`: 7 of 22 join behind a burst, and then 7 lose power | **6.3 s; 11.2 s** | 79 MB/s | 1.3 s, 4.0 s | 2.0 s |
| **With AVX-512, [at `e7d7796b` and `11646296`](where-the-time-goes.md)** | | | | |
| `herd-300-main-job`, at the first: 99 join behind a burst, and 99 others crash | **12 s; 40 s** | | **32 s, 92 s** | 5.0 s |
| That among 22, at the second | 3.1 s; 3.2 s | 57 MB/s at least | 1.3 s, **14 s** | 3.8 s |
| The same beside two starved machines | 4.6 s at most; **15 s** | **31** MB/s at least | 1.5 s, **15 s** | |
| **With an MTU of 1,500, and 0.1% of packets lost** | | | | |
| `herd-22-real-size`: the same with a crash, at `11ea8831` | **7.5 s; 8.0 s** | **29** MB/s at least | 1.9 s, **6.7 s** | 1.6 s |
| That without AVX-512, at `5a61dcb4`. The burst never drained | **12 s; 48 s** | **8** MB/s at least | 11 s, **23 s** | 3.0 s |
| **Without AVX-512, at `159e75fc`.** A few machines lost over half their time to their hosts | | | | |
| `herd-300-real-size`. A backlog of 716,000 from before the join never drained | **12 s; five never** | 40 MB/s | **44 s, never** | 3.8 s |
| `herd-300-outages`: 99 join behind a burst, and then 99 others crash | **13 s; four never** | 65 MB/s | **one to two minutes** | **20 s** |
| Then 100 are wiped. A block is final 5.8 s after they start | **6.2 s; 34 not within 50 s** | 38 MB/s | **never** | |

The checker found no wrong answer, wrong vote, fork or lost block in any. It failed all but one on `duty`, and three also on other promises of progress and status.

## The model of 300

    kestrel-lab model scenarios/model/NAME.toml --out out/NAME

These figures are [modelled](../../docs/lab.md#a-model-of-a-large-set), from [one run each](model-of-300-with-halves.md) at `97748413`.

| Case | Result | Aim |
|---|---|---|
| 201 up: finality at p50; p99 | 1.2 s; 1.9 s | 1.5; 2.2 |
| A burst drains, with the state's costs of `385e602`; of today | 22,600 a second; 34,800 | 21,000; 30,000 |
| 99 join behind it: the slowest duty | **6.5 s** | 5 |
| 99 others crash: the largest gap; the backlog lasts | 3.6 s; **over 25 s** | 5; 20 |

## What a node costs

| Cost | Figure | Measured on |
|---|---|---|
| The state | 37 bytes an account on the wire, and 38 on disk | 20 million to 1.5 billion accounts |
| A full validator at the test size | 0.27 to 0.30 cores, and 1 GB of heap | 16 machines, `1f7f862` |
| A full validator at the real size | 1.0 to 1.7 virtual cores on seven machines sampled, and at most 7.1 GiB of memory | 300 machines, about `5251338c` |
| [Sealing](../recovery/seals.md), on top of that | 30 to 36 ms of CPU a block | The test size |
| A joiner's paths for one block of 30,000 keys | About 9 MB | A simulation of 1.5 billion accounts |
| [The fill](../joining/fill-as-stored-bytes.md), without the network | 5.4 to 5.7 ms of CPU a MB, and 0.6 on the server | The example `time_fill`, without AVX-512 |
| Checking 1,000 changes of a set of 300 | 758 KB and 1.2 s | One core: `cargo run --release -p kestrel-ledger --example costs` |

## Backups

One run each at `2b7cb848`, on three cores of a busy machine with a virtual disk. The backups shared those with four validators, which
carried 1,000 transfers a second and cast no late vote.

| Accounts | Size | `db backup` | Again, at once | `cp -r` and `sync` beside it |
|---|--:|--:|--:|--:|
| 1 million | 44 MB | 1.3 s | 0.3 s | 0.6 s |
| 100 million | 4.2 GB | 14 s | 12 s | 7.0 s |

On such cores, [`db restore`](../operating/restoring-in-one-sweep.md) takes 15 to 16 s and 950 MB for 30 million accounts, and longer on a chain with an account fee.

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

With cells of the real size, [the state layer](../state/eighths-and-lone-paths.md) takes 30 to 31 µs of CPU a transfer on a full node, of which the filler is 4.5.
That is three runs of `time_blocks` on a busy EPYC, with its files in memory. [A cold disk](../state/cold-disk.md) adds two reads and about 15 µs a transfer, and merging 8 to 9 µs.

`benches/peers` ran two other Merkle stores at `143ea53`, on three or four virtual machines of four cores. QMDB commits
fastest, in a variant that cannot prove that a value is current. [The journal](../state/peers.md) has the commands, the tuning, and later runs of smaller states.

| 160 million accounts in 6 GiB | Kestrel | `nomt` | QMDB |
|---|---|---|---|
| From 6,000 keys to their root, p50 | 71 to 112 ms | 98 to 120 ms | 20 to 22 ms |
| CPU a block | 111 to 175 ms | 652 to 756 ms | 33 to 35 ms |
| Written a block | 4.1 MB | 80.2 MB | 1.2 MB |
| Disk; peak memory | 7.1 GB; 1.4 GB | 10.5 GB; 5.5 GB | 18.7 GB; 5.0 GB |
| Reopening | 1.5 to 2.0 s | 2.0 to 2.6 s | 343 s or more |
| A proof from which a block can be executed | 2.97 MB | 3.32 MB | none |
