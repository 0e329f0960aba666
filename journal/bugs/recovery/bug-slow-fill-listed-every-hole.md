# A slow fill had all of its holes listed

A healthy joiner whose fill was slow read all its partial cells and listed their holes in memory, again and again, though nothing could be rolled.
It now lists 64 unless some disk has a piece that may fill one. No answer was wrong, and nothing was lost.

## How it showed

In [a profile](../../runs/profile-of-a-node.md) of an overloaded joiner at the real size, `Holes::list` took 4.9 µs a transfer, or 2 s of a core, over half of it clearing fresh memory. That node was 20 s old.
Votes had throttled its fill, and a fill that stays under about 9 MB a second for 15 s counts as standing still. One on a thin link always does.

Each path that a joiner stores leaves about ten holes of 72 bytes in such a list. By that arithmetic, ten minutes at 15,000 transfers a second would have asked for about 10 GB. We did not run that.

## Two causes

- `Store::missing` counted each partial cell as one hole, read as many cells as its limit, and cut the list only then. A roll's limit is 12 million, and a cell has some twenty holes. It now stops reading once it has enough.
- A roll listed the holes before it knew whether any disk had a piece for them. Peers offer none of what they hold. With many holes, it now asks the same of its own disks and backups, and surveys its peers, which it would do next anyway.
  If nobody offers anything, the first few holes are swept, which names what is missing.

Every test of rolling has a small state, in which the list is short. `listing_some_holes_reads_far_fewer_cells_than_it_lists` covers the first cause. No test covers the second.

## What is left

A peer that claims to have a piece could still make a slow joiner list millions of holes at a time, [until the list had to be earned](bug-claimed-piece-listed-every-hole.md).
