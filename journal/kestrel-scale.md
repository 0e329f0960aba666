# Kestrel's own size

**The target.** A joiner on 4 cores and 1 Gbit/s joins 1.5 billion accounts at 15,000 transfers a second, is on duty within 5 s, and votes on time in 99% of 300 blocks.

**This entry is from before [hints](hints.md) and [the present store](store-cells.md), which [meet the target](../docs/benchmarks.md#at-the-real-size).** At the time it was missed. In the last two runs the joiner was on duty after 2.8 and 3.6 s, but only 96% and 95% of its votes were on time, and the chain carried 14,300 and 14,500 transfers a second at 0.91 blocks a second.
At first it was 72%, with no 30 in a row, at 11,900 and 0.70. [The later runs](#the-later-runs) come after the first six.
A real state of 100 million accounts on disk passes through to `complete`.

## What is simulated

| | |
|---|---|
| Real | The joiner: the default build, without the seed. The root, which is the hash of a trie of 1,500,025,482 leaves. Every witness, proof and chunk of the fill. Signatures, consensus, and TCP over emulated links |
| 1,493 million accounts | Are *filler*: random keys with no address behind them, so nobody can pay or query them. The three full nodes compute them when they are read |
| 7 million accounts | Have addresses, and lie among the filler. Cold probes ask for 700,000 of them that nothing else touches |
| Senders | Are 6 million of those, each in turn, because 75 million key pairs would take twenty minutes of CPU to make. None repeats in 400 s, so for a cache this is a little harder than 75 million hot senders |
| Receivers | 80% are drawn from 75 million addresses, 18% from 1,425 million, and 2% are new. **None is in genesis**: its first payment inserts it. Its path is about as deep as a present key's |
| The full nodes | Hash where real ones would read a cold disk, and are not pinned. Their times say little of a real full node's |
| The network | Is four validators on one machine, 50, 100 and 150 ms from the joiner. So the joiner leads one block in four, not one in 300. Ten versions are kept, not 120, and from run 2 on every node has `cache_mb = 1024` |

These runs had the earlier store, and a filler inside it, as follows. [The present filler](filler.md) lies under the store.

The trie is cut at depth 26 into cells of 22 leaves on average. A cell's keys come from ChaCha8 and their number is Poisson, which gives the shape of hashed addresses. A file of 2.7 GB
holds the real keys and the hashes of every third level from there up; making it took 9.6 minutes of CPU. A full node's store is really a joiner's, with only the paths that blocks have
touched. Each hole in it is therefore as it was at genesis, and `Version::cut` has the filler compute it and merges it by hash. Nothing outside the store knows.
A test compares such a store, block after block, with one that holds every leaf.

Only reasoned, and not built: cells at depth 24, which make the file a quarter as large and each key four times as dear; and computed *pages* behind special links, which would
have put the filler into pruning and written two more full pages for each key.

## The runs

One shared machine of 32 cores, which was never idle. *Load* is its one-minute load average, to which a run itself adds about 12. One seed throughout, so that the file could be kept.
Runs 1 to 4 were stopped by hand once they had clearly failed. The joiner was pinned to four cores, which other work could use too.

| Run | Load | Offered | Blocks, transfers a second | First vote | Votes on time | Vote p50, p99 (full nodes) | Fill |
|---|---|---|---|---|---|---|---|
| 1. As it was | 91-111 | 15,000 | 0.37, 2,861 | 4.28 s | 65% of 23 | 901, 1584 ms (504, 2572) | 383 MB |
| 2. With a and b | 32-58 | 15,000 | 0.65, 5,686 | 3.34 s | 73% of 26 | 869, 1333 ms (587, 1194) | 287 MB |
| 3. And c and d | 85-105 | 15,000 | 0.66, 8,569 | 4.20 s | 63% of 35 | 885, 1330 ms (521, 1074) | 510 MB |
| 4. The same | 24-31 | 15,000 | 0.70, 12,161 | 3.75 s | 60% of 40 | 946, 1500 ms (427, 906) | 1,045 MB |
| **5. And e, with a ramp** | 16-80 | 15,000 | 0.70, 11,889 | 2.85 s | **72% of 272** | 893, 1517 ms (436, 978) | 4,765 MB |
| **6. The same, less load** | 7-23 | 10,000 | 0.97, 10,012 | 1.73 s | **94.7% of 300** | 577, 1242 ms (303, 909) | 5,432 MB |

None of runs 1 to 5 has a time to duty, which takes 30 on-time votes in a row. Run 5 was stopped after 272 blocks because the disk was filling. Run 6 missed none of its first 125 votes, and 11 of its 16 misses fell within 25 blocks, while
network tests ran on the same machine. Whether they were the cause is not known. In every run all probes were good, with a cold p99 of at most 157 ms,
and no answer or vote was wrong. No run has `8ac533a`, which spreads bursts and makes the fill give way after a slow vote; and they had an earlier form of (a) than `f6b63a5`.

## What was changed

No limit of the protocol broke: a witness of 40,000 keys goes in requests of at most 4,096, and the joiner's heap was about 3 GB. What broke was time. The changes were made together with
others on a noisy machine, so the table does not show what any one of them is worth.

- **a.** A proposer's oldest candidates were those already in the parent block. It now passes over them, and run 2 also has the governor of [pacing.md](pacing.md).
- **b.** A partial proposer imported its witness and then stored it again with the block.
- **c.** Ahead of its turn the joiner fetched up to 80,000 keys, of which 50,000 or more came too late, while a vote waited for the same cores. It no longer fetches ahead when 8,000 transfers wait.
- **d.** An update of 8,000 leaves or more is hashed on several cores. From witness to root took 20 µs or more for a transfer in run 2, and 6 µs in run 5.
- **e.** A proposer reads its candidates' accounts in one ordered walk.

A wrong guess: that the backlog from the chain's cold start was what kept it slow. With the load rising over 20 s, run 5 fell behind all the same.

## Where the time goes

Medians in run 5, where the backlog made most blocks full, at 20,000 transfers:

| The joiner's vote | ms | | A full node | ms |
|---|---|---|---|---|
| Holes found and asked for, at | 222 | | Executing a block | 304 |
| Witness here and verified, at | 530 | | Building one, before coding and syncing it | 706 |
| Merged, at | 600 | | Storing its state, on one thread | 834 |
| Root computed, at | 765 | | The same on the joiner | 795 |

A witness is about 9 MB. The chain is slow because a leader starts to build only when the parent is notarized, so building, spreading and executing add up to 1.4 s. Blocks then fill up, and a
full block leaves the joiner no margin. The profile is flat and mostly cache misses. Not tried: building while the parent is being voted on, and storing a block on several threads.

## The fill, and an estimate

Run 5 fetched 12.2 MB a second and held 9.4% of the state after 390 s. At 37 bytes an account the whole is 55 GB, so **completing would take about 70 to 75 minutes**. Run 6 fetched 17.3 MB a second and held 10.4% after 314 s, which implies 50 to 53 minutes.
These are straight lines through the first tenth or so. The link alone would allow 7.5 minutes. The limit seems to be the store's one writer, which blocks keep busy for more than half of the time.
The joiner's log had reached 22 GB by then, which points to over 200 GB for the whole state.

## The later runs

Since run 6 the next block is built early, nodes are hashed sixteen at a time, a large block is stored on several cores, and [a witness is asked for by name](witness-by-name.md). Again they came together.
The joiner had four cores and the three full nodes shared eighteen, none of them to themselves. The stores were in memory, which limited runs 9 and 10 to 230 blocks. All were offered 15,000 a second.

| Run | Load | Blocks, transfers a second | First vote; duty | Votes on time | Vote p50, p99 (full nodes) | Fill |
|---|---|---|---|---|---|---|
| 7. `8909593`, a trial | 28-237 | 0.96, 8,875 | 2.30; 10.0 s | 98.4% of 62 from duty on | 550, 1059 ms (423, 963) | 1,473 MB |
| 8. `de6c16d` | 36-130 | 0.97, 10,281 | 1.60; 11.3 s | 286 of 289 from duty on | 512, 1034 ms (393, 802) | 7,079 MB |
| **9.** `2a22532` | 25-40 | 0.91, 14,287 | 2.83; **2.83 s** | **96.1% of 231** | 672, 1163 ms (417, 843) | 3,041 MB |
| **10.** The same | 27-41 | 0.91, 14,464 | 2.59; **3.56 s** | **94.8% of 229** | 678, 1228 ms (409, 852) | 3,106 MB |

Runs 7 and 8 look better only because the overloaded proposers made smaller blocks. In run 8 that left 908,000 transfers waiting at the end, which the lab reports as never final. No answer or vote was wrong in any run, and all probes were good.
Run 7 showed that one cold connection could halve the ranges asked for by name, which `de6c16d` mends.

What is left, by the medians of runs 9 and 10:

- **The joiner's own turn** comes 1.33 s after the block before, where a full node's takes 0.92 to 1.10. It must execute the parent (570 ms) and then fetch its own block's accounts by key (500 ms). It leads one block in four here, so that is most of the
  missing 0.09 blocks a second. The others then propose up to 20,000 transfers to catch up.
- **The witness** is whole 440 ms after the block, though the link needs about 130. Each of two or three servers must compute its part of the filler while it executes the same block: in run 8, serving witnesses took a full node nearly as much CPU as reading its own.
  With 200 servers each would cut a sixteenth, once (reasoned). From witness to root then takes about 90 ms.

Not tried: fetching a joiner's candidates while it still executes the parent, and a set large enough that the joiner seldom leads.

In runs 9 and 10 the fill took 12 MB a second, as it now stops after each slow vote, and held 6.8% after 275 s. **Completing would take 67 to 77 minutes**, by a straight line through the share or the bytes. In run 8, with smaller blocks, it took 22 MB a second, or about 40 minutes.

## 100 million accounts, all on disk

`scenarios/join-100m.toml`: default builds and settings, three full nodes of 4.7 GB each, 3,000 transfers a second, and a joiner on 4 shared cores and 1 Gbit/s. One run, before (a) to (e), at a load of 39 to 65.
The state fitted in the operating system's cache. More accounts might have fitted on the disk, and were not tried.

| Duty | Votes on time | Vote p50, p99 | Cold query p99 | Fill | Complete |
|---|---|---|---|---|---|
| 1.56 s, after 17.6 MB | 66 of 66 | 257, 864 ms | 83 ms | 3,676 MB, 55 MB a second | 66.8 s, and it passed the audit cut off |
