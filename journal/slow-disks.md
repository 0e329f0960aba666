# A disk that is too slow is raced against peers

A load that its disk would make late asks peers for what is still unread, and the winner is then used alone for a growing time.
Two complete validators with a quarter of the reads that their blocks need cast 100% of 299 votes on time and gave 100% good answers.
Before, they cast none on time, and 1% of their answers were good.

Code: `crates/sync/src/local/source.rs` (the decisions), `reading.rs` and `mod.rs`.

## The problem

With a real state larger than memory, complete validators on slow disks stopped voting for good, and ended 220 blocks behind. A complete node always read its own disk and never asked for a witness.
A blank node on the same disk would have been on time.

A cap on a disk's operations also slows its writes, and a vote waits for its block to be synced. So asking peers *as well* is not enough: reads that keep the disk's queue full make the sync late.

## Options

1. **Always ask both.** Every full node would fetch 6 MB or more for each block. Not built.
2. **Estimate the disk's rate, and split each load between disk and peers.** That uses all of the disk, which is just what the sync cannot afford. And a capped disk allows a burst after it has been idle, so a small probe shows a fast disk. Not built.
3. **Race when late, and remember the winner.** Chosen. It needs no model of the disk.

## The rule

- A load is read in runs. Every 200 ms it is judged: it is late if at its pace it will take over 600 ms, **unless** the reading threads were mostly awake meanwhile. Waiting for a core counts as awake, since peers that execute
  the same block are probably as short of cores. Linux reports that time in `/proc/thread-self/schedstat`.
- A late load takes the paths down to the cells from the tree in memory, and asks peers for the rest. The disk goes on meanwhile.
- If peers win while the disk still has half of the way to go, loads go to peers first for 2 s, and after each further win for 8, 32 and 128 s. The disk then only writes. It joins in if peers take over 400 ms.
- If the disk wins, or all peers are busy, no peer is asked for 2 s, and after a further win for 8 s.
- Blocks and queries have separate records. Queries follow blocks to the peers, but not the other way round.

**No stampede.** A request says whether its sender holds the paths itself. A server whose own disk was late in the last 10 s answers such a request only from memory. A joiner is still served by it. A server that takes its own paths from
peers reads only [a few keys for a joiner](attacking-the-pipeline.md#false-hints-silenced-the-honest-servers), and still serves the fill. A complete node that has heard `busy` from every peer stops asking.

**No pile-up.** Reads cannot be taken back from a disk. A load whose last run had to queue keeps one run in flight. A disk that has lately lost gets runs of 32 keys, one at a time for the first 512.

**Far behind.** A node with a slow disk replays with its peers' witnesses while they keep them. Beyond their window, and at least 64 blocks behind, it jumps like a node that was away. A unit test covers that choice, and no network run does.

## Measured

`scenarios/slow-reads.toml`: seven validators, 5 million accounts, 3,000 transfers a second between accounts that are all cold, and 500 cold queries a second at each of the two slow nodes. Those get 1,500 disk operations a second, for blocks of
6,000 keys, and are 50 ms from the nearest healthy node. The lab's shim puts their reads and syncs in one queue, where a sync takes three turns. It does not slow plain writes. The machine was shared, with a load average of 70 to 110. One run each.

| | Votes on time | Vote p50, p99 in ms | The healthy nodes' | Good answers |
|---|--:|---|---|--:|
| `db2b322`, 59 blocks | 0% | | 94, 229 | 1% |
| `7dc085b`, 299 blocks | 100% | 127 and 129, 274 and 294 | 105, 196 | 100% |

In an earlier run of 299 blocks, with a healthy peer at the same site and no flood of queries, the figures were the same. The load average was then up to 140, and no healthy node took its state from peers.
The simulation (`sync/tests/sim/slow_disks.rs`) also has disks that are just in time, a disk that recovers, peers that vanish, and a network in which every disk is slow.

A later run on `8fd42d3`, at a load average of 80, again had 100% of 299 votes on time and 100% good answers on both nodes. Their votes took 149 and 154 ms at the median and 337 and 323 at p99, against 117 and 216 for the healthy nodes.

## Reads that never return

A node whose reads all hung stayed on duty for about 80 s, and then its [write backlog](write-backlog.md) filled. The reads were the writer's. A block only adds *edits* to a cell, but a cell with over 1,400 bytes of them was read and written anew, and an account that changes in every block gets there in 80.

| Option | |
|---|---|
| Allow more edits, or leave the rewriting to the upkeep | It only puts the read off, and a hot cell is slower to decode meanwhile |
| Make such a cell a hole, and fetch it from peers | The node would give up verified state because its disk was slow for a moment |
| **Drop the edits that later ones override** | Chosen. It happens in memory as the edits pass 1,050 bytes, so the log and its format stay as they are |

A real node whose reads of its runs were held up then stayed level with the chain, voting and ready, for all of the 240 s that it was watched. `storing_blocks_reads_nothing_however_often_their_accounts_change` keeps that so.
It cannot last for ever. A cell that gains about 30 new accounts must still be read to be divided, and merging must read, so the edits in memory reach their budget in the end. The node then says that it is behind.

## What went wrong on the way

- **A new try of the disk cost a view.** In the first run a slow node was leader just as its time with peers ended. Two loads put about 3,000 reads in the queue, and its own block took a second longer to go out. That is why a doubted disk now gets one run at a time.
- **A query made a healthy node fetch witnesses** in the simulation. It stood behind a block that was in time, lost its race, and sent the blocks to the peers too. That is why the records are separate.
- **With every disk slow, nodes kept asking.** A refused request was retried until the peer had read the paths, by when the asker had too. Servers also refused joiners while they were racing. Hence the flag in the request, and giving up when all are busy.
- **A time with peers could renew itself.** A load that had begun within it and ended after it counted as a win, though the disk had not been tried. On separate machines, a healthy node whose first reads were cold went from 2 to 8 to 32 s that way.
  Only a load whose disk was seen to be late counts now.

## What remains

- The first time that a disk turns slow, up to one run for each reading thread is already in its queue: 1,024 reads on four cores. One vote can be late for that.
- A disk that has recovered is noticed after up to 128 s.
- Peers stand in for reads only. A disk that cannot keep up with the writes still takes the node off duty.
