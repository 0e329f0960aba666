# The long checks before the release

An hour's run was level and the upgrade was right. The checks found four bugs, one of them in the fence, and three are fixed.

Someone who wrote none of the product ran them, on four cores of a 32-core machine whose other cores and whose disk were busy. Unless a
row says otherwise, the build is a release build of `6fd42fcf`. `72d46cf6` has the three fixes, and ran as a debug build.

## What was found

**A newcomer vouched for a timeout that it could not vouch for.** The large model check failed in the setup that replaces a founder. No test run includes that setup.

1. Two founders of four sign the `finalize` of the handover, and are wiped. Nobody learns that it is final.
2. Both time out in that view, with a third. That is a quorum, but only one of it remembers its votes, so the view is rightly not dead.
3. The replaced founder catches up in the next epoch. It has lost no vote of *that* epoch, so it is a newcomer, and no longer blank.
4. It still claims its old timeout. Two now seem to remember, and the other wiped founder signs a `nullify` in a final view.

A vote withdrew such a claim, but becoming a newcomer, which is newer, did not. `Fence::claim` now leaves out a timeout from before the round at which the validator stopped being blank.
Clearing it once in `catch_up` would have missed an engine that times out in the old epoch afterwards. We saw this only in the model.

**`kestrel join` believed a part of genesis.** The chain id covers neither `protocol` nor `block_limit`. The digest covered only the first, and a bare chain id served as a digest too.
So the node that was asked could choose them, and the mesh would then refuse the new validator. We found it by reading, while listing the decoders. The digest now covers both, and a chain id is no digest.
Putting them into the chain id would have broken the earlier TypeScript client on new chains.

**A joiner's first restart synced the whole file system.** A blank node's state got the file that names its chain only at the second start, and so passed for
[a copy](../bugs/recovery/bug-copy-never-synced.md). That waits for every other program's writes: in the hour's run, such a restart took 27 s to its first answer.
The folder is now named before the start is stamped. Our first fix kept the new folder's own name from being synced, which an existing test caught.
The lab's emulated power cuts hard-link a node's files, and that also makes them look new, so such runs still depend on a quiet disk.

**Open: a node's own old transfers are refused for a moment after it jumps past a change of the set.** It believes a retired set's block only once headers link it to the newest set.
A request waits under a second for that, and just after a heal it took longer. The refusal is retryable and names truly what was searched, and the node found transfers again within 2 s.
But P26 has no such exception. We first blamed the busy machine, until all three cases had the same jump in their logs. Answering sooner would mean believing retired keys.

    cargo xtask faults --short --seed 6fece0bc --random 50 random-21 random-24 random-33

**Open, in the checker: `duty` takes a restored disk for complete if any earlier disk of that node was.** In the full `random-5`, a node was restored from a copy that held a few percent.
Then both complete nodes withheld the state, and the checker still demanded answers. The judge is unchanged.

## An hour under load

Five validators and a follower had 500,000 accounts, 600 skewed transfers a second with fees and no new accounts, ten queries a second each, and `history_blocks = 300`.
The links had an MTU of 1,500 and lost 0.1% of packets, and the kernel's counters showed QUIC in use. Every 275 s one validator was restarted, wiped, crashed, cut off or paused, in turn.
The seed was `hour-1`. We sampled every 15 s. These are the medians of one untouched validator, and the largest sizes of its folders:

| Minutes | Resident, MiB | Heap, MiB | Descriptors | Threads | `state`, MB | `chain` | `consensus` | `index` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 to 10 | 593 | 563 | 131 | 71 | 66 | 51 | 2.3 | 1.6 |
| 10 to 20 | 722 | 693 | 128 | 71 | 63 | 104 | 2.3 | 1.8 |
| 20 to 30 | 723 | 693 | 126 | 70 | 63 | 118 | 2.2 | 1.6 |
| 30 to 40 | 731 | 701 | 130 | 72 | 62 | 115 | 2.3 | 1.6 |
| 40 to 50 | 732 | 703 | 126 | 70 | 62 | 79 | 2.3 | 1.6 |
| 50 to 60 | 727 | 697 | 126 | 71 | 62 | 116 | 2.3 | 1.6 |

