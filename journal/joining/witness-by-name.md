# Asking for a witness before the block is here

> **Replaced.** This design was built, measured and removed.

- **Decision.** A joiner asked for a block's *witness*, the state needed to execute it, by the block's name, at the
  first sight of its proposal. It did not wait until it had the block and knew the keys.
- **Main figure.** The joiner's median vote went from 300 to 269 ms, and from 385 to 301 ms with half of its core taken.
- **Status.** Removed in `e909db6`, when hints made it needless. See [paths in memory](../state/paths-in-memory.md). The last
  section, on the first two seconds of a join, is still true.

## The problem

On slow one-core machines, a joiner's vote came 320 to 444 ms after the proposal at the median, and up to 932 ms at p99.
With its background download (the *fill*) off, 1.7% of its votes took over a second. Its log showed one wait after
another. It collected the block, found which paths it lacked (25 to 45 ms), and sent the keys. It then waited for a
server that was executing the same block, merged 6,000 pieces, and executed. Every joiner's request was different too,
so servers would build 99 witnesses for 99 joiners.

[The first design](witnesses.md) had dismissed naming the block, because the server cannot know what the joiner holds.
That was a wrong guess about what is expensive. Sending needless bytes is cheaper than finding out which ones are
needed.

## The two designs

**By key** is what `a3b7186` does for every block. Once the block has arrived, the joiner sends each missing key, with
the depth at which its knowledge ends.

**By name** is `2568741`. At the first sight of the proposal, the joiner asks for "block D, the keys that begin with
these four bits", once for each sixteenth of the key space that it lacks. The server holds the request until it has the
block, and then sends those paths from the root down. The joiner reads nothing from its store for them. The 16 requests
are the same for every joiner, so a server builds each reply once. When the block arrives, those calls become the first
calls of an ordinary fetch. So retrying, blaming a peer, and asking again by key needed no new code.

## Measured

The lab with emulated links, 7 validators on one core each, 10 million accounts, 3,000 transfers a second, the fill off,
200 Mbit/s, peers at 50, 100 and 150 ms. The machine was busy (load 50 to 80 on 32 cores), so **the two ways took turns
by view within one run** of a minute, and share its noise. One run a row. From the proposal to the joiner's vote, in ms,
leaving out its own blocks:

| | By key: p50, p90, worst | By name | Full nodes | Blocks, each way |
|---|---|---|---|---|
| Plain | 300, 380, 384 | **269, 308, 327** | 184, 245, 340 | 26, 27 |
| A loop takes half of the joiner's core | 385, 520, 669 | **301, 434, 553** | 184, 258, 428 | 25, 27 |
| MTU 1,500 | 367, 474, 685 | **299, 371, 507** | 247, 361, 550 | 27, 25 |
| 20,000 keys a block; 4 validators of about two cores, 20 million accounts | 735, 966, 1,040 | **620, 800, 842** | 422, 514, 618 | 16, 30 |

The slower the core is, the more it gains. In the last row the two columns have different leaders, since there are only
four validators. So read that row only as "no worse".

**The cost is bytes.** During a simulated fill of 8 million accounts, which took 297 MB, the witnesses came to 21 MB by
name and 13 MB by key. With the fill off, the difference grows with every block. On a link of 40 Mbit/s that was
ruinous. These are separate runs of 35 votes each, including the first second or two, at a load average of 90 to 140.
The other conditions are those of the first row above.

| | By key | By name, always | By name, as much as the link affords |
|---|---|---|---|
| Votes on time; p50 | 63%; 796 ms | **6%**; 1,500 ms | 51%; 876 ms |

So we kept both ways (`foresight.rs` in `269ecba`). A key range was requested by name only while under 90% of it was
held. And only as many ranges went by name as the link had lately carried in 150 ms, or more for a larger block. That is
about how long the link would otherwise be idle (reasoned, not fitted). Time that a server reported as its own did not
count, or slow servers would have been taken for a slow link. At first one slow block was enough to lower that limit,
and the new connections at a start then lowered it for the very block of the first vote. So we required three. No design
makes 40 Mbit/s enough for 3,000 transfers a second.

With one near peer frozen twice and then killed, all 48 votes were on time. The worst witness took 456 ms, against 161
at the median.

## Considered, and not built

- *"I hold the top L levels."* Sixteen levels would save about a quarter of the bytes, which is 25 ms at 200 Mbit/s. But
  the joiner must then read its store again, and be sure of L along paths that it does not know yet.
- *The leader pushes the witness.* The leader has it before anyone else, but 99 joiners would take 240 MB from it for
  each block. A standing subscription also saves nothing over asking, since the request arrives before the server has
  the block.

## The first two seconds of a join

[The rule against signing twice](../consensus/double-signing.md) puts a joiner's first vote in the second view after its start. That
takes one to two block times, plus the delay of one vote. In the traces that we read, finding the newest block took 0.25
to 0.6 s. The block on which it may not yet vote is executed meanwhile. So neither delays the first vote. We found no
way to shorten that rule without trusting a leader. Two other things did delay it:

- **A new consensus engine skips a leader that it has not heard from**, as soon as it has heard from a quorum. A distant
  leader's first vote can lose that race. The engine then never asks about the proposal, and execution began only with
  the certificate. In one trace that was 348 ms after the proposal, where 75 ms is usual. Execution now begins on the
  leader's own vote (`d8d4963`). No test covers that, since it changes only when the vote is cast. **It also opened a
  security hole**: a faulty leader could make everyone execute a block on a parent that nobody had notarized. [A second
  reading](../consensus/second-reading.md) found that, and `93d2cba` closed it.
- **The fill** had already fetched up to 25 MB by then. It [now waits](fill.md#before-duty).

Whenever the first vote still took over 3 s, the machine's load average was near 100 or far above. In the one such start
that we traced, the chain itself had taken 2 s for a block.

The syncer also woke every 5 ms while any request was open. It now sleeps until the next thing is due (`53018ff`). Our
first version of that woke when one chunk was due and sent two, which the test of the link's queue caught.
