# Asking for a witness before the block is here

Requests by name were removed in `e909db6`, when hints made them needless: [paths-in-memory.md](paths-in-memory.md).

**Problem.** On slow one-core machines a joiner's vote came 320 to 444 ms after the proposal at the median and up to 932 ms at p99, and with the fill off 1.7% missed their second.
Its log showed a row of waits: gather the block, find the holes (25 to 45 ms), send the keys, wait for a server that is executing the same block, merge 6,000 pieces, execute.
Every joiner's request was different too, so 99 joiners would have the servers cut 99 witnesses.

[witnesses.md](witnesses.md) had dismissed "name the block", because the server cannot know what the asker holds. That was a wrong guess about what is dear. The bytes are cheaper than finding out.

## The two designs

**By key** is what `a3b7186` does for every block: once the block is here, send each missing key with the depth of its hole.

**By name** (`2568741`): at the first sight of the proposal, ask for "block D, the keys that begin with these four bits", once for each sixteenth that the store lacks. The server keeps the request
until it has the block, and sends those paths from the root. The asker reads nothing of its store for them, and the 16 requests are the same for every joiner, so a server builds each reply once.
When the block arrives, those calls become the first calls of an ordinary job, so hedging, blame and asking again by key needed no new code.

## Measured

The lab with emulated links, 7 validators on one core each, 10 million accounts, 3,000 transfers a second, the fill off, 200 Mbit/s, peers at 50, 100 and 150 ms. The machine was busy (load 50 to 80 on 32 cores),
so **the two ways took turns by view within one run** of a minute, and share its noise. One run a row. From the proposal to the joiner's vote, in ms, leaving out its own blocks:

| | By key: p50, p90, worst | By name | Full nodes | Blocks, each way |
|---|---|---|---|---|
| Plain | 300, 380, 384 | **269, 308, 327** | 184, 245, 340 | 26, 27 |
| A loop takes half of the joiner's core | 385, 520, 669 | **301, 434, 553** | 184, 258, 428 | 25, 27 |
| MTU 1,500 | 367, 474, 685 | **299, 371, 507** | 247, 361, 550 | 27, 25 |
| 20,000 keys a block; 4 validators of about two cores, 20 million accounts | 735, 966, 1,040 | **620, 800, 842** | 422, 514, 618 | 16, 30 |

The slower the core, the more it gains. In the last row the leaders differ between the columns, as there are only four, so read it as "no worse".

**What it costs** is bytes. During a simulated fill of 8 million accounts the witnesses came to 21 MB, against 13 by key, beside a fill of 297. With the fill off the gap grows with every block.
On a link of 40 Mbit/s that was ruinous (otherwise as the first row; separate runs at a load of 90 to 140, 35 votes each, the first second or two included):

| | By key | By name, always | By name, as much as the link affords |
|---|---|---|---|
| Votes on time; p50 | 63%; 796 ms | **6%**; 1,500 ms | 51%; 876 ms |

So both stay (`269ecba`, `foresight.rs`). A range goes by name only while under 90% of it is held, and only as many go as the link has lately carried in 150 ms, or more for a larger block. That is about how long it would otherwise stand idle (reasoned, not
fitted). Time that a server owns up to does not count, or slow servers would be taken for a slow link. At first one block's time was enough, and the cold connections of a start then cut the very block of the first vote; it now takes three. No design makes 40 Mbit/s enough for 3,000 transfers a second.

With one near peer frozen twice and then killed, all 48 votes were on time. The worst witness took 456 ms, against 161 at the median.

## Considered, and not built

- *"I hold the top L levels."* Sixteen levels would save about a quarter of the bytes, 25 ms at 200 Mbit/s. But the asker must then read its store again, and be sure of L along paths that it does not know yet.
- *The leader pushes it.* The leader has the witness before anyone, but 99 joiners would take 240 MB of it a block. And a standing subscription saves nothing over asking: the request is there before the server has the block.

## The first two seconds of a join

With the fence, the first vote is in the second view after the start: one to two block times, plus one vote's delay. Finding the head took 0.25 to 0.6 s in the traces that we read, and the first fenced block is executed meanwhile, so neither is in the way.
We found no way to shorten the fence that does not trust a leader. Two things beside it were in the way:

- **A new engine skips a leader that it has not heard from**, as soon as it has heard from a quorum. A far leader's first vote can lose that race. The engine then never asks about the proposal, and the review began only with the
  certificate: in one trace 348 ms after the proposal, where 75 is usual. A review now opens on the leader's own vote (`d8d4963`). No test covers that, since all that changes is when the vote is cast. **It also opened a hole**: a faulty leader could have everyone
  execute a block on a parent that nobody had notarized. [A second reading](second-reading.md) found it, and `93d2cba` closed it.
- **The fill** had brought up to 25 MB by then: [fill.md](fill.md#before-duty).

When the first vote still came after 3 s, the machine's load was near 100 or far above, and in the one such start that we traced the chain itself had taken 2 s for a block.

The syncer also woke every 5 ms while anything was open. It now sleeps until the next thing is due (`53018ff`). Our first version woke when a chunk was due and sent two, and the test of the link's queue caught that.
