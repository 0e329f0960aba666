# Earlier checks of the promises

[promises.md](../../docs/promises.md) lists the promises, and has the results of the last check. This page keeps those before it, newest first, with every failure.
Each was judged by the checker of its time, and "now" and "open" mean the time of that check.

## The check of `0a4d13f`

**105 of its 109 runs passed.** No run had a wrong answer, a wrong or double vote, a fork or a lost block. Two of the four failures were left open.
Someone who wrote none of the node chose the seed and judged the records. Each run was made once, alone on a machine of 4 or 8 cores. Five machines were lost, and their runs were begun again on others.

    cargo xtask faults --seed 5b1fe07a --random 50

| | |
|---|---|
| Drawn runs, and those that passed | 49, **46**. In 14 the chain switched its protocol |
| Written scenarios, and those that passed | 57, **56** |
| Runs that ended later, and that the other rows leave out | `random-23`, `everyone` and `slow-leaders`. All passed. The first had an excuse, which was not read |
| Faults | 2,403 |
| State roots | 17,505 |
| Transfers | 17,980,303 |
| Answers, and those with proofs | 5,417,811, 275,815 |
| Votes, each with its signature | 282,617 |
| Share from incomplete nodes in the drawn runs | 38.4% of votes, and 25.8% of answers |
| Blocks in streams of payments | 162,807 |
| Audits | 841 |
| Returns to duty: median and slowest, where the limit is 10 s | 0.8 s, **13.3 s** |
| The same, where it is 15 s | 2.1 s, 12.4 s |

| Failed | Promise | What happened | Now |
|---|---|---|---|
| `random-2` | `fates` | 9 s after a restart, a node refused once to search for a transfer of a block that it had. A crash had cut a file of its index short | Mended in `a721da0` |
| `random-19` | `keeps-state` | A complete node fetched 2.3 MB where 1.0 suffice, because the fill had asked twice for some subtrees | Mended in `8a27844` |
| `random-14` | `keeps-state` | An incomplete node with a slow disk crashed with 15 blocks unwritten. At its start it jumped over them, so its `fill` fell from 5.9% to 0 at a height that it had already reported. Its log says that the disk still held those 5.9% | **Open** |
| `joiner-jumps` | `duty` | A joiner took 13.3 s, for one vote of 1.31 s. It had waited 1.0 s for the pieces of an epoch's first block. The cause is not known | **Open** |

The two mends have tests and planted bugs of their own, but **the batch was not run again after them**. Only the three drawn runs were, once each, at `3b8917d` and with the rules of `0a4d13f`: the two that were mended passed, and `random-14` failed as before. In `random-14` the checker cannot tell such a jump from a lost store.
A rule that excused it (`3b8917d`) was less strict for that reason, and was taken back. So the same case will fail again until the node's status shows the difference.

**Excuses.** In 23 runs `duty` was not asked of some nodes for a while. Each such time was read: it was a planned time, of 12 to 60 s, in which every complete node that ran withheld its state.
No answer needed an excuse of `fresh` or `catch-up`.

## The batches since the second audit

Each had a new seed and 20 drawn runs, beside the 58 written ones, on separate machines. No limit of theirs was changed.

| Commit | Seed | Passed | Failures |
|---|---|---|---|
| `aad9ff1` | `e1b7a905` | 75 of 78 | `starved-joiner` and `random-14` missed `duty`. `only-complete-node-jumps` missed it too, and broke `keeps-state`: it fetched 14.6 MB where 2.5 suffice |
| `a3487d3` | `7d02c9e4` | 75 of 78 | `starved-joiner` took 28.1 s to duty, and `just-complete` 10.1 s. `only-complete-node-jumps` took 20.8 s, and fetched 41.2 MB where 2.9 suffice |

In the drawn runs of the second, incomplete nodes cast 36.7% of the votes and gave 24.6% of the answers. While the failures were being mended, `starved-joiner` missed `duty` in 3 of 5 runs at `8fd42d3` and in none of 3 at `132559b`.
`only-complete-node-jumps` missed it in 2 of 5, and then in 1 of 3.

