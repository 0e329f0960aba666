# A joiner touches as little fresh memory as it can

- **Decision.** A blank node begins without huge pages. An incomplete node keeps the paths of two blocks, and drops a large block's old paths once that block is stored.
- **Main figure.** On blocks of 16,000 a joiner takes 450 to 560 MB when its fill begins, after about 4.5 s, and 560 to 740 MB after 10 s with the fill off. It took 1.2 GB. The aim of 450 MB is missed.
- **Status.** Current. It follows [the first attempts](fresh-memory.md), which mapped memory ahead.

Code: `crates/cli/src/run/process.rs`, `crates/sync/src/local/recent.rs` and `crates/store/src/catalog.rs`.

## The problem

A virtual machine's host provides a page when the guest first writes to it. Here that took the kernel 1.6 to 3 ms for each megabyte. At `728ee5cb` a joiner on blocks of 16,000 touched 1.2 GB in its first 15 s,
and an independent reviewer (a model) found that four of five slow joins had spent over 3.5 s in the kernel. The first second took 200 MB before any block, and nobody knew why.

All figures are from one rig: four validators, 1.5 billion computed accounts, blocks of 16,000, 1 Gbit/s, an MTU of 1,500, and a joiner with its fill off. The machine was busy, so times vary by a third. Memory is resident and anonymous.

## The first second

| The same build, one join each | After 0.8 s | In the kernel by then |
|---|--:|--:|
| With huge pages | 174 MB | 570 ms |
| Without | 61 MB | 100 ms |

The allocator asks for huge pages. About 60 threads each touch a little of several, and three QUIC endpoints each reserve 24 MB for receiving, of which they use under a tenth. With small pages only what is used gets cleared.
Of the other 61 MB, 36 are the mesh's mailboxes, which are sized for the largest set and written when they are made. Those stay.

Huge pages come back after 5 s if the fill is on, since the state's tree gains by them. They were not timed apart on memory that the host had already mapped, where they should be a little quicker.

## The blocks

One set of paths, before a block or after it, takes 33 MB. A sampling allocator showed 480 MB alive after 9 s, of which 250 were seven such sets. The store kept four old ones to serve peers that are behind, which hardly anyone asks of a joiner.

| Step, each on top of the last | After 4.5 s | After 10 s |
|---|--:|--:|
| Flat paths, and every block still stored in cells | 720 MB | 1,340 MB |
| [The log of paths](../../docs/store-files.md#the-log-of-paths), and two blocks in memory | 590 | 790 |
| That without huge pages, on a joiner that saw six cores | 670 | 770 |
| No huge pages, and old paths dropped at once | 440 to 590 | 560 to 680 |
| No reads kept for a skipped block, 11 joins without AVX-512 | 450 to 560 | 560 to 740, in three joins |

The last step shows no gain here. Its fault was found in a log of loads. Slices that had been read for a skipped block stayed for five heights, and kept every block since in memory to lead to them.

**What did not show.** Spare arenas of 0, 64 and 400 MB gave 676, 617 and 562 MB after 10 s, and 400 with an allocator that returns memory after 0.2 s gave 683. Each is one join, so the default stayed.

**Not built.** Keeping fetched paths in their wire form until execution would save 17 MB a block, and hash each path once more.

## Where the CPU time goes

µs a transfer by thread, with AVX-512, from one profile of 6 s before the last two steps:

| Signatures, hashing the block, and the mempool | Verifying and gathering ahead | QUIC | Gathering the block | The log | Answers, consensus and the rest | All | Folding, in spare time |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 14.7 | 7.6 | 3.7 | 3.7 | 2.2 | 3.0 | 35 | 10.5 |

The largest symbol is the walk that gathers paths, with 4.6 µs. A path is walked three times: to find its hole, to join the reply to its top, and for the block. Each walk tries up to 20 sources for each stretch, although the loader knows which one has the key. That is the next thing to remove.

Without AVX-512 the whole process took 42 to 57 µs in single seconds on that machine, of which signatures are about 20. **The aims of 27 and 35 µs are missed,** and neither has been measured on an idle machine.
