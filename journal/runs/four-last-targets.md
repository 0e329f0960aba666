# Four targets that had never been measured

**The deadline holds beside a backdating leader, and junk bundles from peers cost no turn. Among 38 million payments, 1,000 verified rows in 743 blocks take at most 1.7 s, also at a joiner.** Five minutes of overload are still not measured, and our store was slower beside its rivals than it had been.

An independent tester (a model) ran release builds of `ff1869b5`, unless another is named. The machine was shared, and **its host took 28 to 54% of all CPU time** in each sample for a quarter of an hour. It was not sampled during the junk, and had become idle
by the end of the statements. So no time here is a benchmark.

| Target | Result |
|---|---|
| Beside a backdating leader, no bundle is final above its `last_height` | Met: 16 such blocks got no honest vote |
| Junk bundles from peers cost no honest turn | Met, in one run of 40 s |
| 1,000 verified rows in 5 s, among 50 million | Met among 38 million: 0.2 to 1.7 s |
| The last 50 in 200 ms | Met with `--stale`: 19 to 132 ms. **Missed in 8 of 20 runs without it,** by up to 360 ms |
| Three times the capacity for five minutes | Not measured. The one run failed, on a starved machine |
| The three stores again | Only 20 million accounts. QMDB leads by 3.7 times to the root, which is a miss |

## A backdating leader

The adversary's `false_stamp` backdates one turn in six, and the late bundle of its `bad_body` has no funds and a wrong root. So [no earlier run](attacking-protocol-3.md) had a block whose only flaw was the height.
[`backdating-leader.patch`](../../checker/findings/backdating-leader.patch) makes a node that stamps each block ten minutes back and ignores `last_height`, and is otherwise right. One validator of four ran a test build of `86a7c62c` with it.

`backdating` in [`protocol_3.py`](../../checker/findings/protocol_3.py) gives that node funded bundles whose `last_second` passed a minute ago, and whose heights race with its next turn. The Python model executes every final block again.

| Run | Final blocks; backdated | Late bundles | Final, and of those at exactly `last_height` | Above it | Blocks proposed with one above it |
|---|--:|--:|--:|--:|---|
| 2 | 95; 18 | 312 | 130, 52 | **0** | 7, each refused by all three |
| 3, also with heights that had passed | 107; 18 | 338 | 130, 52 | **0** | 9, the same |

So a faulty leader does pay after `last_second`, as the protocol says it can. When all four ran the patch, the model stopped at an expired bundle, so the check can fail.

The first run failed by two faults of the script. The liar refused most bundles, since a mempool goes by the newest final block's time, and so none was final. And the script took each vote for a block that never became final for a fault,
though views timed out on this machine. It now offers bundles until the liar takes them, and forbids a vote in any view that an honest node refused for the height.

## Junk bundles from peers

`peers` in the same script calls the services `mempool`, `adopt` and `carry` of five nodes of `bfa59d47` from 16 addresses. A good bundle that came by each service alone was paid, so the calls are heard.

In 40 s there were 2,294 calls with 177,000 records of 13 kinds: stray seals and trailers, missing, short and foreign seals, shuffled records, 17 payments, a wrong policy, one signer twice, forgeries, both deadlines, and 16 of 16 without funds.
Half of the batches hid the junk among funded transfers, to pass the sample. Before each of 35 honest bundles, every leader got its payments with a spoilt seal and with none.

**All 40 blocks came, no node abstained or gave up a view, and no junk was final.** The command took 0.6 to 0.9 s, and 0.7 to 1.0 s before. Those 35 took 1.2 s at most. That was 0.6 MB a second, so it tests the rules and not a flood.

## A wallet's statement

`wallet` in the same script made 37,996,800 payments in 1,027 blocks, in bundles of 16 and with fees, on three validators and a follower with the index. Time ran out before 50 million. The follower had 5,557 MiB of blocks and 1,200 of index on a virtual disk.
The wallet was sent one payment for each block. The fourth validator then started blank with the fill off, and passed the questions on to the follower.

Each time is that of a whole `kestrel statement --last N --csv` over loopback, which verified every row. The script checked the amounts and the last balance. *Cold* means that the follower's files were dropped from the page cache before each command.

| Least and most of five, ms | 50 rows in 50 blocks | The same, cold | 1,000 rows in 743 blocks | The same, cold |
|---|--:|--:|--:|--:|
| Follower, `--stale` | 19, 29 | 60, 101 | 174, 190 | 704, 912 |
| The same, beside 52,000 payments a second | 29, 61 | | 289, 377 | |
| Joiner, `--stale` | 36, 61 | 106, 132 | 334, 399 | 1,099, 1,338 |
| Follower, with the poll | 99, **560** | 74, **275** | 284, 356 | 1,249, 1,701 |
| Joiner, with the poll | 42, **495** | 96, **243** | 375, 868 | 1,306, 1,691 |

