# What a block costs the state layer

> **Partly replaced.** A block's paths are now [flat](flat-paths.md).

A block's proof is built in small parts by key range, cells are hashed from the bottom up without making their nodes, and no format has changed.

A transfer costs a full node's state layer 38 µs of CPU time, down from 65, and a blank joiner's 48, down from 61. The filler is about 7 µs of the 38, and was 16 of the 65.
On 8 cores, gathering and hashing take 2.3 µs of wall time, down from 9.8. **The aims for a whole node, 45 and 60 µs, are out of reach of this alone:** at `385e602`
a full node spent 33 µs outside the state layer. [A later entry](eighths-and-lone-paths.md) has newer figures, and tries two of the options below.

## The problem

At `385e602` a full node took 98 µs a transfer at 15,000 a second, and 65 of those were in the state layer. Hashing cells again took 20, walking and hashing the paths
above them 13, storing 12, gathering 9 and the new root 7.5. Gathering and hashing were no quicker on 20 cores than on 4, because each thread's part was copied into one array of 45 MB.

## How it was measured

    cargo run --release -p kestrel-filler --example time_blocks -- FOLDER --joiner --blocks 6

That takes blocks of 15,000 transfers through the syncer, the ledger and the store: reading ahead in eight batches, gathering, executing, storing and upkeep. The state is an eighth of the real one, with an eighth of its
memory, so cells have their real 45 leaves and paths are three levels shorter. Files were in memory. The joiner starts blank with its fill off, which is its worst case, and its peer's time is not counted.
No merge is due on the full node in so few blocks. Every build ended at the same root.

The machine was a virtual EPYC with AVX-512 at 3.1 GHz, of which we had four cores while its load average was 80 to 220. One build varied by up to a quarter. The builds took turns, three times.

## What each change gained

µs of CPU a transfer. Stages are medians, and each row includes those above it.

| Change | Commit | Ahead | Gather | Execute | Store | Full node, three runs | Joiner, three runs | Peak GB, both |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Before | `8922175d` | 48.0 | 4.3 | 5.0 | 6.7 | 60, 67, 65 | 57, 61, 62 | 3.19 |
| 1. Cells hashed from the bottom up | `b224f510` | **41.6** | 4.3 | 5.6 | 6.2 | 56, 59, 60 | 60, 62, 62 | 3.27 |
| 2. Fragments in parts | `20dc13d4` | 43.1 | 4.2 | **4.3** | 6.8 | 59, 55, 60 | 64, 59, 63 | **2.24** |
| 3. A quicker filler; a joiner's cells read once | `11a56d0c` | **30.2** | **3.4** | 4.2 | 6.4 | 47, 43, 44 | **53, 51, 51** | 2.26 |
| 4. Ranges changed together | `d99b2aab` | 29.8 | 3.4 | 4.1 | **5.8** | 43, 43, 45 | 49, 50, 53 | 2.25 |
| 5. Edits from leaves | `ba13f9e4` | 31.4 | 3.4 | 4.3 | **4.6** | 41, 45, 44 | 47, 51, 52 | 2.27 |
| 6. Keys sorted as numbers; larger filters | `95b22c9c` | 29.5 | 3.2 | **3.7** | 4.3 | 39, 41, 43 | 45, 48, 51 | 2.26 |
| 7. Paths kept as they were read | `7a871c2a` | **26.1** | 3.2 | 3.6 | 4.4 | 35, 37, 42 | 42, 48, 52 | 2.25 |
| 8. Small subtrees read ahead of a walk | `ccc1104d` | 27.7 | **3.0** | 3.5 | **3.9** | 35, 41, 38 | 45, 51, 45 | 2.27 |
| 9. Absent keys on all cores; filters read in order | `e2754a12` | 27.1 | 2.8 | 3.6 | 4.1 | 32, 40, 38 | 39, 50, 48 | 2.26 |

1. `trie/forest.rs` finds a cell's branches from the bits that neighbouring keys share, in loops without turns, and makes nodes only of the wanted paths. The SHA-256 kernel reads hashes and leaves where they lie.
2. A large fragment is a few branches over arrays of at most 320 keys (`trie/parts.rs`). Only its leaves, 2 MB, are copied together. This gains wall time and memory, and hardly any CPU time.
3. The filler spent half of its time waiting for memory in three binary searches, and now guesses where to look. A joiner read and decoded a cell with holes to find them, and again to prove it. Now one walk in memory sorts out the keys
   that may meet a hole, and those are proved first. A reply's paths are verified side by side. The gain in gathering is from inlining `Node::view`, which change 2 had made too large. These four were not timed apart.
