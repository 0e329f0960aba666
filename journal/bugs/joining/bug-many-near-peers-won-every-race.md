# Many near liars got every stripe and every race

**Twenty near peers that sent right data late made every large witness take over a second.** A slow witness is now raced against a peer that is drawn at random.
At most the first is then late. **That rest is open** for dozens of liars. [Earlier hedges](../../joining/sharing-by-pace.md) ended it for five on a link of 100 Mbit/s.

**How it showed.** [A simulation](../../joining/luring-peers.md#what-remains) had shown it, and a review of the journal found that it had neither an attempt nor a test.

**Cause.** A witness goes to the twelve nearest peers, and a stripe was raced against the nearest of the rest. With more liars than that, no race was won, so nobody was ever late or blamed.

**Fix.** The rival is drawn from those with the best record. That now counts old strikes, since a liar passes its trial of one key at once. When a race is won, the other stripes go to the peers that have delivered in this job,
and not to the nearest.

We simulated twelve witnesses of 30,000 keys among 500,000 leaves, with 15 honest peers at 50 to 150 ms and the liars at 1 ms. A witness is late from 800 ms. The last column has up to six seeds, and the others three.

| Liars and link | Late before | With the record alone | With the draw too |
|---|--:|--:|--:|
| 12, a gigabit | 0 | 0 | 0 |
| 20, a gigabit | 12 | 12 | None with four seeds, and the first with two |
| 45, a gigabit | 12 | 12 | 2 to 4, all among the first four |
| 5, 100 Mbit/s | The first | The first | The first |

**Cost.** A drawn peer is farther away. Beside twelve liars the first witness took up to 737 ms, where it had taken 538.

**What remains.** A liar looks honest until it is first late, and a draw may meet another. Racing all stripes at once would find an honest peer sooner, but would double the load of servers that are only busy, so we did not build it.
At 100 Mbit/s a witness takes 560 ms with no liar, so the 250 ms until a race are already too many. Strikes fade, so a liar that serves well for a while gets another chance.

**Tests.** `twenty_lying_peers_that_are_by_far_the_nearest_are_found_out`, and `forty_five_such_peers_are_found_out_too` with a planted bug. `forty_five_lying_peers_that_are_by_far_the_nearest_make_no_witness_late` is expected to fail.