From minute 20 on, the medians of all four untouched validators' heaps were between 693 and 714 MiB, and the follower's between 433 and 441. A leak of under 10 MiB an hour would not show.
`chain` falls whenever a file of 1,024 blocks goes. The headers, which stay, are too small to see here.

The lab passed the run: 3,675 blocks, 2,231,616 transfers and 228,260 answers. The checker found no wrong root or answer, but failed it:

- `duty` and `true-margin`, for that one slow restart.
- `fates`, 5,759 times, since it assumes that nodes keep 3,600 blocks. We counted again by hand. No reply was false, and the only 11 refusals within 300 blocks came from the one validator just after a wipe or restart.

The longest gap between blocks was 19.8 s. The slowest votes waited for the disk, which the first batch of drawn runs was saturating.

## The upgrade from `385e602`

A default build of that commit made a chain of seven nodes, with 300,000 accounts, 200 transfers a second, fees and a change of the set. It left folders that were complete, killed under load, short of history,
partly filled, after a jump, and far behind. It also left 15 payments: `--once` files that were paid, never delivered, delivered unheard, beaten to their nonce or signed anew,
copies of some, and payments by `--no-wait`, by a killed command and by the TypeScript client. We then followed the changelog, with the switch to protocol 2, in three forms:

| Form | All complete, `6fd42fcf` | `72d46cf6` |
|---|--:|--:|
| As written | 17.0 s | 4.1 s |
| Each node's first 14 starts are killed, after 10 to 400 ms | 4.5 s | 4.2 s |
| The only whole state left is the one from before the jump | 19.1 s | 6.8 s |

Each time, every old block and certificate was unchanged and verified, every root matched a replay, and every node gave all balances rightly while the others were frozen.
No recorded vote contradicted another, and each payment was made once, though it was run again with both builds and with other records. The old TypeScript client worked, and so did twenty commands of the old
documents with either build, before and after the switch. That client's own 17 tests of a real network and of the guide passed on `72d46cf6`. Two failures were mistakes in our script. A folder in the middle of a rewind was not tried.

## Fault runs

The seed was `6fece0bc`. No scenario of the test suite used QUIC, so there is now one that does, `quic`, and every second drawn run has an MTU of 1,500.
The drawn runs had the short form, since a full one takes up to two cores for five minutes or more. From the third row on, the nodes' data was in memory.

| Runs | Conditions | Result |
|---|---|---|
| Full 0 and 1 | Beside the hour's run, with no idle core | Both broke `duty` 22 times, and nothing else |
| Short 0 to 15 | All at once on 18 shared cores. A sync took up to 0.8 s | 0 passed. 5 stopped at a change of the set. 14 broke `fates`: those that we read had starts that stalled for 8 to 45 s. Eight of them were cut off after five minutes |
| Short 16 to 31 | The same, with a load average of 1,000 | 17 had no block for 30 s after a restart, while a node got 6% of a core. The rest were cut off, and 21 and 24 broke `fates` as above |
| Short 17, to find its cause | Two at a time | Passed. The next change of the set was final 8 s after that restart |
| Short 32 to 49 | Two at a time | 17 passed. 33 broke `fates` as above |
| Short 1 to 31, but for 17, 21 and 24 | `72d46cf6`, two to eight at a time | All 28 passed. The conditions changed with the build, so that says nothing of the fixes |
| Full `quic`, 5 and 25 | MTU 1,500, with the limits on time | 5 broke `duty` as above. The others passed |
| 20 named scenarios, short | `72d46cf6`, MTU 1,500 | All passed |

Sixteen at once was our mistake. The checker judged every record, also those that were cut off, and none had a wrong answer, a fork, a second vote or a lost block.

## The model check and the fuzzers

The model's usual setups passed, as did those of two processes with one key. Nine of the ten large ones passed before the fix, and all ten after it, in 39.5 million states.

These new decoders had no target, and now have: CSV files, the digest of `join`, the answer of `/v1/headers`, and the reader of the votes of data format 2.
Still without one are the twins' notes and the files of `send`, which are JSON that serde reads, a QUIC ticket, whose certificate a library reads, and the names of seals.

The 13 targets with a new or changed decoder ran for eight minutes each, and the other 27 for 55 s, at idle priority and with libFuzzer's own random seeds. None failed in 97.5 million runs.
The fewest among the 13 were 174,000 for `store_frame`, and about 660,000 each for `csv_table` and `view_files_damage`.
