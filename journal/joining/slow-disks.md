# A disk that is too slow is raced against peers

- **Decision.** When reading a block's keys from disk would take too long, a node also asks its peers for whatever is
  still unread. It then uses only the faster source, for a time that grows with each win.
- **Main figure.** Two complete validators had disks with a quarter of the reads that their blocks need. They cast 100%
  of 299 votes on time, and gave 100% good answers. Before, they cast none on time, and 1% of their answers were good.
- **Status.** Current.

Code: `crates/sync/src/local/source.rs` (the decisions), `reading.rs` and `mod.rs`.

## The problem

With a real state larger than memory, complete validators on slow disks stopped voting permanently, and ended 220 blocks
behind. A complete node always read its own disk, and never asked peers for a block's paths (its *witness*). A node with
no state on the same disk would have been on time.

A limit on a disk's operations also slows its writes, and a vote waits for its block to be synced. So it is not enough
to ask peers *as well*. Reads that keep the disk's queue full make the sync late.

## Options

1. **Always ask both.** Every full node would fetch 6 MB or more for each block. Not built.
2. **Estimate the disk's rate, and split each load between disk and peers.** That uses all of the disk, which is just
   what the sync cannot afford. And a capped disk allows a burst after it has been idle, so a small probe shows a fast
   disk. Not built.
3. **Race when late, and remember the winner.** Chosen. It needs no model of the disk.

## The rule

A *load* is the reading of one set of keys. It is done in *runs* of neighbouring keys.

- Every 200 ms, a load is judged. It is late if at its present pace it will take over 600 ms, **unless** the reading
  threads were mostly awake meanwhile. Waiting for a core counts as awake, since peers that execute the same block are
  probably just as short of cores. Linux reports that time in `/proc/thread-self/schedstat`.
- A late load takes the upper part of each path from the tree in memory, and asks peers for the rest. The disk goes on
  reading meanwhile.
- If the peers finish while the disk still has half of its work to do, loads go to peers first for 2 s. After each
  further win, they do so for 8, 32 and 128 s. The disk then only writes, and joins in if the peers take over 400 ms.
- If the disk wins, or all peers are busy, no peer is asked for 2 s, and after a further win for 8 s.
- Blocks and queries keep separate records of who won. Queries follow blocks to the peers, but blocks do not follow
  queries.

**Slow nodes do not overload each other.** A request says whether its sender holds the paths itself. A server whose own
disk was late in the last 10 s answers such a request only from memory, but still serves a joiner. A server that takes
its own paths from peers reads only [a few keys for a
joiner](attacking-the-pipeline.md#false-hints-silenced-the-honest-servers), and still serves background downloads. A
complete node that has heard `busy` from every peer stops asking.

**Reads do not pile up.** A read cannot be taken back once the disk has it. So a load whose last run had to queue keeps
only one run in flight. A disk that has lately lost gets runs of 32 keys, one at a time for the first 512 keys.

**A node that is far behind skips ahead.** A node with a slow disk replays blocks with its peers' witnesses for as long
as they keep those versions. Beyond that, and at least 64 blocks behind, it skips to the newest root like a node that
was away. A unit test covers that choice, but no network run does.

## Measured

`scenarios/slow-reads.toml` has seven validators, 5 million accounts, and 3,000 transfers a second between accounts that
are never cached. Each of the two slow nodes also gets 500 queries a second for such accounts. Those two have 1,500 disk
operations a second, for blocks of 6,000 keys, and are 50 ms from the nearest healthy node. The lab puts their reads and
syncs in one queue, where a sync counts as three operations. It does not slow plain writes. The machine was shared, with
a load average of 70 to 110. Each row is one run.

| | Votes on time | Vote p50, p99 in ms | The healthy nodes' | Good answers |
|---|--:|---|---|--:|
| `db2b322`, 59 blocks | 0% | | 94, 229 | 1% |
| `7dc085b`, 299 blocks | 100% | 127 and 129, 274 and 294 | 105, 196 | 100% |

In an earlier run of 299 blocks, with a healthy peer at the same site and no flood of queries, the figures were the
same. The load average was then up to 140, and no healthy node took its state from peers. The simulation
(`sync/tests/sim/slow_disks.rs`) also has disks that are just in time, a disk that recovers, peers that vanish, and a
network in which every disk is slow.

A later run on `8fd42d3`, at a load average of 80, again had 100% of 299 votes on time and 100% good answers on both
nodes. Their votes took 149 and 154 ms at the median and 337 and 323 at p99, against 117 and 216 for the healthy nodes.

## Reads that never return

A node whose reads all hung stayed on duty for about 80 s, and then its [queue of unwritten blocks](../state/write-backlog.md)
filled up. The reads were the writer's own. A block only appends *edits* to a *cell*, the store's unit of about 45
accounts. But a cell with over 1,400 bytes of edits was read and written anew, and an account that changes in every
block reaches that in 80 blocks.

| Option | Assessment |
|---|---|
| Allow more edits, or leave the rewriting to background maintenance | It only puts the read off, and a hot cell is slower to decode meanwhile |
| Make such a cell a hole, and fetch it from peers | The node would give up verified state because its disk was slow for a moment |
| **Drop the edits that later ones override** | Chosen. It happens in memory as the edits pass 1,050 bytes, so the log and its format stay as they are |

We then blocked all reads of a real node's state files. It kept up with the chain, voting and ready, for all of the
240 s that we watched it. The test `storing_blocks_reads_nothing_however_often_their_accounts_change` guards this. It
cannot last for ever. A cell that gains about 30 new accounts must still be read in order to be divided, and merging
must read too. So the edits in memory reach their limit in the end, and the node then says that it is behind.

## What went wrong on the way

- **Trying the disk again cost a view.** In the first run, a slow node was the leader just as its period of using peers
  ended. Two loads put about 3,000 reads in the disk's queue, and its own block went out a second late. That is why a
  disk that has lately lost now gets one run at a time.
- **A query made a healthy node fetch witnesses** in the simulation. The query waited behind a block's reads, which were
  in time. It lost its race, and that sent the blocks to the peers too. That is why the records are separate.
- **With every disk slow, nodes kept asking each other.** A refused request was retried until the peer had read the
  paths, and by then the asking node had read them too. Servers also refused joiners while they were racing their own
  disks. That is why the request has its flag, and why a node gives up when all peers are busy.
- **A period of using peers could renew itself.** A load that began within the period and ended after it counted as a
  win for the peers, although the disk had not been tried. On separate machines, a healthy node whose first reads were
  uncached went from 2 to 8 to 32 s in that way. Now a load counts only if its disk was seen to be late.

## What remains

- The first time that a disk turns slow, up to one run for each reading thread is already in its queue: 1,024 reads on
  four cores. One vote can be late for that.
- A disk that has recovered is noticed after up to 128 s.
- Peers stand in for reads only. A disk that cannot keep up with the writes still takes the node off duty.
