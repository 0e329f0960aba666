# Skipped blocks and flat paths, attacked

No node gave a wrong answer or voted for a wrong root. But a node that skipped blocks threw its own fill away, and a far follower never became complete. That is mended.
Two faulty leaders of seven still keep a joiner on 50 Mbit/s off duty.

An independent tester (a model) used the simulator of `sync`, and networks of 4 to 12 nodes on six cores of a busy machine, with builds from `94f8f2c9` on. The checker judged each record.

## A skip threw the fill away

A chunk is asked for under one root, and stored under a later one. That works because each block's own paths lead from the new root down to all that has not changed.
[A skip](../joining/certified-parent.md#skipping) fetched those paths only for keys that the store held already. So a chunk that was under way hung below new hashes, and counted for nothing.
One that was stored between the skip's look at the store and its jump was masked, and `fill` fell. So did it for a query's path. No test had skipped a block while the fill ran.

In the simulator, with a million leaves (37 MB) and a block a second:

| Keys a block, link, round trip | Executing | Skipping | Skipping, mended |
|---|--:|--:|--:|
| 6,000, 200 Mbit/s, 150 ms | 3.7 s | 6.5 s, 70 MB | 5 s |
| 2,000, 48 Mbit/s, 100 ms | 8.5 s | 39 s, 175 MB | 9 s |
| 2,000, 20 Mbit/s, 300 ms | 33 s | 13% after 200 s, 369 MB | 23 s |
| 400, 10 Mbit/s, 600 ms | 39 s | 37% after 200 s, 106 MB | 44 s |
| 200, 5 Mbit/s, 100 ms | 82 s | 105 s, 48 MB | 79 s |

The first and last columns took 37 MB each. The last counts whole blocks, so it is up to a second too high.
On real nodes, two followers on 20 Mbit/s and 300 ms were not complete after 120 s, and `fill` fell 116 times. With the fix they took 34 and 37 s.

**The fix** (`crates/sync/src/changes.rs`): a skip asks the fill what it has queued or in flight, and fetches those paths too. Until the head has moved, the fill scans for nothing more, and no query's paths are stored.
Offers are not taken from a version older than the last skip.

| Option | Why not |
|---|---|
| Never skip while the fill runs | A follower is incomplete only then, so it would gain nothing. Not built |
| Whole paths for some parts ahead of the fill, as a margin | The race would be rare, and not closed. Not built |
| Pause background work, as an execution does | That pause is bounded, and does not hold back what queries store. Not built |

## A skip beside the log of paths

After the fix, a validator's `fill` still fell by about 0.0001 in the skips that followed a power cut, in three runs of three. Our first guess was a fold that ends between the look and the jump.
We made folding wait for the skip, and dropped that, since the store had meanwhile learnt to keep its report in that case. Two of the three runs had that change, so it was not the cause.

In a closed slot a skip's paths go to the log, which hides the cells that they keep current until the fold. The report now stays there too, and a test shows that the fold brings all of those keys back.
With that, the three seeds and a fourth kept every promise, on the tests' build.

## Two faulty leaders

`scenarios/attacks/leaders-waste.toml` asks for duty within 15 s. It had taken 10 and 11 s while blocks were held back for joiners.

| The joiner's link | Accounts | Duty | Votes on time |
|---|--:|--:|--:|
| 50 Mbit/s, as written | 2 million | None in 75 s | 41% |
| 50 Mbit/s, two other seeds | 1 million | None in 75 s | 45 and 66% |
| 100 Mbit/s | 2 million | 14.6 s | 100% from then on |
| 200 Mbit/s | 2 million | 1.5 s | 100% |

Each ran once. The late votes waited for paths, and the full nodes' took 300 ms at most but for one in a hundred. The block after two failed turns has 8,000 transfers, and more follow at once. This stays open.

## What held

- **Real nodes, each once, without limits on time:** two colluding leaders with forks and wrong roots; a leader that stalls finality; peers of which all but one lie or stall; new joiners among peers of `728ee5cb`, and the reverse;
  a quorum of one complete validator and two blank ones; followers that mend after a jump; 8 million accounts; and `crowd.toml`. Most had pauses of 1 to 3 s, fees, epochs of 12 blocks, and busy, new and ground accounts.
- **The trie:** 20,000 cases of each property in `tests/paths.rs`, with a new one for replies of any true shape, from two versions, or with a flipped bit.
- **The simulator:** 480 seeds of `tests/sim/skips.rs`, which mixes skips, votes past a parent, rival blocks, queries, a liar and restarts.

A first round of five networks at once starved the six cores, so that blocks were up to a minute apart. It broke only promises of time, and `keeps-state` as above. Blocks of over 10,000 transfers, and the real size, were not tried.
