# Near full nodes divide the reading of a block

- **Decision.** Each complete validator reads some ranges of keys, and asks near ones for the paths below its other cells. There are no groups and no setting. A vote waits for no partner.
- **Main figure.** In the steady state without AVX-512, a full node takes 95 µs a transfer where one that reads alone takes 120. Seven nodes that were offered 42,000 a second carried 40,900 in place of 33,600. Each is one run.
- **Status.** Current. The aims of 50 µs, and of 72 alone, are missed, and so is a heap of 5 GB.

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

## Bad partners, against reading alone

`crates/sync/tests/sim/sharing.rs` runs the real store and syncer on a simulated network, where only reading takes time. A block is seven slices, 0.1 s apart, and follows the last at once.
Reading all of it takes 430 ms, which is about a full block on four cores with a disk. A node that does not share runs beside the others in every case, and reads 93% of the keys. The rest are in its memory.

| | Keys read, % | Longest wait for a block's paths, ms |
|---|--:|--:|
| **Alone** | **93** | **58** |
| Four, 2 ms apart. The floor is 36 | 36 | 60 |
| Three, 150 ms apart | 41 to 45 | 61 |
| Six, of which two crash: the next four blocks; then | 40; 35 | 117; 58 |
| Both partners turn to junk, whose first reads the simulation does not count, or to sending nothing | 88 to 93 | 59 |
| Both flip a bit in each reply | 41 to 53 | 58 |
| Both stall: the first four blocks; then | 93 | **180**; 86 |
| Both answer just before they would be late | 58 | 140 |
| Three partners, and a link that would take 2 s for their tails | 78 | 72, and a mean queue of 30 |
| A partner asks for 100,000 random keys a second. Without the budget: 1,592 and 15,770 | 81 | 70 |

So the worst case costs a vote 0.12 s. By construction it cannot cost more than reading what came in the last 0.4 s and a round trip. **That is a delay, and a vote with less to spare would be late.**
Seven real nodes at 4,000 a second, of which two stalled, dawdled or sent junk in a tenth of their replies and then crashed, cast 225 votes. The slowest took 0.71 s, at a load average of 250. That run had no control.
Two nodes shared their reads beside two of `728ee5cb`, which were never asked for a tail.

## On an idle machine

32 virtual cores without AVX-512, four for each node, at `d9858f5d` with [a patch](shared-reads/trials.patch) that turns sharing off. **Each column is one run, and none was repeated.**

[The steady state](shared-reads/steady.toml) has 94 million stored accounts in cells of the real size, read directly and merging, at 10,000 a second. Its six nodes are at two sites 50 ms apart, and ran side by side.
The one *before* gathers each slice and caches every cell, as earlier builds did.

| A transfer | Before | Alone | The four that share |
|---|--:|--:|--:|
| µs of CPU | 121 | 120 | **94 to 95** |
| KB read from the disk, with merging | 8.5 | 9.0 | 6.1 |
| Bytes from partners | 0 | 0 | 325 |

[The peak](shared-reads/peak.toml) has 1.5 billion computed accounts, and seven nodes at three sites 50 to 150 ms apart. They are offered 42,000 a second for 16 s, and for 14 s more after two have crashed.

| Before the crash; after it | All alone | All sharing |
|---|--:|--:|
| Transfers a second | 33,600; 38,200 | **40,900; 43,600** |
| µs of CPU a transfer | 77 to 82; 67 to 73 | 63 to 70; 59 to 61 |
| The filler's, left out of that | 6; 6 | 2; 2 |
| A vote at the median, ms | 278; 355 | 283; 325 |
| At p99 | 620; 718 | 641; 567 |
| Votes over 1 s | 0 of 258 | 0 of 220 |
| A payment at p99, s | 11.9; 11.0 | 6.3; 3.1 |
| Heap, GB | 7.1; 7.6 | **7.5; 7.9** |

So the crash of two made no vote late, and sharing still paid with five. Part of the gain in throughput is the filler's, which stands in for a disk. The larger heap came with larger blocks.

## On a busy machine

A Zen 5 with AVX-512, at a load average of 70 to 240. **Each row is one run.** In those with three figures, the nodes ran side by side in one network.
All states have cells of the real size.

| µs of CPU a transfer | Before | Alone | Sharing |
|---|--:|--:|--:|
| Six nodes 2 ms apart, four of which share; 187 million computed; 15,000 a second. The filler, left out, took 5; 5; 2 | 54 | 52 | 48 |
| The same number at two sites 50 ms apart; 12 million stored, read directly and merging; 6,000 a second | 151 | 147 | 96 to 98 |
| Three nodes, 50 to 150 ms apart, computed, 15,000 a second: the leader reads alone; it waits for partners while it keeps up | | | 56 to 59; 54 to 57 |

