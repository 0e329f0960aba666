# journal/state

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Attacking the store](attacking-the-store.md). The store deletes files on the evidence of the last entry in its log.
- [What a block costs the state layer](block-cost.md). A block's proof is built in small parts by key range, cells are hashed from the bottom up without making their nodes, and no format has changed.
- [A state that is read from the disk](cold-disk.md). A transfer between cold accounts takes two reads of 2.4 KB.
- [A cheaper block, and why cells keep no hashes of their eighths](eighths-and-lone-paths.md). A transfer costs a full node's state layer 31 µs of CPU time, down from 37, and a blank joiner's 32, down from 45.
- [The filler behind the disk](filler.md). To test a state that is too large for the machine, we put a special disk, the filler, under the store.
- [Making the first accounts](first-accounts.md). A test network's accounts follow from a seed, and only those that spend get a key.
- [Blocks are read, executed and stored as flat paths](flat-paths.md). A key's path is one record of pairs of hashes.
- [Old versions are bounded in bytes, and what else a node's memory holds](memory-of-old-versions.md). Beyond 16, the store keeps only as many old versions as fit a quarter of `memory_mb`.
- [Old versions at a bounded cost](old-versions.md). The store keeps 120 old versions of the state.
- [Paths are kept in memory, and a proof is gathered from them](paths-in-memory.md). The trie paths that a node reads or fetches stay in memory for five blocks.
- [Beside QMDB and nomt](peers.md). We keep our own store, because it can serve and hold a partial state.
- [A cache of cells, and disks that fail](reading-cells.md). When the state is too large for the page cache, the store keeps recently read cells (its units of about 45 accounts) in a least-recently-used cache.
- [Near full nodes divide the reading of a block](shared-reads.md). Each complete validator reads some ranges of keys, and asks near ones for the paths below its other cells.
- [The state layer as crates that stand alone](standalone-state.md). The trie has its own code for sixteen SHA-256 hashes at once, in place of a library's.
- [A store for 1.5 billion accounts](store-cells.md). The trie is stored as cells, which are subtrees of about 45 leaves, in immutable files.
- [Making the store readable, and two faults that this turned up](store-walks.md). The store's walks got plain names, worked examples with pictures, and assertions where they rely on an invariant.
- [The trie's shape](trie-shape.md). The state is a binary Merkle trie with no path compression and no deletes.
- [Answering before the state is written](write-backlog.md). A node answers from the newest final state that it has executed, even if that state is not yet written.

## Replaced

- [Making a block cheap to read and store](store-cpu.md). We made the first store cheaper by doing each step for many items at once.
- [The store's layout](store-layout.md). The first store kept pages of the trie in an append-only log of our own.