## Large networks and large states

Each ran once, and all but one with a machine for each node. "Computed" is 1.5 billion accounts at 15,000 transfers a second, and "real" is 250 million on disk at that rate. The checker computes no roots for such states.
**No run had a wrong answer, a wrong vote or a lost block.** But at the real size `duty` is often broken, because one vote that is a tenth of a second late starts a node's count of 30 again.

| Commit | Validators and state | What happened | Verdict |
|---|---|---|---|
| `c076f30` | 60, 20 million | `rough` | Every promise was kept. The slowest duty after all faults had ended was 11.6 s, among liars. While others were still away, one node took 42 s |
| `0fbd62f` | 60, 20 million | `rough`, with crashes, wipes and pauses | Every promise was kept, with duty within 2.9 s after all faults had ended. While others were still away, one node took 34 s |
| `132559b` | 40, 20 million | 10 are killed at peak traffic | Every promise was kept, with duty within 4.1 s |
| `42e196f` | 60, 20 million | 17 come back after 60 to 90 s | **Broke `keeps-state`**: two fetched 29 and 31 MB, where 25 suffice |
| `fed2ea3` | 16, real | One comes back after 60 s | **Broke `keeps-state`**: it fetched 198 MB, where 144 suffice. A fault in the choice of peers for mending was then mended. The checker has not judged either case since |
| `132559b` | 16, 20 million | 2,000 cold queries a second to one joiner | **Broke `duty`**: the joiner refused 46,000 queries, and was not on duty after 120 s, where the record ends |
| `b68a02a`, `1f7f862` | 16, computed | Four join | Every promise was kept in both. The slowest duty was 9.9 and 11.5 s; the limit is 15 s at a chain's start |
| `0a4d13f` | 4 on one machine, with 1.5 billion real accounts | One joins, and completes | Every promise was kept, with duty within 2.2 s: 8,796,289 transfers, and 34,823 answers, 3,190 of them with proofs |
| `1f7f862` | 16, real | Two join | Every promise was kept, with duty within 3.5 s |
| `42e196f` | 16, computed | The same, with one machine lost | **Broke `duty`**: one full validator took 32 s, and then 19 s |
| `12bd006` | 60, computed | 18 join | **Broke `duty`**: two full validators took 35 s at the chain's start, for one vote each of 1.06 and 1.09 s |
| `c076f30`, `0abb99d` | 16, computed | The chain halts for 15 s | **Broke `duty`** in both: 18.6 and 22.4 s, for votes of about 1.0 to 1.2 s. In each run some nodes were stopped or lost before their closing audit had ended, which the checker reports as `true-complete` |
| `8fd42d3` | 16, computed | Five leaders send no hints, or false ones | **Broke `duty`**: up to 24 s, for votes of about 1.1 to 1.5 s |
| `0abb99d` | 16, computed | Five leaders flood hints and propose junk | **Broke `duty`**: the chain made 0.59 blocks a second, and one joiner never reached duty |

One more run of 60 is void, since four machines were lost and the chain had no quorum. In the computed run of `1f7f862` the checker first reported `true-margin`: the record dated the nodes' start 15 s too early.
It now counts from the beginning of the record at the earliest. A run of 16 at 20 million accounts had 16 such reports, the first 4.6 s after its record began, and that record was not judged again.
Later runs of the halt and of false hints, at `54b5459`, were judged only by the lab. Their slowest times to duty were 29 and 142 s. One more run of false hints, at `0a4d13f`, kept every promise.

## The check of `6777591`

It repeats the one below with a new seed, on 46 such machines, after the later mends of the store and with the narrower excuses. Each run was made once. The second audit then found the defects that [these runs could not show](../testing/faults-on-partial-state.md).

    cargo xtask faults --seed c417bfc8 --random 200

