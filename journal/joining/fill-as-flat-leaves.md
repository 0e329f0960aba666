# The fill as flat leaves

A server sends a chunk as a flat list of its leaves, the joiner hashes them once, and each peer has a window in bytes.

Serving takes 1.1 ms of CPU a MB where it took 2.5, and importing about 6.3 where it took 8.6. **Both miss their aims of 1 and 5,
and so does a fill of 1.5 billion accounts,** which ran at 192 MB a second and needs 480. After one more change, 94 million ran at 505.
[A fast fill](a-fast-fill.md) and [back after ten minutes](ten-minutes-away.md) go on from here.

## The problem

A profile of whole nodes at `385e602` gave the joiner 12 to 16 ms of CPU for each MB of the fill, against a floor of 2.8, and the server 4 to
4.6, against 0.44. On 10 Gbit/s the fill ran at 103 MB a second, because each peer had at most 32 chunks in flight.

## What goes over the wire

Figures are ms of CPU for 27,000 accounts, which are about a MB. They are from `kestrel-lab bench state --real-size` with `--slice 64
--only joiner --fill-mb-per-s inf --cores 2` and `--slice 256 --only full --turns 0.1 --blocks 5`, with files in memory, no network, and a load
average of about 140 on 32 cores. The last two rows also have the denser hashing of cells that landed just before, and the changes in the next table.

| Option | Server, one run | Joiner, three runs in turn | Bytes |
|---|--:|--:|---|
| A fragment, as it was | 2.7 | 8.0, 8.9, 9.1 | 1 |
| Cells as they are stored, with their edits (`4c4aff8d`) | **0.8** | 5.3, 6.5, 6.6 | 1.013 for 200,000 accounts (calculated), and more with edits |
| **Flat leaves** (`bc16d424`) | 1.1 | 5.9, 6.2, 7.0 | **0.99** (calculated) |

We built stored cells first, as planned. They failed the test that a fill takes under 102% of a fragment's bytes: a cell
leaves out only the key's bytes that its own position gives, which is one fewer than a leaf's at most sizes. Cells with many edits
had to be decoded anyway. Flat leaves cost the server 0.3 ms more, are shorter than a fragment, and need no rule for edits, for deep cells or
for cells that a liar has put out of order. The server also still decodes each cell, so it notices the same rot as before.

On a quiet machine, three runs in turn of `8922175d` and of flat leaves gave the server 2.46, 2.45, 2.57 against 1.16, 1.19, 1.10. They gave the joiner
8.5, 9.5, 10.0 against 8.5, 8.5, 7.9. That machine had just started, and [memory that a virtual machine touches first](fresh-memory.md) costs 2.5 ms a MB.

## The joiner

Hashing a chunk of 5,700 leaves and making its nodes, in ms a MB. Each figure is the median of 150 chunks, with the variants in turn in one process.

| Way | Three runs |
|---|---|
| Decoding a fragment, as it was | 3.86, 4.16, 4.16 |
| From the leaves up, and then a walk that makes the nodes | 3.85, 3.91, 3.89 |
| **The same, with the nodes made in two flat passes** (`8dec5c2a`) | **3.21, 3.40, 3.38** |
| That in parts of up to 1,024 leaves, to stay in the cache (`41d494c3`, reverted) | 3.36, 3.51, 3.53 |

The last three leave out reading the leaves, which takes 0.2. SHA-256 itself takes 2.3.

- **Dividing a cell above a chunk** hashed the chunk again for each level between them. It now takes the chunk's hash (`42c571c6`). The
  old profile gave that a fifth of the CPU time where it happens, and we did not time it by itself.
- **Sealing does not hash the fill again,** as we had suspected. A first seal trusts its sync.
- **Writing a peer's bytes unchanged was not built.** Encoding the cells takes 0.13 ms. Making no nodes inside them would save about 0.7 more, but
  needs a second way to import, and the first would remain for cells that have changed since, or have another size.
- **Sharing one poll between events that have piled up** was dropped. Polls take 0.25 ms a MB, we had measured no gain, and two simulated
  tests failed with it. We did not find out why.

## Windows

Each sound peer may have 32 chunks in flight, as before. Beyond that it may have the bytes that it has lately delivered in two round trips, up to
256 chunks. A fixed large window would have let a slow peer queue seconds of chunks, whose roots grow old meanwhile. The whole window
may now reach 160 MB in place of 40.

Whole nodes, with 94 million computed accounts, 500 transfers a second and round trips of 50 to 150 ms, shared 11 cores at a load average of 14 to 26.
Each row is one run, and its rate is from a tenth of the state to nine tenths.

| Link | Heaps written at once | MB a second | Complete, s | The storing threads, ms a MB |
|---|---|--:|--:|--:|
| 1 Gbit/s | one | 122 | 32.2 | 7.9 |
| 10 Gbit/s | one | 410 | 13.0 | 8.5 |
| 10 Gbit/s | [several](#at-the-real-size) | 505 | 11.6 | 8.4 |

The profile of the second row shows threads spinning on a lock of the kernel's, and that of the third shows none. In those two the lab counted one
vote as not on time, and so gave no time to duty. We did not find out which: the record has every vote from the first until the joiner was complete within 0.13 s.
A first try, at a load average of 60 and with stored cells, made 25 MB a second, since the fill's threads have a low priority.

## At the real size

One run on a quiet machine, of 1.5 billion computed accounts at 15,000 transfers a second, on 10 Gbit/s and round trips of 50 to 150 ms. The joiner had 8
cores and its files in memory. It was on duty after 2.1 s, all 128 votes were on time, and it filled **25 GB in 130 s**.

The window was no longer the limit: it stood at 160 MB, and about 1,000 chunks always waited to be stored. The eight threads that store them were busy
under half of the time, and yet took 19 ms a MB. So they waited for a lock, and probably spun on it. We suspect the kernel's lock of the one heap to which
all of them wrote, which is held while fresh memory is mapped. Chunks that come together now go to different heaps. Eight threads that only write 210 KB at a time made 1.1 and 1.4 GB
a second to one file, and 2.6 and 3.1 to a file each, on memory that was not fresh. **The run has not been repeated since.** If it is still slow, look at the store's own
lock next, under which each chunk's frame is logged and applied.

## Coming back after ten minutes

`outage::figures` with a million leaves, in the profile of the tests, gives the joiner's CPU time without any cost of a network.

| Keys changed | Mending, s | Starting blank, s |
|---|--:|--:|
| 1.2%, which is ten minutes at the real size | 0.26 | 0.43 |
| 7% | 0.61 | 0.51 |
| 18%, which is ten minutes at the test size | 0.69, 1.02, 1.02 | 0.48, 0.56, 0.58 |

So on one core at the test size a node that comes back **is still slower than a blank one,** and by more than before, since only the blank fill has gained.
Nearly every cell has changed by then, so mending hashes as much, and also reads each cell twice and makes a digest of it.
