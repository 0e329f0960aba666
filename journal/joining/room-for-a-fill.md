# The room that a fill needs

- **Decision.** To keep a joiner's disk small, the store deletes a temporary file as soon as no kept version needs it,
  and postpones merging while the download (the *fill*) is fast. Repairing an old cell writes only its changed values.
- **Main figure.** In a scaled test, a joiner's disk peaks at **1.16 times its state**, down from 1.25. A long repair
  writes a seventh of what it did.
- **Status.** Current.

The store keeps the trie in small subtrees called *cells*. New cells go to *heap* files, and changed values (*edits*) go
to a log. A *merge* later writes both into the sorted file, or *run*, of their key *range*.
[ARCHITECTURE.md](../../ARCHITECTURE.md#how-the-trie-is-stored) has more.

## The problem

After 70 s at 1.5 billion accounts, a joiner had fetched 4 GB, but had 7 GB on its disk. Reading the code showed two
causes:

- Each block wrote 20 MB of partial cells, which the next path or the fill replaced. A range kept every heap that it had
  ever used until it was merged, and those partial cells shared heaps with the fill's cells.
- The fill's own records made the log look long, so merging ran at its full pace of 30 MB a block. It rewrote what the
  fill had just written, and both copies stayed for 120 blocks or more.

[Mending](../recovery/mending.md) an old state had a similar fault. It wrote each changed cell anew, so after an hour away the disk
would have had to hold most of the state twice.

## What was changed

1. A range counts its cells in each file (`store/tree/bases.rs`), and releases a file once its oldest version has no
   cell there. Recovery already skipped a record whose heap is gone, if a later record replaces it.
2. Partial cells go to other heaps than complete ones, just as a log-structured file system keeps hot data apart from
   cold.
3. Merging earns credit as blocks are written, and whatever the fill adds to the state is deducted from that credit.
   With a slow fill, or none, merging runs as before, so the log stays bounded.
4. When a complete but outdated cell is mended, it is read again and given edits. The first read has left it in the
   cache of cells.

We considered having the fill write runs in place of heaps. It would have to hold 14 MB of downloaded data in memory for
each range, under a root that keeps changing, and a restart would lose that data.

## Figures

The test `costs::a_fill_beside_blocks_needs_little_more_room_than_the_state` has 300,000 accounts. Its blocks change the
same share of them as ten minutes of blocks change of 1.5 billion. The table has multiples of the state's size.

| | Peak disk over the state | Written over the state |
|---|---|---|
| Before | 1.25 | 1.62 |
| 2 and 3 alone | 1.21 | 1.37 |
| **1 to 3** (`7c6ff60`) | **1.16** | **1.37** |

The log accounts for 0.11 of the extra 0.16. At the real size, cells are three times as large, and the partial cells of
the last two minutes stay as long as the old versions do. We expect about 64 GB there, for a state of 57 GB. Two minutes
into such a fill, 18 joiners each had 5 GB more on disk than they had fetched, whether they had fetched 5 or 12 GB.

On separate machines with 250 million real accounts, two joiners peaked at 13.2 GB and the full nodes at 12.2 GB,
including their block history. In that run, blocks change six times as large a share of the state each second as at the
real size.

Mending 5 million leaves in the simulation of [a short outage](../recovery/mending.md), one run each:

| Keys changed | 0.12% | 1.2% | 7% |
|---|---|---|---|
| Cells written anew: MB; CPU | 4.3; 0.19 s | 37.9; 0.64 s | 141.7; 2.06 s |
| **Edits** (`809c764`) | **0.6**; 0.19 s | **4.7**; 0.66 s | **21.9**; 2.11 s |

The price is memory: about 45 bytes for each changed account until its range is merged. Past the budget for edits,
mending waits for merging.