| | Faults in combination | The written scenarios |
|---|---|---|
| Runs, and those that passed | 200, **200**. Seventeen had 22 validators | 50, **50** |
| Faults | 4,980 | 145 |
| State roots | 42,258 | 4,226 |
| Transfers | 43,179,752 | 3,799,196 |
| Answers, and those with proofs | 12,967,326, 711,400 | 1,602,110, 49,665 |
| Votes, each with its signature | 718,343 | 63,285 |
| Audits | 1,956 | 328 |
| Returns to duty: median and slowest, where the limit is 10 s | 0.6 s, 8.0 s | 0.9 s, 5.3 s |
| The same, where it is 15 s | 1.7 s, 5.8 s | 1.2 s, 3.4 s |

**Two runs passed with an excuse.** In `random-55` 649 answers, and in `random-132` 1,026, were right for their height but older than `fresh` allows, and were backed by at least f + 1 validators that lied or knew no better.
Those of `random-132` also needed the excuse of `catch-up`, since at most f validators knew of the next final block. Nobody has read those two records by hand.

## The check of `a30a7b8`

It was made by someone who wrote none of the node. The seed was drawn at random, and each run was made once.

    cargo xtask faults --seed 20a16c13 --random 200

The runs were shared out among 46 virtual machines of 8 cores: three at a time on each, or one if it had 22 validators. All nodes of a run shared that machine's disk.
Most runs have 1,000 transfers a second, and round trips of 10 and 50 ms. The drawn ones have 50,000 or 200,000 accounts.

| | Faults in combination | The written scenarios |
|---|---|---|
| Runs | 200, of which 16 had 22 validators | 50 |
| Passed | **199 as first judged, and 200 after a correction of the checker** | **50** |
| Faults | 4,893 | 145 |
| State roots | 42,043 | 4,140 |
| Transfers | 42,955,457 | 3,751,430 |
| Answers, and those with proofs | 13,059,642, 725,271 | 1,586,545, 48,452 |
| Votes, each with its signature | 712,745 | 60,374 |
| Fates of transfers, and those held to a restart | 825,405, 108,573 | 57,732, 2,923 |
| Restarts whose `fill` was compared, and fills whose bytes were added up | 2,225, 623 | 76, 41 |
| Audits | 1,941 | 328 |
| Blocks to which `settles` applied | 1,229 | 67 |
| Returns to duty, and others that were cut short | 5,830, 3,760 | 498, 180 |
| Median and slowest, where the limit is 10 s | 0.6 s, 5.1 s | 0.9 s, 5.2 s |
| The same, where it is 15 s | 1.9 s, 9.0 s | 1.5 s, 4.8 s |