**The miss is the poll,** by which the command proves that the balance is recent. A node polls at most every 500 ms, so a command waits for the rest of that time since the last one's.
These came at random pauses of up to a second. Back to back, in a small trial, nearly all took about 500 ms. A node with many clients is always in that case.

The state had only 3,500 accounts beside the blocks' leaves, so the proof of those leaves was cheaper than at the real size. An account with a tenth of all rows took 30 to 45 ms for 50 and 256 to 315 ms for 1,000, cold and at the joiner.

## Five minutes of overload

[`overload.toml`](../../scenarios/targets/overload.toml) has four full validators at the real size, on three cores each, and a block limit of 15,000. Its clients offer 45,000 a second, send again what is refused or overdue, and send one request in 20 twice.
They never give up, so at any limit the backlog takes ten minutes to drain, and a run takes 17. Its tail has 300 a second for 605 s, and then half the capacity. Merges would write 51 GB by calculation, so the homes belong in memory on a small disk.

The one run had a limit of 5,000, on eight shared cores, and was stopped after 105 s of the surge. **It carried 632 a second, with gaps of up to 13.9 s and blocks that were 29% full.**
That says nothing of overload: the median payment already waited 23 s before the surge, at half the limit. A transfer cost 740 µs of CPU, and the lab's own packets were up to 781 ms late. Other networks on the machine halted too.
Late votes made blocks small, at times 250 transfers. No answer, vote or block was wrong in 68 blocks. The heap stayed at 5.4 GB while up to 197,000 transfers waited at a node, which is over the scenario's 5 GB from the start of the surge.

The scenario has no limit on the time of a refusal. Take that from the `submission` lines of the record.

## The three stores

    kestrel-peers --parts commit --accounts 20000000 --cores 20,21,22,23 --retain 60 --seed 11 --aging 100 --blocks 100 --turns 1 --stores STORE

They were built at `86a7c62c`, and first ran in turn, once each and without a cap on memory, on four cores that other work also used, and not always the same work. A first try at 80 million was stopped, since it would not have ended in time.

| 20 million accounts | Kestrel | nomt | QMDB |
|---|--:|--:|--:|
| Keys to root, p50; p99, ms | 146; 1,301 | 199; 343 | 53; 588 |
| CPU a block, ms | 205 | 712 | **30** |
| Written a block, MB | 4.6 | 67.7 | **1.2** |
| Disk; peak memory, GB | **1.2; 0.5** | 2.8; 2.7 | 2.3; 1.7 |
| Witness, MB | 2.39 | 2.74, or 2.38 packed | none |

The times to the root are three to eight times [the earlier ones](../state/peers.md#again-after-the-work-on-a-blocks-cost) on four reserved cores, so they replace none. The order of the medians and the sizes are as before.

They ran once more when the machine had become idle:

| 20 million accounts, no time lost to the host | Kestrel | nomt | QMDB |
|---|--:|--:|--:|
| Keys to root, p50; p99, ms | 48; 81 | not ended | 13; 37 |
| CPU a block, ms | 168 | not ended | 34 |
| Read from the disk a block, MB | 8.6 | not ended | 1.0 |
| Verifying a witness and computing the root, ms of CPU | 46 | not ended | none |

**Kestrel was slower than before: 48 ms to the root and 168 of CPU, against 17.8 and 74. QMDB had hardly changed, so it leads by 3.7 times, where the aim was two.** The cause was not found.
Kestrel now read 8.6 MB a block from the disk, where its files had been in the page cache. That cannot explain the witness, which took 46 ms against 14 to 23. Nobody has profiled it, or tried an older build on this machine.

## The adapted scripts of old bugs

The same tester read [`old-scripts.patch`](../../checker/findings/old-scripts.patch) beside the originals, and ran none. All are as strict or stricter, but for these:

| Script | Why it is weaker | What covers the cause |
|---|---|---|
| B10 | A new chain needs no old handovers, so it goes on even if a restore drops them | `a_restore_has_the_handovers_although_both_of_their_files_are_damaged`, with rot and not read errors |
| B12 | It makes the true backup anew at height 20, so the false piece of height 12 need not be the newer one | `newer_pieces_of_another_chain_hide_no_true_ones_from_their_node_or_its_peers` |
| M6, the payroll of M10, and D1's last lines | The true total refuses the file however its row is read | That is [the design](../clients/payroll-totals.md). M10 still tests the reader through three other commands |
