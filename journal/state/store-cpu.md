# Making a block cheap to read and store

> **Replaced.** The design that this entry describes is gone, or most of it. See [A store for 1.5 billion accounts](store-cells.md).

- **Decision.** We made the first store cheaper by doing each step for many items at once. It hashed trie nodes in
  parallel *waves*, fetched pages in batches, copied unchanged bytes without decoding them, and wrote inner pages as
  deltas.
- **Main figure.** A block of 6,000 keys took a median of 113 ms of CPU, down from 172 ms. One run of three was just
  over the target of 120 ms, and our hope of 60 to 70 ms was missed.
- **Status.** Replaced by [a store of cells](store-cells.md). Only the hashing in waves remains, now with [a kernel of
  our own](standalone-state.md).

## The problem

A block of 6,000 keys cost 136 to 152 ms of CPU in `kestrel-lab bench state`, against a target of 120 ms. A validator on
a slow core has only half of that core to spare. The profile of [the first layout](store-layout.md) had no hot spot, and
was dominated by cache misses. In that layout, an *inner page* is four levels of the trie, and a *bucket* is a whole
subtree of up to 64 leaves. A *hole* is a subtree that the store lacks.

We used two machines. *Zen 3* has no AVX-512, and ran nothing else of ours, though its host was shared. *Zen 5* has
AVX-512, but its load average was 45 to 100 on 32 cores, and one binary took 91 to 147 ms there from run to run. So on
Zen 5, only figures that were taken side by side mean anything.

## What things cost

On Zen 5, the best of 20 rounds of a small program:

| Operation | Time |
|---|---|
| A branch's hash, one after another, even when they are independent | 89 ns |
| The same from blocks that were padded beforehand | 52 ns |
| Sixteen at a time, with AVX-512 | 33 ns |
| A dependent read of memory, in 256 MB of small pages | 242 ns |
| Reading 720 bytes that the kernel has cached | 677 ns |
| Writing a MB to a new file; over a cached one | 0.75 ms; 0.06 ms |

So finding a page in a cache, by following one pointer after another, costs as much as hashing it. Nearly every change
below therefore does one step for many items before it begins the next step.

## What was changed

| | Commit | Side by side on Zen 5 |
|---|---|---|
| Nodes are laid out first, and hashed in waves that do not depend on each other | `6ad7052` | Verifying a witness 7.6 to 4.6 ms; an update 8.6 to 4.9; 6,000 buckets 27 to 16 |
| A proof fetches its pages breadth first, 64 at a time, and asks the disk for the cold ones together | `f3865ce` | With the row above already in: reading a block 72 to 37 ms |
| A block's pages are its paths laid over the old ones. A whole bucket is spliced as bytes, and never decoded | `f3865ce` | Finalizing 66 to 32 ms |
| A hole counts as three leaves, so a joiner's buckets are small and stay in the array of top pages | `f3865ce` | With the strided walk, in blocks 11 to 60 with no fill: `holes` 27 to 8 ms, `prove` 22 to 6 |
| A chunk of the fill is stitched from stored bytes | `2f44182` | See Zen 3 below |
| An incomplete store moves no pages while the kept versions hold the log anyway | `2f44182` | A joiner's first 60 blocks write 336 MB. They wrote 474 |
| From 8,000 keys, a block is read and written on several cores | `2f44182` | See Zen 3 below |
| A page's successor takes over its memory | `180bac0` | Finalizing, as a share of reading: 0.79 to 0.65 at the tenth percentile. Nothing for a joiner |
| An inner page is written as a delta | `f929b84` | 15.6 to 10.2 MB written a block; finalizing 27 to 24 ms and maintenance 13 to 10, at the tenth percentile |
| Encoding without recursion, and prefetching ahead of long walks | `8f4c15f` | Encoding a witness 0.9 to 0.6 ms. The prefetching showed only in the profile |

Two kinds of bucket are now read without being hashed: one whose bytes are copied into a new page, and one that is sent
to a peer. Both have passed a checksum, and whoever uses them next hashes them. No trie node reaches a vote or an answer
without being hashed. For hashing sixteen at a time, the trie took on commonware's SHA-256.

## The top in memory, or deltas

A block changes 0.2 MB of accounts, but wrote 10.4 MB of pages, of which 6 MB were inner pages. We only reasoned about
these three remedies:

- **Keeping the top of the trie in memory, with a rolling checkpoint,** saves all 6 MB. But each of 120 versions must be
  servable, which takes an undo log of 75,000 hashes a block, and a restart would have to replay. Holes, the reuse of
  old state and damage would each need a second design. And at 1.5 billion accounts, the top does not fit in memory.
