# The leader reads ahead

**A leader reads the accounts of waiting transfers from two turns before its own, and proposes only what is in memory when its block must be built.**
With [hints](hints.md), 16 machines of 4 cores carry 15,000 transfers a second on 1.5 billion accounts, where they had carried 9,600.
Reading ahead alone gained nothing on those machines. It is what makes hints true, and what sizes a block by what can be read.

## The problem

The next leader read and executed its parent, and then read and executed its own block. At `487d791`, on servers of 8 cores, that was
150 ms for the parent to arrive, twice 400 ms, and 45 ms to send: more than a second, with most cores idle. The chain made 0.90 to 0.93 blocks a second,
and a payment took 7 to 12 s at the median. The leader also waited up to 500 ms for accounts, and began twice its last build time before its block was due.

A scale model came first: seven real nodes, a tenth of the transfers, and sleeps in place of the work, mostly one run for each cell.
Cells give blocks a second; seconds from sending to final, p50 / p99; and the median vote in ms.

| | As at 15,000 transfers a second | As at 30,000 |
|---|---|---|
| As it was | 0.99, carrying only 12,700; 11 / 39; 548 | |
| Only the leader reads ahead | 1.00; 1.7 / 2.4; 576 | 0.44 |
| Hints, and a leader that waits for all its reads | 1.00; 1.5 / 2.2; 277 | 0.74 |
| Hints, and a leader that never waits | 1.00; 1.5 / 2.0; 279 | 1.00; 2.0 / 3.0; 474 |

## The design

- **Paths are read under the final head, and not under the parent**, which does not exist yet. A block reveals every path that it changes, and whatever it does not
  reveal is as it was. So one walk over the recent blocks' paths and those read ahead gives the proof under the parent (`Fragment::gather`, `sync/local/recent.rs`).
- **The leader after next** reads whatever waits in its mempool. Most of that goes into the parent, which it must read anyway.
- **The next leader** goes on from the arrival of the parent's body, while it executes the parent. It looks into its mempool at most 250 ms apart, and loads the new keys in batches of up to 8,192.
- **The cut** is when it chooses the transfers. That is its mean build time before the block is due, with no margin. An early block makes every payer in it wait,
  and a late one costs nothing in the long run, because [the next leader makes up the time](pacing.md).
- **What is not in memory at the cut is left to the next leader.** A joiner leads in the same way, and its reads are fetches.

## The runs

Sixteen validators on separate machines with 4 virtual cores, of which the slower half take twice as long as the others. Twelve compute their 1.5 billion accounts when they are read, at about 30 µs of CPU a key.
Four join blank after 30 s, 50 to 150 ms away on 1 Gbit/s, with the fill on. 15,000 transfers a second are offered from the first block. One run a row; the figures are of the 55 to 95 s after the join.
Every row also has other changes of that hour, to the store, the fill and the rule for a block's size.

| | Blocks, transfers a second | Sending to final, p50; p99 | Vote p50: full node; joiners | Joiners on time |
|---|---|---|---|---|
| Before (`db2b322`) | 0.92; 9,560 | 60 s, and growing | 431; 475 ms | 100% |
| Reading ahead alone (`cf026ec`) | 1.00; 9,140 | 47 s, and growing | 425; 570 ms | 95 to 100% |
| And hints (`b295b90`) | 1.05; 14,900 | 1.8; 3.6 s | 232; 370 ms | 94 to 100% |
| Batches in a row, and from two turns before (`825af6a`) | 0.94; 14,800 | 2.4; 5.4 s | 269; 480 ms | 82 to 87% |
| With the changes below (`57f8b4d`) | 1.00; 15,000 | 1.55; 2.76 s | 261; 268 to 340 ms | 100% |

## What we got wrong

**That reading ahead alone would do, as it had in the model.** The model's work was sleeps, which overlap for nothing. On four real cores the leader's reading competes with its reading of the parent, so
the two still stand in a row. Only hints move the parent's reading out of the way.

**That a slow leader should simply propose less.** A block holds what arrived between the last look of the leader before and the last look of its own. A fast leader looked last 150 ms before it proposed, and a slow one
or a joiner 900 ms before. So blocks of 3,000 to 8,000 transfers alternated with blocks of 21,000 to 28,000, and nearly every late vote was for one of those. Now the last look is at most 150 ms before the cut,
and loads that are under way get up to 150 ms beyond it. This is a bounded form of the wait that the model had rejected: that one waited for a whole backlog.

**That three loads at once are better than one.** They share the cores, so behind a backlog all three were unfinished at the cut: one leader chose 3,641 of 18,249 transfers.
A load now begins when the one before has ended, or has lasted 120 ms and so is probably waiting for a peer or a disk.

**That the leader can tell from its own loads what is ready.** To save a pass over the proof, it took only the transfers up to its first unfinished batch. One late batch then hid everything
behind it that was in memory already, and leaders proposed empty blocks in front of 17,000 and 35,000 waiting transfers. That made the fourth row worse than the third. The leader now asks the syncer which keys it has.

**That the leader after next should pass over the transfers that the parent will probably take.** It guessed their number from the grandparent, and after a large block it passed over all of them.
Guessing was needless, since a key that is in memory or on its way is not read again.

One plan was dropped before it was built: to join the paths read ahead to the parent's state as soon as that exists, so that nothing is left when the block arrives. The block's keys are not the hinted ones,
so its proof must be cut out in any case, or false hints would reach the store. Cutting it is the same walk as joining.
