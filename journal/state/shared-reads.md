# Near full nodes divide the reading of a block

- **Decision.** Each complete validator reads some ranges of keys, and asks near ones for the paths below its other cells. There are no groups and no setting. A vote waits for no partner.
- **Main figure.** Four near nodes each read 39% of what one reads alone, in a simulation.
- **Status.** Current.

Code: `crates/sync/src/{share,partners,lend,tails,ahead}.rs`, `crates/trie/src/paths/tails.rs` and `crates/store/src/read/paths.rs`.

## The problem

Every full node read and hashed the same cells. That took [26 to 29 µs](../runs/a-full-node-at-the-peak.md#by-stage) of its 79 to 104 a transfer with a computed state, and about 15 more from a disk.
A cell is hashed to get the siblings of one path, and only 8 of its 109 hashes lie on that. So a checksum saves nothing, and [no form of paths does](flat-paths.md#the-floor).
An independent reviewer (a model) proposed that four to eight near nodes each read a range and push its paths to the others, and reckoned the state layer at 16 µs in place of 51. No network had run that.

## The floor

A *tail* is a key's path below its cell. At 1.5 billion accounts, for one key:

| | Its own cell | Handed its tail |
|---|--:|--:|
| Reads of the disk, also to store the block | 1 | 0: an edit needs no look at its cell |
| Leaves and branches to hash below the cell | 45 and 64 | 1 and about 7 |
| Branches above it, in a slice of 8,000 keys | 12 | 12 |
| Bytes received | 0 | about 240, and 8 sent |

So a receiver still walks its own tree, and hashes a sixth as much. Among four it receives 360 bytes a transfer and sends as many. That is 145 Mbit/s each way at 50,000 a second, and 290 at 100,000, beside the blocks' 58 and 115.
A fifth to an eighth partner would spare only another eighth of the reads.

**The round trip is the real price.** Slices come over most of a second, so it is hidden for all but the last. Those must be read locally, or each payment would wait for it.
With k nodes, a round trip r and slices over a time t, a voter therefore reads 1/k + (1 - 1/k) r/t. And a leader that cannot wait reads everything, which matters in a set of three and not among 300.

## The options

Only the last was built. The others were weighed on paper.

| | For | Against |
|---|---|---|
| The leader sends the paths with its slices | It has read them all, and they cost no round trip | Three times the block's bytes, on the link that already binds |
| Partners push their range of each slice, as proposed | About half a round trip sooner | A receiver cannot tell late from never, so it still needs a timer for each slice. Nothing helps a leader, whose keys nobody else knows. A sender needs subscriptions, and a receiver room for what it did not ask for |
| **The asker names its keys** | One call, bounded by the asker. It serves slices, a leader's batches and whole blocks alike. A leader's request makes idle voters read their ranges early | A whole round trip, and 8 bytes a key |

| Who reads what | |
|---|---|
| Groups that their members agree on | Nearness is not transitive, and a crash needs a new agreement |
| Each range goes to the neighbour with the highest hash for it | Where views differ, a node is asked for ranges that it would itself ask for. Reckoned at 30% read with seven neighbours |
| **Each node offers the ranges that the fewest of its nearest peers offer** | It needs only its own view, and settles in a few rounds of 0.7 s |

In the test of `partners.rs`, 300 nodes each know 16 random others. Asking only its seven nearest, a node read 29 to 33% on average and up to 62%. Asking any of the 16 for what those leave, it reads 21 to 23%, and at most 37%.
The most popular node is then asked for 1.7 to 2.3 tails for each key. It sends 1.5, and those whom it refuses turn to others.

## How it stays right and on time

- **Nothing is verified on arrival.** A reply is hashed, and the store's walk takes a tail only if it has the hash of the cell that it has come to. Otherwise it reads that cell, in the same pass.
  So the two nodes need no common version, a stale tail is no error, and the tree is walked once. A request names one depth, from a sample of 12 cells.
- **A group of keys that was asked for is only put off.** Whoever needs it first reads it, with its tails if they have come. A block begins with those that were asked for last.
- **A partner is trusted with 512 keys at first,** and with one more for each tail that is used. A reply that is over half useless, 400 ms late, or 150 ms longer on its way than the round trip, ends that and pauses the partner.
- **What callers can take follows the blocks:** 1.5 tails for each of their keys, and 1.5 early reads for each key in the node's own ranges, shared fairly. Only validators are served.
- **Nodes with small cells or small blocks send nothing.** A cell of 15 leaves from the page cache takes little longer than a tail over the network (reckoned).