- **Writing only every eighth block** saves little, since the two lowest levels are seldom touched twice. 15,000 pages a
  block would become about 10,600.
- **Storing a bucket in quarters** would save about 10 of the 16 ms that verifying buckets takes. It costs 17% more disk
  and page cache, which a 4 GiB machine lacks.

We chose deltas, which save 3.6 of the 6 MB and change no promise. A delta names the page's last full copy, and lists at
most six changed children, so reading a page takes at most two reads. Only pages that stay in the cache permanently get
a delta, so a vote waits for the second read only after a restart. And only subtrees under 512 KB get one, because a
damaged full copy now spoils every version that depends on it. This made the format's number 2, and folders of the first
format could still be read.

## Before and after, on Zen 3

`601724a` against `03b0aea`, alternately, three runs each, in the order run. **This is before the fix in the next
section**, which was not timed on Zen 3.

| `taskset -c 4 kestrel-lab bench state --json` | Before | After |
|---|---|---|
| CPU ms a block | 138, 199, 172 | 113, 101, 122 |
| p99 ms, from reading to final | 145, 293, 216 | 135, 107, 160 |
| Median ms to the root; to write | | 70, 68, 77; 22, 20, 26 |
| A joiner's CPU ms a block | 56, 88, 85 | 50, 38, 55 |
| Peak disk, GB | 4.55 | 3.91 |
| Reopening with a cold cache, ms | 14, 36, 37 | 7, 7, 9 |
| Serving a fill, cold and aged, million accounts a second | 1.3, 0.8, 0.8 | 2.2, 2.6, 2.1 |
| Verifying and importing it, per CPU second | 2.8, 2.1, 2.1 | 2.2, 2.5, 2.2 |
| Verifying a witness and computing the root, ms | 20, 25, 23 | **26, 25, 27** |

The next two benchmarks ran at the same time as each other. We wanted to limit memory to half of the state, but used no
cgroup. Instead, the heap peaks at 0.37 GB beside a state of 0.8 GB, and the kernel's cache of the store is emptied
before every block, which is harsher. The virtual machine's host may still have cached the disk's blocks.

| | Before | After |
|---|---|---|
| `--cold --retain 10 --blocks 20`: CPU ms a block | 212, 289, 329 | 215, 241, 232 |
| Its worst ms to final | 257, 909, 364 | 232, 287, 270 |
| `--keys 30000 --retain 10 --blocks 30`, four cores, in memory: median ms to final | 548, 629, 698 | 215, 271, 190 |
| Its CPU ms a block | 630, 727, 816 | 682, 851, 625 |
| A joiner's, in the same runs | 468, 477, 569 | 531, 632, 509 |

Using several cores makes a large block almost three times as quick, and uses up the CPU time that we had saved.

## And on Zen 5

`601724a` against `9345a53`, side by side on two cores and then on the same two swapped, at a load average of about 20.
`--blocks 100 --retain 30`, with the store in memory.

| | Before | After |
|---|---|---|
| CPU ms a block | 153, 181 | 111, 114 |
| A joiner's | 84, 85 | 64, 52 |
| Verifying a witness and computing the root, ms | 21, 24 | 19, 18 |
| Serving a fill, million accounts a CPU second | 1.9, 1.6 | 4.4, 3.9 |
| Verifying and importing it, the same | 2.6, 2.3 | 3.8, 3.3 |

The gains of the single changes, which came from a smaller program, add up to more than this. We did not find out why.
The profile is flat again: hashing is 13%, and nothing else is over 5%.

## Wrong guesses

- **That a library's fallback is no worse than our own code.** Without AVX-512, waves made hashing *slower*, and only
  the other machine showed it. `9345a53` pads a whole wave first, and then hashes it. With that path forced on Zen 5, a
  witness takes 6.2 ms to verify, against 7.6 ms at the start and 5.1 ms with AVX-512.
- **That hashing sixteen at a time gains nothing.** It gains nothing within one bucket (27 ms before, and 27 to 30 ms
  after), because its waves are too narrow. It needs many buckets in one `Verifier`.
- **That the kernel's zeroing of pages was caused by our short-lived buffers.** In this benchmark, 95% of it is for the
  page cache of new log files. So the remedy was to write less.

## What was tested, and what is left

The model test passed 400 seeds under each of its five mixes of faults at `f3865ce`, and 400 other seeds with deltas.
The simulation of joiners passed 1,500 seeds at both points. Six fuzz targets, including the new `store_delta`, ran a
million inputs each. The store still took the general, slower path wherever it held old state to reuse, or the witness
of a rival block.
