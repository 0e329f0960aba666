# Kestrel's own size

> **Replaced.** The design that this entry describes is gone, or most of it. See [A store for 1.5 billion accounts](../state/store-cells.md).

- **Decision.** To test at the real size on one machine, the full nodes compute most of their 1.5 billion accounts from
  a seed. The joiner is an unmodified node.
- **Main figure.** The target was missed. The joiner was on duty after 2.8 and 3.6 s in the last two runs, but only 96%
  and 95% of its votes were on time. The chain carried 14,300 and 14,500 transfers a second, at 0.91 blocks a second.
- **Status.** Superseded. [Hints](hints.md) and [the present store](../state/store-cells.md) came later, and [meet the
  target](../runs/benchmarks-until-385e602.md#at-the-real-size).

The target is that a joiner with 4 cores and 1 Gbit/s joins 1.5 billion accounts at 15,000 transfers a second. It must
be *on duty*, which means casting 30 on-time votes in a row, within 5 s. And it must vote on time in 99% of 300 blocks.

At first only 72% of votes were on time, never 30 in a row, while the chain carried 11,900 transfers at 0.70 blocks a
second. This entry has those first six runs, then [the later ones](#the-later-runs). A real state of 100 million
accounts on disk did join all the way to `complete`. A *witness* is the state that the joiner fetches for one block, and
the *fill* is its background download.

## What is simulated

| Part | How it is made |
|---|---|
| Real | The joiner: the default build, without the seed. The root, which is the hash of a trie of 1,500,025,482 leaves. Every witness, proof and chunk of the fill. Signatures, consensus, and TCP over emulated links |
| 1,493 million accounts | Are *filler*: random keys with no address behind them, so nobody can pay or query them. The three full nodes compute them when they are read |
| 7 million accounts | Have addresses, and lie among the filler. Cold probes ask for 700,000 of them that nothing else touches |
| Senders | Are 6 million of those, each in turn, because 75 million key pairs would take twenty minutes of CPU to make. None repeats in 400 s, so for a cache this is a little harder than 75 million hot senders |
| Receivers | 80% are drawn from 75 million addresses, 18% from 1,425 million, and 2% are new. **None is in genesis**: its first payment inserts it. Its path is about as deep as a present key's |
| The full nodes | Hash where real ones would read a cold disk, and are not pinned. Their times say little of a real full node's |
| The network | Is four validators on one machine, 50, 100 and 150 ms from the joiner. So the joiner leads one block in four, not one in 300. Ten versions are kept, not 120, and from run 2 on every node has `cache_mb = 1024` |

These runs had the earlier store, with the computation of accounts inside it, as follows. [The present
filler](../state/filler.md) lies under the store.

The trie is cut at depth 26 into *cells* of 22 leaves on average. A cell's keys come from the generator ChaCha8, and
their number follows a Poisson distribution, which gives the same shape as hashed addresses do. A file of 2.7 GB holds
the real keys, and the hashes of every third level from the cells upwards. Making it took 9.6 minutes of CPU.

A full node's store is really a joiner's, with only the paths that blocks have touched. Each missing subtree is
therefore as it was at genesis. `Version::cut` has the filler compute it, and merges it by hash. Nothing outside the
store knows of this. A test compares such a store, block after block, with one that holds every leaf.

We rejected two variants by reasoning. Cells at depth 24 would make the file a quarter as large, but each key four times
as expensive. Computed *pages* behind special links would have involved the filler in pruning, and would have written
two more full pages for each key.

## The runs

All runs were on one shared machine of 32 cores, which was never idle. *Load* is its one-minute load average, to which a
run itself adds about 12. We used one seed throughout, so that the file could be kept. We stopped runs 1 to 4 by hand
once they had clearly failed. The joiner was pinned to four cores, which other work could use too. The letters refer to
the changes in the next section.

| Run | Load | Offered | Blocks, transfers a second | First vote | Votes on time | Vote p50, p99 (full nodes) | Fill |
|---|---|---|---|---|---|---|---|
| 1. As it was | 91-111 | 15,000 | 0.37, 2,861 | 4.28 s | 65% of 23 | 901, 1584 ms (504, 2572) | 383 MB |
| 2. With a and b | 32-58 | 15,000 | 0.65, 5,686 | 3.34 s | 73% of 26 | 869, 1333 ms (587, 1194) | 287 MB |
| 3. And c and d | 85-105 | 15,000 | 0.66, 8,569 | 4.20 s | 63% of 35 | 885, 1330 ms (521, 1074) | 510 MB |
| 4. The same | 24-31 | 15,000 | 0.70, 12,161 | 3.75 s | 60% of 40 | 946, 1500 ms (427, 906) | 1,045 MB |
| **5. And e, with a ramp** | 16-80 | 15,000 | 0.70, 11,889 | 2.85 s | **72% of 272** | 893, 1517 ms (436, 978) | 4,765 MB |
| **6. The same, less load** | 7-23 | 10,000 | 0.97, 10,012 | 1.73 s | **94.7% of 300** | 577, 1242 ms (303, 909) | 5,432 MB |

In runs 1 to 5 the joiner never reached duty. We stopped run 5 after 272 blocks, because the disk was filling up. Run 6
missed none of its first 125 votes, and 11 of its 16 misses fell within 25 blocks, while network tests were running on
the same machine. We do not know whether those were the cause.

In every run all test queries were answered well, and those that needed a fetch took at most 157 ms at p99. No answer or
vote was wrong. None of the runs has `8ac533a`, which spreads bursts and pauses the fill after a slow vote. They also
had an earlier form of change (a) than `f6b63a5`.

## What was changed

No limit of the protocol was exceeded. A witness of 40,000 keys is fetched in requests of at most 4,096, and the
joiner's heap was about 3 GB. The only problem was speed. We made these changes together with others, on a noisy
machine, so the table does not show what any one of them is worth.

- **a.** A leader's oldest candidate transfers were those already in the parent block. It now skips them. Run 2 also has
  the rule that [shrinks blocks after a stall](../consensus/pacing.md).
- **b.** An incomplete leader stored its witness, and then stored it again with the block.
- **c.** Before its turn to lead, the joiner fetched up to 80,000 keys. 50,000 or more of them came too late, while a
  vote waited for the same cores. It no longer fetches ahead when 8,000 transfers are waiting.
- **d.** An update of 8,000 leaves or more is hashed on several cores. Going from the witness to the root took 20 µs or
  more for each transfer in run 2, and 6 µs in run 5.
- **e.** A leader reads its candidates' accounts in one ordered walk.

We had guessed, wrongly, that the backlog from the chain's cold start was what kept it slow. In run 5 the load rose
gradually over 20 s, and the chain fell behind all the same.

## Where the time goes

Medians in run 5, where the backlog made most blocks full, at 20,000 transfers:

| The joiner's vote | ms | | A full node | ms |
|---|---|---|---|---|
| Holes found and asked for, at | 222 | | Executing a block | 304 |
| Witness here and verified, at | 530 | | Building one, before coding and syncing it | 706 |
| Merged, at | 600 | | Storing its state, on one thread | 834 |
| Root computed, at | 765 | | The same on the joiner | 795 |

A witness is about 9 MB. The chain is slow because a leader starts to build only when the parent is notarized, so
building, sending and executing add up to 1.4 s. Blocks then grow to their maximum, and a full block leaves the joiner
no margin. The profile has no hot spot, and consists mostly of cache misses. We had not yet tried building while the
parent is being voted on, or storing a block on several threads.

## The fill, and an estimate

Run 5 fetched 12.2 MB a second, and held 9.4% of the state after 390 s. At 37 bytes an account the whole state is 55 GB,
so **completing would take about 70 to 75 minutes**. Run 6 fetched 17.3 MB a second and held 10.4% after 314 s, which
implies 50 to 53 minutes. Both estimates are straight lines through roughly the first tenth. The link alone would allow
7.5 minutes.

The limit seems to be the store's single writer, which blocks keep busy for more than half of the time. The joiner's log
had reached 22 GB by then, which points to over 200 GB for the whole state.

## The later runs

After run 6 came four changes, again together. The next block is built early, trie nodes are hashed sixteen at a time, a
large block is stored on several cores, and [a witness is requested by the block's name](witness-by-name.md). The joiner
had four cores and the three full nodes shared eighteen, none of them exclusively. The stores were in memory, which
limited runs 9 and 10 to 230 blocks. All runs were offered 15,000 transfers a second.

| Run | Load | Blocks, transfers a second | First vote; duty | Votes on time | Vote p50, p99 (full nodes) | Fill |
|---|---|---|---|---|---|---|
| 7. `8909593`, a trial | 28-237 | 0.96, 8,875 | 2.30; 10.0 s | 98.4% of 62 from duty on | 550, 1059 ms (423, 963) | 1,473 MB |
| 8. `de6c16d` | 36-130 | 0.97, 10,281 | 1.60; 11.3 s | 286 of 289 from duty on | 512, 1034 ms (393, 802) | 7,079 MB |
| **9.** `2a22532` | 25-40 | 0.91, 14,287 | 2.83; **2.83 s** | **96.1% of 231** | 672, 1163 ms (417, 843) | 3,041 MB |
| **10.** The same | 27-41 | 0.91, 14,464 | 2.59; **3.56 s** | **94.8% of 229** | 678, 1228 ms (409, 852) | 3,106 MB |

Runs 7 and 8 look better only because the overloaded leaders made smaller blocks. In run 8 that left 908,000 transfers
waiting at the end, which the lab reports as never final. No answer or vote was wrong in any run, and all test queries
were answered well. Run 7 showed that one new, slow connection could halve the key ranges that are requested by name,
which `de6c16d` fixes.

By the medians of runs 9 and 10, two delays were left:

- **The joiner's own block** comes 1.33 s after the block before, where a full node's takes 0.92 to 1.10 s. The joiner
  must execute the parent (570 ms), and then fetch its own block's accounts by key (500 ms). It leads one block in four
  here, so that explains most of the missing 0.09 blocks a second. The other leaders then propose up to 20,000 transfers
  to catch up.
- **The witness** is complete 440 ms after the block arrives, though the link needs only about 130 ms. Each of two or
  three servers must compute its part of the accounts while it executes the same block. In run 8, serving witnesses took
  a full node nearly as much CPU as reading its own. With 200 servers, each would compute a sixteenth, once (reasoned).
  Going from the witness to the root then takes about 90 ms.

We did not try fetching a joiner's candidates while it is still executing the parent, or a set so large that the joiner
seldom leads.

In runs 9 and 10 the fill ran at 12 MB a second, because it stopped after each slow vote, and held 6.8% after 275 s.
**Completing would take 67 to 77 minutes**, by a straight line through either the share or the bytes. In run 8, with
smaller blocks, it ran at 22 MB a second, which would take about 40 minutes.

## 100 million accounts, all on disk

`scenarios/join-100m.toml`: default builds and settings, three full nodes of 4.7 GB each, 3,000 transfers a second, and
a joiner on 4 shared cores and 1 Gbit/s. One run, before (a) to (e), at a load average of 39 to 65. The state fitted in
the operating system's cache. More accounts might have fitted on the disk, and were not tried.

| Duty | Votes on time | Vote p50, p99 | Cold query p99 | Fill | Complete |
|---|---|---|---|---|---|
| 1.56 s, after 17.6 MB | 66 of 66 | 257, 864 ms | 83 ms | 3,676 MB, 55 MB a second | 66.8 s, and it passed the audit cut off |

## The rule in detail, at `fae65c84`

Few disks hold 1.5 billion accounts once for each node. There are three ways to test at that size on one machine:

- **`scenarios/real-size.toml`** stores them all. The full validators share their first state by hard links, and the joiner's
  files are in memory. It needs 18 idle cores, 103 GB of memory and 64 GB of disk under `--scratch`.
- **`scenarios/kestrel-scale.toml`** builds the full nodes with the feature `filler`, which [computes their accounts](kestrel-scale.md)
  when they are read. The joiner runs the default build. It needs 30 idle cores, 63 GB of memory and 50 GB of disk, and merging adds 17 MB a block for each full node. To hash the state only once, fix
  `--seed` and add `--filler-file=PATH` to `testnet_args`. A default build treats computed files as lost.
- **`kestrel-lab bench state --real-size --dir DIR`** [measures the store alone](../runs/benchmarks-until-fae65c84.md#the-store), and needs 70 GB of disk. It applies
  blocks to a full store, reopens and serves that with nothing cached, and then fills an empty one beside a block a second. Its `to_root` figures run from a block's keys to its
  root, and its `commit_cpu` figures include the later syncs and merges.