The first column's counts are of 198 runs. They leave out the two on the machine that ran `random-30`, whose counts were not collected; the other of those passed.
Among the 198 scenarios' steps were 592 changes of the set, 590 partitions, 526 wrong clocks, 392 starts of Byzantine validators, 341 power cuts, 321 wipes and 205 old disks.
No answer needed either excuse of `fresh` and `catch-up` for nodes that are cut off. Five excuses were [narrowed afterwards](../testing/combined-faults.md#a-review-of-the-excuses), and these runs were not judged again.

**The run that failed.** In `random-30` newcomers led five blocks, which the checker took for a breach of `settles`. It had counted 12 validators as over a minute old. But five of those had had their
clocks set back 40 s before, and so had [started consensus again](../../docs/consensus.md#timing). Seven is not over a third, so the newcomers were right to lead. The checker now dates a validator from that restart.
The same record then kept every promise. The run was not made again.

## The batches before it

Each had a new seed. [The journal](../testing/combined-faults.md#what-the-drawn-runs-found) explains every failure.

| Commit | Seed | Drawn runs that passed | Failures |
|---|---|---|---|
| `487d791`, overloaded | `a1-first`, `a1-second` | 54 of 65 | Two gave old answers after a fast clock. Nine missed `duty`, and two of those also broke `keeps-state` |
| `7294468` | `early1` | 11 of 12 | Old answers after old disks |
| `3d9bd28` | `early2` | 24 of 28 | The same, with a missed `duty`; `fill` at 0 on a full disk; two errors of the checker |
| `5e415e9` | `early3` | 37 of 40 | Two panics; `fill` at 0 on a full disk |
| `d3a3f30`, with the panic mended | `early4` | 30 of 31 | `settles`. Of 47 written scenarios that ran to their end, `still-full-disk` failed, on `fill` at 0 |
| `e9e29e2` | `early5` | 25 of 28 | `settles`; a false `complete`; one error of the lab. Twelve written scenarios about the store passed |

The first two rows had no Byzantine validators. The draw changed after the second and the third, so their seeds give those scenarios only with the checker of that time.

## The check of `aee5635`

It passed, and [missed several defects](../testing/combined-faults.md#why-80-runs-missed-the-defects). Its checker was less strict than the present one.
Most have 1,000 transfers a second, 200,000 or a million accounts, and round trips of 10 and 50 ms. They shared one 32-core
machine, whose load was at most 30. The nodes' data was in memory, where a sync costs nothing.

    F="cargo xtask faults --scratch /dev/shm"
    $F --seed c27ec27c --random 3 --jobs 8
    $F --seed c27ec27c --jobs 5 leader third everyone saved 'wiped-*' old-disk slow-disk flipped-blocks 'partition*' \
        loss skew liars wrong-roots joiner-killed set-changes founders random-0    # built with direct_up_to at 0
    $F --seed c27ec27c --jobs 3 --large leader everyone joiner-killed wiped-disk partition partition-one-way saved loss liars
    $F --seed S elders    # 5c8af8b5, 7d2ead40, 6fca4620, 9689bfdb, becce95f, abc45f2f

| | Every scenario | Collectors and relays in any set | `--large`: 22 validators, 500 a second | `elders`, six seeds |
|---|---|---|---|---|
| Runs, and those that passed | 44, 44 | 20, 20 | 9, 9 | 6, 6 |
| Faults | 170 | 81 | 27 | 12 |
| State roots | 4,051 | 2,070 | 848 | 760 |
| Transfers | 3,855,477 | 2,092,737 | 409,290 | 369,506 |
| Answers | 1,478,639 | 662,791 | 677,205 | 497,716 |
| Of those, with proofs | 49,201 | 26,568 | 14,504 | 10,119 |
| Votes, each with its signature | 58,166 | 30,388 | 35,490 | 44,750 |
| Audits | 289 | 132 | 178 | 132 |
| Blocks to which `settles` applied | 12 | 0 | 103 | 72 |
| Returns to duty, and others that were cut short | 556, 98 | 284, 26 | 372, 22 | 264, 132 |
| Median and slowest, where the limit is 10 s | 0.9 s, 5.4 s (`window-5`) | 0.9 s, 5.3 s | 0.9 s, 2.1 s | 0.6 s, 1.2 s |
| The same, where it is 15 s | 0.9 s, 5.2 s | 1.1 s, 5.3 s | 0.2 s, 2.0 s | 1.0 s, 1.7 s |

A return to duty is one node's, after one end of faults. Most are of nodes that the fault did not hit. One that the next fault or the
run's end cut short gives no time. With `--large`, steps that name nodes by number hit less than a third, so `wiped-disk` does not
halt that chain; `collectors` does. `elders` holds newcomers to their rest for only their first 12 blocks, after which they are needed.
Its slowest returns to duty were 1.2, 1.4, 1.7, 0.9, 0.9 and 0.9 s, in the order of the seeds.

**One more run failed, by a fault of the test.** `still-full-disk` was written for this check, and is not in the table. Its first run
stopped after 18 s: two nodes that were started on a full disk exited with 1, as they should, and the lab's own judge
[took that for a crash](../testing/faults.md#where-the-checks-themselves-were-wrong). A way round that in the scenario passed, but a reviewer
showed it to be less strict. So the judge was mended (`d7cc3fe`, checked by another; the node is unchanged). With the first scenario and the same seed the run then
kept every promise: 3 faults, 60,075 transfers, 36,707 answers, 870 votes, and six exits with 1.

The reviews left three gaps in `no-crash`. A node's disk excuses an exit with 1 until its next start, even after there is room again. The node turns any panic on a
full disk into that exit. And a crash in the second before a `kill` goes unseen.

The checker was made stricter about a full disk's exit during this check. All records were judged again, with the same result.

The simulation of `sync` passed 10,000 new seeds, 910,000 to 919,999, each given as `KESTREL_SEED`. So did the store's model, with
`STORE_SEEDS`: each seed under one of its five mixes of faults, in turns of 20. Fuzzing was [not repeated](fuzzing.md#after-the-decoders-changed) at full length, nor were the power cuts.

## Earlier checks

| Commit | Seed | Passed | Slowest duty | |
|---|---|---|---|---|
| before `63898ec` | `one` | **10 of 27** | 238 s | All 17 failed on `duty`, while other work overloaded the machine. Early runs also found [bugs](../testing/faults.md), since fixed |
| `63898ec` | `one` | 37 of 37 | 4.7 s | The same scenarios, limits and seed, but other code and less load |
| `405bb1a` | `two`, `three`, `four` | 9 of 9 | 4.2 s | `random-*` alone |
| `64bafcd`, `9dc6903` | `7f711aea` | 38 of 38, 14 of 14 | 5.2 s | The first by an outsider, who also [tightened two checks again](../testing/faults.md#where-the-checks-themselves-were-wrong) |
| while collectors were built | | **4 missed `duty`** | | On an overloaded machine, three of them twice. They were run again unchanged on a quieter one, which proves little |
| `efd0414` | `b0fd18bf` | 43 of 43, 20 of 20, 9 of 9 | 5.5 s | As the first three columns above, with 10,000 seeds of each simulation |
| `553c9fe` | `f95544d1` | 20 of 20, 9 of 9, 1 of 1 | 6.3 s | The second and third columns and `collectors`, after a newcomer's rest became a minute |
| `553c9fe` | `f95544d1` | **1 of 2** | | With just f + 1 older validators, a leader 4.2 s old **broke `settles`**. It [lacked a connection](../network/dialing.md#when-both-sides-start-together) to one of them. That is mended, and the run became `elders` |

`promises.md` at `aee5635` has their full figures. The checker computes the roots of 20 million accounts at 115 heights in 32 s, on eight processes.

## Power cuts

`scenarios/power-loss.toml`, attached to 16 separate machines whose unsynced writes are dropped, 50 to 150 ms apart. It cuts a
joiner as it fills, then everyone, then everyone again with five disks removed for good, and reads every block back.

| Commit | Size | Result |
|---|---|---|
| `290019f` | 20 million accounts, 3,000 a second, one core | **Failed.** After the last cut no block was made for 70 s ([the cause](../consensus/block-size.md)) |
| `691cbc4`, `f6b63a5` | the same | **Failed `duty`.** Blocks came again within 3 s, but at 0.45 and 0.65 a second, behind a backlog. Not solved. The checker did not judge these records, which end early |
| `f6b63a5` | 5 million, 1,000 a second, one core | **Broke `keeps-state`**: the joiner lost 7% of the state. All else held, with duty within 7.1 s |
| `9dc6903`, with the fix | 5 million, 1,000 a second, four cores | Every promise was kept: 34 faults, 277,487 transfers, 104,822 answers, 8,178 votes, 2,794 blocks read again. Duty within 8.9 s |
| `a257593`, but for one line | 20 million, 3,000 a second, one core | **Failed `duty`**: two validators had a vote 1.02 and 1.12 s late while the chain [caught up](../mempool/backlog.md), and took 23 s. A third report was false: the lab had seen a cut 1.3 s late |
| `6d19951` | the same | **Ended early.** We had planned the first cut 7 s sooner than before, and the joiner did not hold 30% by then. Another run never began, for a mistake in its set-up |
| **`30583e4`**, with the cuts at their earlier times | the same | **Every promise was kept**: 745,987 transfers, 95,252 answers, 7,431 votes, 2,519 blocks read again. Duty within 3.1 s |

In the last run the joiner had one late vote of 24 both before and after its own cut. The lab also times each `recover` step anew, and its slowest was 13.1 s.

The [herds among 300 validators, and the 1,000 machines](benchmarks-until-385e602.md#what-the-checker-says), broke no promise but `duty`, which a single late vote among tens of thousands is enough to break.
