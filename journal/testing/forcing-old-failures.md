# Forcing the failures that nobody had explained

**Starving or cutting off nodes repeats most of them. The two halts near height 30 stay unexplained.** The runs of nodes used a release build of `c3895d9d`, once each.

## The halts near height 30

Four loaded validators all met the same fault at height 10.

| Fault | The chain stood at | Four blocks after its end took |
|---|--:|--:|
| Writes of the state wait 70 s | 26 | 2.5 s |
| Syncs of the state wait 70 s | It went on | 4.0 s |
| Syncs of the blocks wait 70 s | 10 | 2.3 s |
| All syncs wait 40 s | 10 | 2.5 s |
| No thread can be started for 2 s, or one in ten for 20 s | All four ended, with an error that names the limit | |

No stall outlasted its cause. Every vote starts threads, so a host that runs out of them for a moment ends all its validators. The host of the second halt did run out at times, so that is our best guess for it, but no log is left. A halt at 32 would also fit writes that stall from block 17 on.

By reading, we ruled out the store's second crown, which only an unchanged root gets, and tokio's sharded queue, which is off. A store that opens slowly stops its node at 48 blocks, not 32. [The starved joiner](../bugs/joining/bug-starved-fill-never-ends.md) has its own entry.

## The test of the chain whose name was lost

We ran that crate's integration tests nine times, with 48 at once on one core, and cut each run off after 400 s. Five tests failed. The old suspect, `followers_come_to_relay_so_that_a_validator_sends_few_copies`, failed twice, and `a_large_set_finds_new_aggregators_when_a_third_goes_down_with_the_old_ones` six times. Three tests in `copies.rs` failed eight or nine times. The two failures whose messages we read were waits that ran out. So load does fail the suspect, but it is not the only candidate.

## The margin among 300

Among 22 validators, the true margin was 6 or 7.

| One node | Its own margin | The others' |
|---|---|---|
| Loses 30% of its incoming packets | 7 | 7 |
| Loses 70% | 1, 6, 4 and -3, from 20 s on, and it did not vote | 6 or 7 |
| Runs for 5 ms a second | 7 | 6 or 7 |
| Cannot sync | 6 or 7 | 6 or 7 |

Heavy loss gives what [the two nodes among 300](../recovery/showing-that-nothing-is-lost.md#the-margin-among-300) showed. The node counts too few, and is right again 4 s after the loss ends. The judge excuses only losses that the lab has caused. Before the first block, 14 validators of a quorum of 15 said -15.

## The three drawn runs that broke P26

`random-21`, `-24` and `-33` of the seed `6fece0bc` still draw the same faults as when they failed. With a release build of `4a41373f`, on four busy cores, all three passed, once each.
A first run of `random-24` ended at once, since we had given it a build without liars.

Their cause [was known](../recovery/showing-that-nothing-is-lost.md#old-transfers-after-a-jump): after a jump past a change of the set, a node refuses its old transfers until headers link their blocks to the new set.
The slowest lookup that was answered took 1.7 s, where a lookup may wait 5 s. We did not force the rest of that bug on real processes, which takes a cut between the handover and the headers. Its expected failure does so in the chain's tests.

## Runs that were put down to load

| Run | On two cores | Both on one core |
|---|---|---|
| `short-history`, timed, seed `aaafb360` | Passed, with a pause of 1.5 s | The fill paused for 11.7 s, and `duty` broke four times, as it first had |
| `rotten-runs` | Passed, on a later development build | Not complete in 40 s, though every fill kept gaining |

In the failed runs, a node's threads had waited for the core 10 to 38 times as long as they ran. We did not force `power-cut-and-rot`, the run with liars or the eight drawn runs.
