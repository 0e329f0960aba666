# Showing that nothing is lost

The five reproductions of lost data, eleven rolling replacements and the upgrade all passed. One timed run missed its limits on starved cores, one drawn run broke P26, and one loosening stays.

The last [check](checking-the-new-recovery.md) had left two reproductions failed, and nobody had traced the false statuses [among 300](../runs/separate-machines.md#300-validators-the-second-time).
These runs used debug builds on three cores, one network at a time. The machine's load average was 60 to 280, and compilers and tests often shared those cores.
Their author also wrote the fixes below, so this is no independent check.

## The runs

The reproductions ran as first written, but for a flag that no longer exists, and a wait for `/health/ready` in the second. So they lacked the lower limit on blocks that `scenarios/replacing` has.
The checker judged their records too, without its limits on time.

| Run | Build | Seed | Result |
|---|---|---|---|
| `wiped-in-turn` | `c194c90c` | `05778e01ccd0aa6a` | Passed in 151 s |
| `wiped-in-turn-once-complete` | `c194c90c` | `30990527b65167f2` | Passed in 664 s |
| `wiped-in-turn-with-a-snapshot` | `c194c90c` | `e802b3436131dbdc` | Passed in 285 s |
| `two-rotten-backups` | `1bd55823` | `dadb8f9fd1f7d928` | Passed in 122 s |
| Three validators restored with `cp -a` | `1bd55823` | | No fork |
| `rolling-replacement`: five validators, 2 million accounts, 1,000 transfers a second, with the limits on time | Once `c194c90c`, then ten times with the fixes below, as each was made | `ce947fef`, `eef2ecd6`, `b3a095a1`, `80d2dcf3`, `a4454f06`, `66140150`, `ba0f988f`, `5748db89`, `46e9a228`, `a9b59e45`, `f0130d34` | 11 of 11 passed. Each node ended complete, and served every block |
| [The upgrade](../runs/checks-before-the-release.md#the-upgrade-from-385e602) of folders of `385e602`: complete, half filled, killed, after a jump and far behind | `1bd55823` | | All three forms were right, and complete in 5.1, 4.4 and 12.5 s |
| `short-history`, timed | `080031e0` | `aaafb360` | **Failed.** The fill paused for 14.3 s against 10, and `duty` broke four times. All ended complete |
| The same, planned before that result | `080031e0` with the wait for headers | `08c23c50` | Passed |
| `peers-dropped`, timed | The same | `04c04633` | Passed |

In the failed run a compiler had the same cores, which was our mistake. A node's threads waited up to 8.6 s for them in one second, votes were late, and so the fill gave way. The verdict stands.
A folder in the middle of a rewind was not tried.

## The loosenings

[The earlier table](checking-the-new-recovery.md#the-earlier-loosenings) still holds for the checker and the scenarios. No judge knows of rewinds, `short-history` and `peers-dropped` have their full state and load,
and `forged-census` sets no patience. The manual no longer has the weaker words on liars' delays, and we did not measure those.

**The last wait of `power-cut-and-rot` stays.** Without it the scenario passed three short runs of three, but it once failed three of 32, and nothing has changed that.
It then asks a node to know of rot that no read has met. Only reading the whole state at each start would pass it, and rot a second later would again be unknown. So P7 keeps its known gap.

## The margin among 300

The checker kept its first 100 complaints of each run. Those that we read say that a node counted 0 validators as signing, and all are from before the first block. That block waited up to 48 s for one starved machine.
The others had signed a `nullify` meanwhile, but only a vote for a block counted. So each said that 201 more must sign, when one was missing.

The statuses were not kept. At their rate, that span explains about 1,170 of the 1,209 complaints, and 745 of the 802. Later, outside the 28 s after a fault, the logs show only two nodes with a wrong count,
for about 10 and 30 s. Neither was voting, and both warned that their packets were being dropped. The margin is one node's view, and we left that.

A validator that has not yet voted for a block now counts once it has timed out, until the tip moves or a proposal goes by. With five of seven started, and one of those on a slow disk, the margin was -5 before and is -1 now.

The judge was wrong too: it demanded all who signed the first block, the starved one among them. Before that block it now demands those that had signed anything.

## Filling validators that led

Eight complete validators were 30 to 90 blocks behind. Such a node tells its peers that it is filling, so that it counts as no copy. The others then counted 193 complete ones, where 198 let the joiners rest.
To add "and keep up" to P22 would have weakened it. An outdated node now says so. It still rests and is no copy, but counts among the 2f. Only a unit test has tried that.

## Old transfers after a jump

A node that hears of a handover stops believing the retired set's blocks until headers link them to the new set. A lookup waited 900 ms for that.

| Change | By itself |
|---|---|
| Up to 3,600 such headers come on the urgent lane, and not behind the fill | With seed `6fece0bc`, `random-21` and `random-24` passed. **`random-33` broke `fates` once** |
| A lookup whose block is not linked yet waits up to 5 s, and searches again. No other lookup waits for headers | `random-33` passed, and no lookup timed out. Its slowest took 0.94 s |
| Go on believing those blocks meanwhile | Not built. A4 would allow it, but no block of a retired set is to be believed on its word |

We had blamed the lane alone. In the failed run the tip itself came 0.8 s after the lookup, and the headers within 0.5 s more.
A node that is cut off between the handover and the headers still refuses. Its blocks may be a forgery by the retired keys, which looks the same until the headers come, so any answer could be wrong.
The expected failure is `a_node_that_is_cut_off_just_after_a_missed_change_of_the_set_finds_its_old_transfers`.

## The full disk on which a node went on

[That entry](../runs/checking-the-last-build.md#the-full-disk-on-which-a-node-went-on) says that the failed run did not record its free bytes. It did: the script saves every status when a wait fails.
At the end of the 40 s, that node had 6,651,904 of 26,386,432 bytes free. So it had freed room after the cap, its disk was not full, and P35 did not apply. The script is unchanged.

## Faults of the tests

| Fault | Now |
|---|---|
| `duty` took a restored disk for complete if any earlier one was | It goes by the disk of which the snapshot was made |
| `fates` assumed 3,600 blocks of history | It reads `--history-blocks` |
| The lab computed roots without the filler's accounts, and so found them wrong | It computes none beside the filler |
| A power cut made hard links from memory to the disk | They lie beside the node's data. One run tried this and the last |
| Four decoders had no fuzz target | Each ran for a minute without a failure: 88,643 inputs for the files of `send`, and 1.5 to 2.7 million for the others. The library that reads a ticket gives the fuzzer no coverage |
| One test of the chain failed once under load, and its name was lost | The suspect counts the copies that validators send, and followers rightly turn to those when relays are slow. It is now a timed test, and the suite checks its bound on a made-up clock. It passed 12 times at idle priority, so it may not be the one |

## The rule in detail, at `fae65c84`

A node calls `held` and `kept` on its working set every 3 s. While it is short of copies, it also tries 12 other addresses in that time, learns more from each, and keeps calling those that help.
