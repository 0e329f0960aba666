# The leader reads ahead

> **Replaced.** See [streaming](streaming.md).

- **Decision.** A leader reads the accounts of waiting transfers from two turns before its own. When its block must be
  built, it proposes only the transfers whose accounts are in memory.
- **Main figure.** Together with [hints](../joining/hints.md), 16 machines of 4 cores carry 15,000 transfers a second on 1.5
  billion accounts, up from 9,600. Reading ahead alone gained nothing there. But it gives the hints their content, and
  it limits a block to what can be read.
- **Status.** Current. [A later entry](../joining/early-hints.md) changed the batches and the moment of the cut.

## The problem

The next leader read and executed its parent, and then read and executed its own block. At `487d791`, on servers of 8
cores, the parent took 150 ms to arrive, each execution took 400 ms, and sending took 45 ms. That is more than a second,
with most cores idle. The chain made 0.90 to 0.93 blocks a second, and a payment took 7 to 12 s at the median. The
leader also waited up to 500 ms for accounts, and began twice its last build time before its block was due.

We first built a scaled-down model: seven real nodes, a tenth of the transfers, and sleeps in place of the work. Most
cells of the table are one run. Each has the blocks a second; the seconds from sending to final, at p50 / p99; and the
median vote in ms.

| | As at 15,000 transfers a second | As at 30,000 |
|---|---|---|
| As it was | 0.99, carrying only 12,700; 11 / 39; 548 | |
| Only the leader reads ahead | 1.00; 1.7 / 2.4; 576 | 0.44 |
| Hints, and a leader that waits for all its reads | 1.00; 1.5 / 2.2; 277 | 0.74 |
| Hints, and a leader that never waits | 1.00; 1.5 / 2.0; 279 | 1.00; 2.0 / 3.0; 474 |

## The design

- **Paths are read under the newest final root, and not under the parent's**, which does not exist yet. A block reveals
  every path that it changes, and everything else is as it was. So one walk over the paths of the recent blocks and the
  paths read ahead gives the proof under the parent (`Fragment::gather`, `sync/local/recent.rs`).
- **The leader after next** reads the accounts of whatever waits in its mempool. Most of those transfers go into its
  parent block, which it must read anyway.
- **The next leader** continues from the arrival of its parent, while it executes that parent. It looks into its mempool
  at least every 250 ms, and reads the new keys in batches (*loads*) of up to 8,192.
- **The cut** is the moment when it chooses the transfers. That is its mean build time before the block is due, with no
  margin. An early block makes every payer in it wait. A late one costs nothing in the long run, because [the next
  leader makes up the time](pacing.md).
- **What is not in memory at the cut is left to the next leader.** A joiner leads in the same way, except that it
  fetches from peers.

## The runs

Sixteen validators ran on separate machines with 4 virtual cores, of which the slower half take twice as long as the
others. Twelve compute their 1.5 billion accounts on demand, at about 30 µs of CPU a key. Four join with empty disks
after 30 s, 50 to 150 ms away on 1 Gbit/s, and download the state in the background. 15,000 transfers a second are
offered from the first block. Each row is one run, and its figures are of the 55 to 95 s after the join. Every row also
includes other changes of that hour: to the store, to the download, and to the rule for a block's size.

| | Blocks, transfers a second | Sending to final, p50; p99 | Vote p50: full node; joiners | Joiners on time |
|---|---|---|---|---|
| Before (`db2b322`) | 0.92; 9,560 | 60 s, and growing | 431; 475 ms | 100% |
| Reading ahead alone (`cf026ec`) | 1.00; 9,140 | 47 s, and growing | 425; 570 ms | 95 to 100% |
| And hints (`b295b90`) | 1.05; 14,900 | 1.8; 3.6 s | 232; 370 ms | 94 to 100% |
| Batches in a row, and from two turns before (`825af6a`) | 0.94; 14,800 | 2.4; 5.4 s | 269; 480 ms | 82 to 87% |
| With the changes below (`57f8b4d`) | 1.00; 15,000 | 1.55; 2.76 s | 261; 268 to 340 ms | 100% |

## What we got wrong

**That reading ahead alone would be enough, as it had been in the model.** The model's work was sleeps, which overlap at
no cost. On four real cores, the leader's reading for its own block competes with its reading for the parent, so the two
times still add up. Only hints move the parent's reading out of the way.

**That a slow leader should simply propose less.** A block holds the transfers that arrived between the previous
leader's last look into its mempool and its own leader's last look. A fast leader looked for the last time 150 ms before
it proposed, and a slow one or a joiner 900 ms before. So blocks of 3,000 to 8,000 transfers alternated with blocks of
21,000 to 28,000, and nearly every late vote was for one of the large ones. Now the last look is at most 150 ms before
the cut, and loads that are under way get up to 150 ms beyond it. That is a bounded form of the wait that lost in the
model, where the leader waited for a whole backlog.

**That three loads at once are better than one.** They share the cores, so behind a backlog all three were unfinished at
the cut. One leader could use only 3,641 of 18,249 transfers. A load now begins when the one before has ended, or has
lasted 120 ms and so is probably waiting for a peer or a disk.

**That the leader can tell from its own loads what is ready.** To save a pass over the proof, it took only the transfers
before its first unfinished batch. One late batch then hid everything behind it that was already in memory. Leaders
proposed empty blocks while 17,000 and 35,000 transfers waited, which made the fourth row worse than the third. The
leader now asks the syncer which keys are in memory.

**That the leader after next should skip the transfers that the parent will probably take.** It guessed their number
from the grandparent, and after a large block it skipped all of them. Guessing was needless, since a key that is in
memory or on its way is not read again.

We dropped one plan before building it. It was to bring the paths that were read ahead up to the parent's state as soon
as that exists, so that no work is left when the block arrives. But the block's keys are not exactly the hinted ones.
Its proof must be cut out in any case, or false hints would reach the store. And cutting it out is the same walk.
