# The fill and merges as stored bytes

- **Decision.** A server and a merge splice a cell's edits into its stored bytes, and decode nothing. A large state is written past the page cache. No message and no file's format changes.
- **Main figure.** Serving a MB takes 0.6 ms of CPU time where it took 0.9. A joiner's threads for the fill take 7.6 ms where they took 8.5. Merging gained nothing on an idle machine.
- **Status.** Current. **Every aim is missed:** 7 ms a MB with the network, 95 MB a second on a gigabit, and 75 s on ten. The final form has not run on an idle machine.

Code: `crates/store/src/{cell,files}.rs` and `crates/store/src/read/{cells,export}.rs`. `crates/filler/examples/time_fill.rs` times the store's part.

## The problem

An independent reviewer (a model) measured 14 ms of CPU time for each MB of a joiner's fill on a busy machine, of which the network took 3.6. Merging and checking pieces took a full node 13.6 µs a transfer.
In a trial, hashing stored bytes and writing them directly took 4.1 to 5.4 ms a MB, and direct writes 0.1 where cached ones took 0.5 to 2.1. The aim was 7 ms with the network.

## The roofline

A MB is 27,000 leaves and 39,000 branches. The rates of hashing are that reviewer's, and the rest is reckoned.

| ms a MB | AVX-512 | SHA instructions |
|---|--:|--:|
| SHA-256, at 23 and 35 ns, or 29 and 56 | 2.0 | 3.0 |
| One copy from the socket, one pass to encode with its checksum, one direct write | 0.4 | 0.4 |
| **A joiner** | **2.4** | **3.4** |
| A server: a read, a checksum, a copy and a send | 0.4 | 0.4 |
| A merge: three reads, a write, and the hashing before the old piece goes | 2.6 | 3.6 |

## Where the time went

Four validators with 187 million computed accounts and cells of the real size ran at 2,000 transfers a second on 1 Gbit/s, with an MTU of 1,500. We sampled the joiner of `5baa822c` for 10 s at about 105 MB a second, on a busy machine with AVX-512.

| Work | ms a MB |
|---|--:|
| SHA-256, and arranging its input | 2.7 |
| Finding and sorting the branches | 0.9 |
| Decoding, copying, searching and encoding leaves | 1.6 |
| Writing to the page cache; syncing and sealing | 0.7; 0.8 |
| The tree, the log, allocating and waking threads | 2.0 |
| The async threads, with the blocks' part. Half is the kernel's | 3.9 |

**So the hashing was dense already, and no row but the first is large.** The store alone took 4.0 to 4.6 ms, which is what the trial had reached.

## The changes

