# A cheaper block, and why cells keep no hashes of their eighths

A transfer costs a full node's state layer 31 µs of CPU time, down from 37, and a blank joiner's 32, down from 45. **The aims were 20 and 30.** No format has changed.

Filing each cell with the hashes of its eighths was built and reverted. In a state that is being merged it saved 0.4 to 4 µs, and not the 6 or 7 that we had estimated, for 14% more disk.

## The problem

After [the earlier work](block-cost.md), a profile of whole nodes at the real size gave the state layer 46 of a full node's 68 µs, besides the filler's 11. Reading took 23 of them.
It took 16 on a joiner that held almost nothing. Of three full nodes, the one nearest to the joiner took 95 µs in all, and the others 70 and 73.

## How it was measured

    cargo run --release -p kestrel-filler --example time_blocks -- FOLDER --joiner --blocks 6

The machine was a virtual Zen 5 whose cores share real ones, at a load average of 90 to 190. One program varied by a third from minute to minute. So the builds ran **at the same time**, on four cores each, three times.
All ended at the same root. Trust no difference of under 3 µs.

| µs of CPU a transfer. Each row includes those above it | Commit | Full node | Joiner | The joiner's loads ahead |
|---|---|--:|--:|--:|
| Before | `c194c90c` | 33, 37, 38 | 39, 45, 46 | 19, 21, 23 |
| 1. Lone paths, the kernels and the filler | `92cd5c69` | 27, 31, 33 | 35, 41, 42 | 16, 19, 21 |
| 2. Sparse cells are not read ahead | `d2960569` | 29, 30, 31 | 32, 36, 36 | **11, 13, 13** |
| 3. A joiner's quicker storing (`9134a1ce`), and two prefetches | about `5a61dcb4` | 30, 31, 31 | 31, 32, 34 | 12, 12, 13 |

| On one core, two runs each | Before | After |
|---|--:|--:|
| Only new receivers | 34, 33 | 27, 31 |
| The same without AVX-512 | not run | 31, 33 |
| One receiver | 21, 15 | 16, 12 |
| Receivers ground to share 8 bits, in blocks of 5,000 | 38, 46 | 31, 32 |
| Blocks of 100: a full node; a joiner | 96, 92; 118, 109 | 85, 80; 110, 103 |

### 1. Lone paths, the kernels and the filler

These went in together. What each gained is read off two profiles, and is rough.

- **Lone paths, about 2 µs.** Below the first 15 levels nearly every key is alone, and the processor guessed half of its turns wrong, on the way down and again on the way up. Now the hash beside the path is pushed both before and
  after the rest, and kept once. `Cursor::follow` goes through the tree without making a cursor for each level, and a plan has one step for a turn. The tree is prefetched once, for 320 keys and not for each range's seven.
- **Copies, about 1.5 µs.** The forest kept a second copy of each key. A decoded leaf was written in small pieces and at once read in large ones, which stalls the processor.
- **The filler, about 2 µs.** It counts smaller keys where it sorted, and remembers where each eight cells' real keys begin. A first version remembered that for every cell. The allocator rounded its tables up, which cost 270 MB.
- **The kernels.** The least of 301 rounds, in ns a hash:

| The processor has | Leaf, before; after | Branch, before; after | How |
|---|--:|--:|---|
| AVX-512 | 18; 18 | 31; 28 | A branch's padding is known when it is compiled |
| SHA instructions | 41; **25** | 75; **47** | Two hashes take turns, and are padded in registers. A branch's second block is one of 256, whose schedules are kept |
| Only AVX2 | not run; 66 | 463; **122** | Eight lanes, with the same rounds as the sixteen |

All three ran on the Zen 5, with the better ones switched off. No processor that really lacks them was tried.

### 2. Sparse cells

A joiner's cell with holes has two or three paths. To read, decode and hash it cost nearly as much as a whole cell, and mostly showed only that the key's path had to be fetched two levels further down.
Large loads ahead now leave out a cell that holds under 2% of its keys, and read it only if no peer delivers. Votes and queries read as before.

The price is bytes: 859 a transfer against 780, over a join's first 16 blocks. So the rule holds only from depth 17, where a path is still shorter than those of the first blocks. By our calculation, cells at the test size are hardly ever that sparse.

On a real joiner the price was five times that, so [the depth is now 22](../joining/a-fast-fill.md#it-then-fell). The joiner's figures in this entry are from before that.

### Paths that were read for a peer

Half of a server's time for witnesses went into reading the store. We took that to mean that the joiner had heard of the transfers first, and that the server read them again a moment later. It now keeps such paths, while that displaces nothing.
A test counts the reads. The profile promises 2 µs on average during a join. **We did not time it.**

## The hashes of a cell's eighths

**In the file** (`30cd2eab`, reverted). A merge added up to eight hashes to each whole cell of 28 leaves or more. A read for a key hashed only the key's eighth and those with edits, and took the others as stubs, so the
result was still checked against the cell's hash. Loads and fills wrote no such hashes, so old files needed no migration.

    time_blocks FOLDER --stored --scale 128 --receivers new --warm-up 45 --blocks 25

That state is really written, and is merged once in 24 blocks, so a cell gathers about as many edits as at the real size. Each row is one pair of runs at the same time.

| µs a transfer, without; with | Reading ahead | Merging and checking | All |
|---|--:|--:|--:|
| AVX-512 | 14.0; 11.8 | 7.7; 9.3 | 28.1; 27.6 |
| The same, under the profiler | 17.7; 12.9 | 9.4; 10.9 | 34.9; 31.8 |
| SHA instructions | 18.7; 13.3 | 11.3; 12.6 | 37.3; 33.3 |

The cells grew from 464 to 530 MB. Reading's hashing fell to 41%, and not to a sixth, because each edit spoils an eighth. The whole cell is still read, summed and decoded. Merges, which hashed nothing, must hash what changed.
For that gain we would have had a new format and 8 GB more on each disk, through code that runs only after an hour of blocks and that no test at the real size reaches.

**In memory** it exists already, as the store's memory budget. With twice the budget, cells have 22 leaves, and a full node took **21 and 23 µs against 28 and 30** (`--scale 32`), part of which is the filler's gain.
At the real size that is 3.2 GB more, and eighths would be 8.6 GB. The heap is over its aim, so the default stays.

## What is left

In the 31 µs, SHA-256's rounds are about 8, the rest of verifying cells 5, and the filler 4.5. Nothing else is over 2. Nearly half of gathering is waiting for memory.
A node that has run for an hour also pays **8 to 9 µs for merging and checking**, which no short run shows.

## What failed, and wrong guesses

- **That passes over a block's nodes could go.** None did. Each of the four copies is kept by someone: the paths read ahead, the witness, the new version and the log.
- The table of 256 schedules under AVX-512 gained nothing. Turning its rows into lanes costs as much as computing them.
- Four hashes in turn with SHA instructions were slower than two, and computing their schedules apart from their rounds was slower than the old code.
- Batches of 700 or 2,800 leaves in place of 1,400, and prefetching a range's files and history, changed nothing that we could see.
- We again did not trust the tree's hashes above the cells, for [the same reason](block-cost.md#options-not-taken).
