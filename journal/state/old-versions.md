# Old versions at a bounded cost

- **Decision.** The store keeps 120 old versions of the state. Each branch in memory now points straight to the old
  values of its two children, and every seventh level keeps its old hashes. Any trie node of any kept version then takes
  at most 127 hashes to compute, whatever payments came before.
- **Main figure.** An attacker had driven one lookup by hash to 15.5 s of CPU. It now takes 3.3 ms, and storing a block
  costs about as much as before.
- **Status.** Current.

A *cell* is a small subtree that is stored as one unit. A *range* is a subtree of some thousands of cells, which is
changed in place. The *head* is the newest version. [ARCHITECTURE.md](../../ARCHITECTURE.md#how-the-trie-is-stored) defines
the other parts.

## The problem

A range kept one list of the cells that recent blocks had replaced. To read an old version, the store collected all
later entries of that list, sorted them, and hashed every branch above them again. A request by hash did that for each
of 121 versions, under the range's lock and with no pause.

We had measured this only with random payments, which put about seven changes a block into each range of the real state,
and `SECURITY.md` promised 23 ms. An audit aimed all payments at addresses whose keys share their first 7 bits, which
takes 128 tries for each address. One lookup then took 1.8 to 2.6 s. A single validator that kept asking left a joiner
with 71% of its votes on time, and never on duty. A small state needs no such aiming, since all of it is one range. Two
other kinds of request also exceeded their stated bounds.

## The options

Only the last was built. The figures of the others are arithmetic, for 1.5 billion accounts, 30,000 changes a block and
120 versions.

| | Memory | Worst cost of an old node | Why not |
|---|--:|---|---|
| As it was: entries of 96 bytes for cells | 345 MB | every later change in the range | The attack |
| Sort or index that list by position | 345 MB and the index | every later change below the node | It removes the sorting, but not the hashing, which is the larger part near the top |
| Keep every old hash | about 2,400 MB | one lookup | Memory |
| Keep every fifth level | about 580 MB | 31 hashes | A node's heap is at its limit already |
| Find entries in a hash map or a B-tree | | | Each change would cost the writer further cache misses, for the sake of rare readers |
| **Keep every seventh level, in entries of 56 bytes, linked from the parent** | about 430 MB | 127 hashes | |

A node in memory has 48 bytes, of which a branch used five fewer than a cell. Those five now hold the number of the
newest entry for either child, and a one-byte stamp of the last write that changed anything below. Each entry links to
the one before, so it needs neither a position nor a height. The writer touches only nodes that it has just walked
through. The stamp lets a read one or two blocks back, which is the usual kind, skip whatever did not change. When the
stamp wraps around, a subtree is computed needlessly, and the result is the same.

A search by hash is now an iterator over versions, so the server can charge for it and pause between versions.

An incomplete node counted each partial cell as one entry towards the limit on a requested subtree, and so read up to
16,000 cells. It now counts their bytes. That broke a rule that the model test checks, which is that a truncated subtree
holds a prefix of the leaves. A block that is not yet final could add leaves beyond the point where reading had stopped.
So the read now reports how far it got.

## Measured

    cargo test --release -p kestrel-store --all-features dearest -- --ignored --nocapture

Each cell has the CPU time in ms before and after `2480d06`, or only after it. We measured after 120 blocks, on a disk
in memory. Each is one run, on a shared machine with a load average of 20 to 100. We stopped the old build during its
fourth row, after 16 minutes.

| Accounts | Shared bits | Changes a block | Storing a block | One unknown node | 4,096 paths at the head | At the oldest version | A partial node's subtree |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 200,000 | 0 | 6,000 | 7.5, 7.0 | 7,000, **3.5** | 38, 34 | 248, **39** | 170, **7.6** |
| 20 million | 0 | 6,000 | 16.8, 18.8 | 73, **1.8** | 21, 20 | 229, **143** | 105, **6.9** |
| 20 million | 7 | 6,000 | 5.9, 6.1 | 15,500, **3.3** | 42, 35 | 291, **38** | 139, **9.3** |
| 20 million | 7 | 30,000 | 19.4 | **4.0** | 27 | **87** | **26** |
| 20 million | 14 | 6,000 | 0.2 | **1.6** | 0.6 | **0.5** | **0.6** |

We expected crowded payments to be the worst case for paths too. They are not, because paths in one range share their
old hashes, while scattered paths each compute their own. The 143 ms are seven times the cost at the head. It will be
more at the real size, where each path has a range to itself. So for a version that is over four blocks old, the server
now reads 256 keys at a time (`c36f650`), and other requests get their turn in between.

`attacks/by-hash-crowded.toml` ran once on each build, with four validators, 20 million accounts and 3,000 transfers a
second. The nodes were not pinned to cores.

| | Time to duty | Votes on time | Slowest 1% of votes |
|---|--:|--:|--:|
| `db2b322` | never | 38% of 69 | 1,810 ms |
| `6ff726a` | 2.04 s | 100% of 68 | 431 ms |