| Change | Its gain by itself, in ms a MB on the busy machine |
|---|---|
| A server splices edits into stored bytes, and copies each key's rest. The export's bytes are the same | `time_fill`, three runs in turn: 0.89, 1.07, 0.94 to 0.78, 0.78, 0.83, with direct reads |
| Direct writes of chunks, each from the start of a sector | Syncing and sealing: 0.43, 0.38, 0.32 to 0.26, 0.22, 0.20. Importing did not change |
| Both, in a merge | `time_blocks`, one run each: 8.2 to 7.0 µs a transfer |
| A chunk is divided by its nodes, with no search through its leaves | The joiner: 5.3, 5.7, 5.7 to 5.8, 4.8, 4.8 |
| Chunks of about 11,000 leaves in a large state (`7d60b437`, [reverted](#on-an-idle-machine)) | None in the store. It halves the calls, and was not timed alone on a network |
| A server may send 80 MB a second for each core, and not 50 | Not timed. Three servers of five cores could not have filled 55 GB in 75 s |

A chunk is written directly if its size and depth show a state too large for the page cache. Its cells are then read directly too, as a full node's are. A small state keeps the page cache, which serves its reads.
Direct writes also leave no dirty pages for a vote's sync to wait behind, and a slow disk holds the fill back at once. We did not measure either.

## What failed

- **Finding branches from the bottom up** (`4f730f38`, reverted). Each gap between two leaves got a pair of hashes, and each level was hung from the deeper gap beside it, with no turn to guess.
  We reckoned 4 ns a leaf in place of 20. It took 0.79 ms a MB, and 0.56 once the keys were out of its loop, against 0.51 to 0.61. Its pairs also lie further apart, which slowed the hashing.
- **We expected direct writes to cost 0.1 ms.** On this virtual disk they take about 0.5, of which two fifths is telling the host. The gain is in the sync.
- **A message with stored cells was not built again.** [It is 1 to 2% longer](fill-as-flat-leaves.md), and a gigabit has no such slack. Splicing gives today's bytes without a second way.
- **Large chunks at first came only in some runs.** The estimate of the state's size is about a quarter low: an absent key's path ends 0.11 levels above the logarithm, and not a third below it.
  All sizes had been tuned with that error, so we kept it.

## On an idle machine

It had 32 virtual cores without AVX-512. The new build was `7d60b437`, **with the large chunks,** and with others' changes since `5baa822c`. The two networks of 187 million accounts ran side by side, three times.
Their figures are of seconds 8 to 20 of the join, at 121 to 122 MB a second in all six, and less what a run without a fill took.

| ms of CPU a MB | `5baa822c` | `7d60b437` |
|---|---|---|
| `time_fill`: the server | 0.97, 0.84, 0.90 | 0.63, 0.56, 0.65 |
| `time_fill`: the joiner | 6.0, 5.5, 5.7 | 5.7, 5.4, 5.7 |
| A network: the joiner's threads for the fill | 9.1, 7.9, 8.5 | 7.6, 7.3, 7.8 |
| Its other threads | 5.5, 3.5, 3.7 | **8.4, 3.1, 8.1** |
| **The whole joiner** | **14.6, 11.4, 12.2** | **16.0, 10.4, 15.8** |
| The nearest server, with the filler, for each MB that the joiner got from anyone | 3.0, 2.7, 2.8 | 2.2, 1.9, 2.2 |
| MB a second over the first 22 s | 92.1, 93.7, 93.9 | 90.7, 92.6, 92.0 |
| MB written for each of heaps. Seals are 4.4% and the log 3.1% | 1.10 | 1.10 |
| `time_blocks`, µs a transfer: storing; merging and checking | 2.5, 2.6; 8.2, 8.7 | 2.5, 2.7; 8.0, 8.8 |

At the real size only the new build ran, once each, with 20 old versions:

| Scenario | Result | Before, on another machine |
|---|---|---|
| `real.toml`, for 60 s | **93.6 MB a second** of 95 | 94.5 |
| `fast-fill.toml` | **Not complete in 130 s.** The joiner kept 7.2 of its 8 cores busy, and the machine's cores waited 21 s for their host | 112 s |

**So we took the large chunks out again.** They showed no gain, the fill began more slowly in all three pairs, and they are our first suspect for the other threads' time and for `fast-fill.toml`.
A profile on the busy machine had the async threads clearing fresh pages for their buffers. That is a suspicion: we took no profile here, and did not run again.

## What stands in the way

1. **Verifying takes 4.1 to 4.4 ms without AVX-512,** of which about 3 is SHA-256. With importing, the store is within twice its roofline, and leaves the network 1.3 ms of the 7.
2. **The network and the threads' wake-ups take at least 3 ms.** The lab's links deliver packets singly, so a reader wakes for a few at a time. Try `SO_RCVLOWAT` for the rest of a frame, and buffers that are used again.
3. **75 s needs 780 MB a second, which is 8 ms a MB on all that the blocks leave.** Profile that run first, with the earlier build beside it. Its files are in memory that the virtual machine has [never touched](fresh-memory.md).
4. **A gigabit is full once the fill runs.** The first 5 s and the witnesses make the rest, and no saving of CPU time changes those.
5. **Two thirds of a merge is reading back and hashing the new piece,** which [the rule for deleting](../../docs/store-files.md#when-a-piece-is-deleted) asks for. Only merging less often would halve it, for a longer log and restart.
6. The 141 MB that a joiner wrote for 96 were not traced at 15,000 transfers a second.