In the last row the bytes from partners rose from 181 to 225 a transfer. Payments took 832 and 845 ms at the median, and 1,395 and 1,417 at p99.
Three runs at 55,000 a second, on cores that others used too, carried 12,000 to 25,000. They say nothing, so **a leader that also waits behind a backlog is untried.** It is the word `patient` in the patch.

## A node without partners

**These gained little:** 1 µs on the idle machine, which is within its noise. The figures below are the busy machine's.

| Change | |
|---|---|
| A load ahead keeps its groups of 256 keys as they were read, so only the block gathers | With the next, 2 µs |
| It reads under the store's head if the version is one block newer. A version that is not written yet gathered each group once more | |
| The cache of cells takes a cell only at its second read, if the reader keeps the path | The cache was about 2 µs of a profile, and held 256 MB that cold traffic never uses. With the two above, 4 µs |

We first applied the last rule to all reads. A test then showed that the cache is what spares a server the second read of a key that a joiner asked for first.
The rule has a price on steep skew. In a model of the cache alone, over blocks 60 to 90 of 30,000 Zipf draws, a key took these reads before and after: 0.95 and 0.95 at an exponent of 0.8, 0.79 and 0.78 at 1, and **0.43 and 0.49** at 1.2.
The cache was then at most a fifth full.

## The heap

`heaptrack` on a full node with 187 million computed accounts at 7,500 a second found 1,075 MiB live:

| MiB | | At the real size and 15,000, reckoned |
|--:|---|--:|
| 465 | The tree, its old versions and its edits. The tree needs 384 | 3,070, and 12% of slack; 480 for 120 versions; 1.5 a block until merging begins |
| 250 | Paths of recent blocks, and spare arenas | 450 |
| 141 | The filler, which no real node has | |
| 219 | Queues of the mesh and QUIC, the mempool, blocks | 250 |

So the suspected paths and arenas are under a tenth of the 6.0 GB. Two things changed:

- A range's nodes grew by eighths, past the 16,383 that it has in the end. They now stop at powers of two. That should be up to 0.4 GB for a tree that was filled or computed, and nothing for one that was read from runs.
- While blocks are large, a node keeps the paths of three and not six. That should be 0.35 GB at 50,000 a second, and is nothing at 15,000.

**5 GB at 15,000 is out of reach of this layout.** In the steady state the tree, 120 versions and the edits that await merging alone take 4.8 to 5.5 GB (reckoned).
Nor have we seen either change in a whole node. Afterwards other runs had 6.4 GB at 16,000 a second and 8.4 to 8.8 at the peak, beside a joiner, where earlier ones had 5.6 to 6.0 and 8.4. We ran no pair.
We suspect the allocator of about 0.5 GB, and did not get to try it without huge pages.

## What we got wrong

- **The rate of keys sags between two blocks,** so near the threshold sharing went on and off with each. Four near nodes read 46 to 69% until stopping took less than starting.
- **A node waited for its silent peers before it chose its offer.** The others' offers were then 0.4 s old. It now waits one round trip.
- **A read for a partner had no time to ask peers,** so a slow disk won its race, and was then used alone for blocks too. One waited 17 s. We found that and the next two by reading, and each has a test.
- **After a pause of 40 s the budget was next to nothing,** and one request was charged for days.
- **Requests for single keys were cheap,** but each left a set of paths that every later load searched.
- We expected most of the reviewer's 21 µs without a disk. On this processor a transfer's two cells take about 10, and its tails 2 to 3. The gain is mostly the disk's.

## What stands in the way

A profile of three sharing nodes on the busy machine, at 12,000 a second, had 58 µs with the filler's 3. A leader then still read alone.

| µs | |
|--:|---|
| 13 | Reading 64% of the cells, and the tree above all of them. That tree takes about 3, shared or not |
| 5 | Gathering the block and the leader's batches, and finding keys in memory |
| 7 | Executing and storing |
| 30 | Signatures, the API, the mempool, the network and the kernel |

1. **Over half of a node is not the state.** With no reads at all, the steady state above would still take about 80 µs (reckoned from its two figures). Merging and the fixed costs at 10,000 a second are in that.
2. **A joiner undoes much of the sharing** (reasoned). It asks each server for any keys, and that reads them at once. It should ask each for the ranges that it offers.
3. **A leader behind a backlog reads alone** unless its partners are within some 10 ms.
4. A direct read took about 7 µs in the kernel, of which registered buffers might spare a tenth.

## The rule in detail, at `fae65c84`

Complete validators that are near each other [divide the reading of blocks](shared-reads.md), through the service `share`. They do so by themselves from 3,000 keys a second on, if their cells average over 900 bytes and their disks are not too slow.
Each *offers* some of 24 equal ranges of keys: those that the fewest of its nearest peers offer. For its other keys it asks a *partner* within 170 ms for *tails*, the paths below the cells.
