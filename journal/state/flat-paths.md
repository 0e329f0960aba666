# Blocks are read, executed and stored as flat paths

- **Decision.** A key's path is one record of pairs of hashes. A block's paths are gathered by copying runs of those, and hashed level by level in place. Fragments stay for queries, the fill and repairs. No format changed.
- **Main figure.** A joiner's state layer takes 13 to 16 µs a transfer in place of 29 to 41. A full node's is only up to 15% cheaper, since it still reads and hashes two cells.
- **Status.** Current. It replaces the gathering of [paths in memory](paths-in-memory.md), and the parts and the hashing of cells in [a block's cost](block-cost.md).

Code: `crates/trie/src/paths.rs`, `pairs.rs` and `forest.rs`, and `crates/store/src/read/paths.rs` and `draft/block.rs`.

## The problem

At `728ee5cb` a block's proof was a `Fragment`: every node in post-order, 44 bytes each, built by a recursive walk at each step. A joiner made one fragment for each key that it fetched, about 25,000 a block.
An independent reviewer (a model) counted 55 KB allocated for a transfer, and found that most slow joins were the kernel mapping fresh pages.

That reviewer's trial kept a key's path below the tree in memory as one record of its siblings, and reached the same root. On one core, at a load average of 40 to 290, with 187 million accounts:

| µs a transfer | With AVX-512 | With SHA instructions alone |
|---|--:|--:|
| A full node: `728ee5cb`; the trial | 38.2; 21.3 | 43.8; 25.7 |
| A joiner without its fill: `728ee5cb`; the trial | 51.4; 6.2 | 51.3; 8.0 |

The trial had no new accounts, masks, cells of unequal depth, forks, old versions or locks. Its joiner had the top of the trie already, asked nobody for anything, and was handed just the bytes that it needed.

## The options

Only the last was built. The others were weighed on paper.

| A record holds | Bytes a key | For | Against |
|---|--:|---|---|
| Siblings below the store's tree, as in the trial | 250 | The least memory | Executing needs the store's tree as it was at the parent. A parent that is not final, or a joiner with no top, needs a second form to lay over it |
| Siblings from where it leaves its neighbour | 550 | It stands alone | Nothing tells whether an old record still holds, so the old root is hashed beside the new one. A block's result needs its inner hashes anyway |
| **Both children of each branch, from there** | 1,150 | One form for slices, replies, witnesses and results. Any two versions are spliced by comparing one hash. A branch is one cache line, and is its own input to SHA-256 | Twice the memory. A fragment took about 1,500 |

So the rule of trust is the old one: each pair and leaf hashes to the hash above it, because only the crate `trie` writes those. `Transition` needed no new check.

- **Parts.** Records lie in parts of 256 keys, which any thread makes by itself. A part is hashed as if those after it had changed nothing, and one pass from the right then mends the few branches that cross.
- **New keys.** All changes whose old paths end at one node stay in one part, and grow a subtree there. A leaf that they push down gets a record too, since older records have it at the wrong depth.
- **Storing.** A complete subtree takes its edits straight from the records. Only incomplete ones are turned into fragments, for the old code that rewrites cells with holes.
- **Memory.** A part is written in memory that stays in the cache, and then copied to an *arena* of its size. Up to 64 MB of those wait for the next block.

Fragments lost their parts, their gathering and their own decoder. `crates/trie/tests/paths.rs` holds the new code to the old update and to a naive reference, on ground keys and partial states.

## The result

`time_blocks` with blocks of 15,000, beside `e7d7796b`, on a Zen 5 at a load average of 60 to 350. Each pair ran at the same time on one core, once. The joiner's figures include [its log of paths](../../docs/store-files.md#the-log-of-paths)
and its new loader, and leave out the folding of that log, which took 17 µs of spare time where it ran.

| µs of CPU a transfer | Ahead | Gather | Execute | Store and upkeep | All |
|---|--:|--:|--:|--:|--:|
| Full, 47 million stored accounts: before; after | 18.7; 18.8 | 1.9; 1.4 | 2.7; 1.8 | 2.3; 2.1 | 25.6; **24.0** |
| The same beside a joiner, the worst pair | 19.4; 22.2 | 2.4; 2.2 | 3.9; 2.4 | 2.4; 2.7 | 28.1; **29.5** |
| That with SHA instructions alone | 20.5; 22.9 | 2.2; 2.1 | 4.7; 3.0 | 2.3; 2.6 | 29.7; **30.7** |
| Full, 375 million computed, before the last changes to gathering | 27.3; 25.0 | 2.5; 1.5 | 4.7; 3.2 | 4.3; 4.2 | 38.8; **33.8** |
| Joiner, 47 million | 15.8; 7.1 | 2.1; 1.5 | 4.3; 1.7 | 10.2; 3.2 | 32.4; **13.4** |
| That with SHA instructions alone | 14.3; 6.4 | 1.6; 1.3 | 4.2; 2.1 | 8.9; 2.9 | 29.0; **12.7** |

With 375 million accounts, in separate runs, a joiner took 41 and 15.6. Serving it took 2.4 µs and takes 1.5. It fetches 743 bytes a transfer in place of 661, since it stores no top.
**The aim for a joiner, 6 to 8 times, is missed:** it is 2.3 to 2.6 times.

**The aim of 1.8 times for a full node is missed, and the trial does not reach it either.** Run on one core at the same time as `e7d7796b`, with 47 million accounts, it took 17.3 µs against 22.5, which is 1.3 times.
We suppose that the old code suffered more from the reviewer's far busier machine, and did not check that.

## The floor

| For a transfer on a full node | Count | Least, µs |
|---|--:|--:|
| Compressions for two cells of 45 leaves | 346 | 3.1 |
| For their paths up the tree, the new root and the store's tree | about 160 | 1.4 |
| Two reads from the page cache, as measured | | 2.3 |
| **All** | | **6.8** |

A compression takes 9 ns in a bare loop on a core whose other thread is idle, and about 17 where that is busy, as it mostly was. The floor is then about 11 µs, and the layer is near twice that.
No other function has over 5% of a profile. **Seven tenths of the cost is reading and hashing cells,** which no form of paths removes.

A node that is handed its paths must hash 64 compressions to verify them and 66 for the new root, which is 1.2 to 2.2 µs. Alone, verifying took 1.3 to 1.9, gathering 0.6 to 0.9 and the update 1.1 to 1.9.
The rest of a joiner's cost is finding its holes, asking for them, and logging what came.

## Each change by itself

All on a busy Zen 5, whose speed varied by a third. Builds ran side by side, mostly on one core.

| Change | Effect | Kept |
|---|---|---|
| Flat gathering and updating | Gathering 1.8 to 1.2 µs a transfer, and executing 2.3–3.0 to 1.7–2.1 | Yes |
| A cell's branches as pairs, found in one pass | No gain at first: 700 ns a cell, mostly wrong guesses of the processor. It made one way of hashing for cells and paths | Yes |
| Noting eight branches of each leaf, whether it has them or not | 700 to 450 ns a cell at best. Sorting them by depth afterwards takes back half of that | Yes |
| Two sets of 16 lanes in turn (`c8f0dd30`) | A bare compression fell from 12.8 to 9.1 ns. A cell's hashing fell 6% on an idle core, and **rose 10 to 20%** on a busy one | No |
| A copy of the compression for a branch's second block, most of which is constant | 2,700 to 2,850 ns a cell against 2,330, with two sets. We suppose that the copies outgrew the cache of decoded instructions | No |
| Four hashes at once with SHA instructions | The rounds alone fell from 23.7 to 18.3 ns, but there are too few registers for the schedule. Not built | No |
| Asking memory for the next records during a walk | Nothing where keys are sparse | No |
| A pass ahead over the keys, for sources that have many more records | Finding a slice's holes below two blocks: 1,000 to 650 ns a key | Yes |
| Trying small sources before large ones | Gathering a slice from its replies: 830 to 350 ns a key. But stale slices then came before the blocks that lead to them | Replaced by the next |
| Trying a key's own record first, with four blocks and 12 to 40 slices in memory | A block: 480–640 to 380–500 ns a key. A leader's or a server's batch: 1,800–2,700 to 1,050–1,250 | Yes |
| The store's tree: asking for 16 paths at a time and not 256; really reading the nodes | That pass took 1.4 times as long; 3.3 times | No |

The arenas were not timed apart.

## What we got wrong

- We took the trial's gain to come from the form of paths. On a full node that form is a fifth of the cost.
- We trusted a bare loop over the second set of lanes, and landed it. Rented cores are threads that share a core, and at the peak both are busy.
- `time_blocks` has eight slices, no leader and no key that recurs. It showed 2 µs of gathering where a real node at the peak spent 10.6, and only that node's profile found it. We have not profiled one since the last three changes.
- Our first comparisons ran on different cores, and showed gains and losses that were only the neighbours' load.

## What is left

- **Paths from peers in place of cells,** [since built](shared-reads.md). The types are ready for it. `Version::paths` with `Reads::None` gives the hash of each key's cell, `Paths::encode_below` the bytes below it, and `PathsVerifier` checks those against that hash.
- **Keys that a block only reads.** An update then gathers its result once more, so that it reveals all that it was given. To spare that, pass them as changes to the same value.
- **Half a cell's hashing for 1 GB** (reasoned). Keep the XOR of the hashes of each cell's halves. One half's hash then gives the other's, and the cell's hash checks both. It would have to be learnt from reads, since no file has it.
- At the real size, walking the tree in memory was a tenth of a real node's samples: it misses the cache at each of three passes.
- `benches/peers` still goes through a fragment, and so pays for two conversions that a node does not.
- A full node gathers each slice once from its groups, which is about 0.5 µs and could be a concatenation. Trying a load's keys on each set of keys in memory takes about as long.