4. A block has about seven paths in a range, too few for sixteen lanes. Up to 256 records' ranges are now locked, fetched and hashed together, and nothing is sorted.
5. Storing read the paths before the block, 45 MB, to tell a new leaf from a changed one. Their leaves say as much.
6. Each number has a key's first bits and its place in the block.
7. Reading ahead gathered its runs into one proof that nobody looked at.
8. Loading one word of each node was quicker than 256 prefetch instructions.

Change 9 is within the noise here, where all keys exist. It removes a serial walk from blocks of new accounts, which we did not time by itself on many cores.

## Other conditions

| µs of CPU a transfer, unless it says otherwise | Before | After |
|---|--:|--:|
| 8 cores of a quiet machine, one run each: gathering and executing, µs of wall time | 3.8 + 6.0 | 1.1 + 1.2 |
| The same runs: CPU of a full node; of a joiner; peak GB | 75; 75; 4.1 | 49; 47; 2.6 |
| One core | 53, 52, 62 | 29, 31, 38 |
| One core, only new receivers | 58, 52, 64 | 30, 30, 39 |
| One core, one receiver | 29, 25, 26 | 15, 20, 16 |
| One core, receivers ground to share 8 bits | 61, 64, 52 | 33, 33, 34 |
| One core, blocks of 100: a full node | 103, 118, 121 | 74, 85, 81 |
| The same: a joiner | 84, 97, 98 | 78, 92, 88 |
| A full node's peak after 50 blocks; after 90, GB | 2.28; 2.44 | 1.65; 1.85 |

The quiet machine's second build also had other changes. The heap still grows by 5 MB a block there, which is about what the old versions and the edits take until they are pruned and merged.

`kestrel-lab bench state` on one core, in ms a block. The first build is `e0e95eeb`, and both opened copies of one folder.

| | Before | After |
|---|--:|--:|
| 20 million accounts, 6,000 keys: all CPU | 104, 122, 105 | 76, 92, 94 |
| Of that, merging, sealing and checking pieces | 31, 40, 34 | 23, 31, 32 |
| From the keys to the root, p50 | 60, 61, 55 | 46, 51, 52 |
| A joiner of 5 million accounts without a fill or a syncer: all CPU | 99, 108, 109 | 98, **116**, 103 |

## The floor, and what is left

A compression takes 14.2 ns in sixteen lanes here, also with two groups interleaved. A cell has 173, and a key's path is hashed three more times: when it is read, for the new root, and in the store's tree.
That makes about 7 µs a transfer, and the profile has 9 in the kernel's rounds. The other 22 are spread over fifty functions, of which gathering is the largest at 2. A pass over a block's 45 MB of nodes costs about 1 µs a transfer
on this machine, whatever it does, and about eight are left.

## Options not taken

- **The hashes of a cell's eighths, in its file.** Decoding and hashing cells is still 11 µs, and we estimate that this would save 6 or 7. It takes 14% more disk, a new format, and a fill that writes other bytes than it receives.
  The filler would have to hash each cell to make them, so no test at the real size could show the gain. It is the largest step that is left.
- **Trusting the tree's hashes above the cells.** Hashing them again takes under 2 µs. It is what lets a `Fragment` mean that `trie` has computed every hash in it, and it checks the old versions' history on every read.
- **Not reading a cell that is mostly holes.** We estimate 8 µs off a joiner, for a quarter more bytes in each witness, and accounts that it holds would be fetched again. Thin links need those bytes more.
- **Not storing witnesses** would save a joiner 12 to 15 µs. A restarted joiner must keep what it verified.

## What failed, and wrong guesses

- **Updating a lone key's path by copying it whole** and correcting its branches (`22ca4bf8`, reverted). Executing took 2.6 µs against 3.1 with old receivers, 3.9 against 3.4 with new ones, and 2.4 against 1.7 with one.
- Prefetching only a key's own path while gathering took 3.7 µs against 3.3. Reading ahead 2,048 nodes in place of 256 took 4.4 against 3.0.
- We expected 9 ns a compression, and that a longer chain of dependent instructions was the limit. Interleaving two groups gained 2%.
- Three bits a key in the filters of `local/prefixes.rs` gained nothing that we could see.

## The price

`trie/reserve.rs` mapped seven large arrays ahead of each block, and is gone. Small arrays are found again by the allocator. While a new process's heap grows, in about its first six blocks, a vote now writes up to 90 MB of fresh memory
itself, shared between its cores. We did not time that. No network, no real disk and no state of 1.5 billion accounts was run for this entry, and `benches/peers` was not repeated.
