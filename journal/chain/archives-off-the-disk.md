# Old blocks go to two archives, and any block is fetched on demand

**A node that is given an `archive` writes every block there, and deletes a file of its own only right after two independent places have
given each of its blocks back. A block that a client asks for and the disk lacks is fetched, from an archive or a peer.**
Nothing about an archive is saved on the node, and no listing or claim ever deletes anything.

How places are told apart, and objects with fewer than 16 blocks, [have changed since](what-an-archive-is-and-has.md). [Commands](../operating/backups-beside-archives.md) and [the walk down the headers](../bugs/chain/bug-headers-were-not-read-from-archives.md) now read archives too.

## The problem

An independent tester (a model) operated `728ee5cb` and found three things.

- The history grows by 187 GB a day at 15,000 transfers a second. The manifest's volume lasts under three days, and equal disks fill together, which halts the chain.
- The one remedy, `history_blocks`, asks nobody. With the only keeper away, the validators dropped 1,213 blocks that no node then served.
  A joiner with a 60 MB disk, beside 78 MB of history, exited after 120 s.
- State was fetched on demand, and blocks were not. With the fill off, 15 s without a network left a gap that `/v1/payments` never passed. With the fill on at
  8 Mbit/s, a cut of 60 s blocked the stream for 131 s.

P5 and P27 allow for this: deleting is the operator's choice, as `history_blocks` is, and needs two other copies that were read back.

## The options

These were weighed on paper, with reckoned figures. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is an object? | The node's file of 1,024 blocks. It has 2.2 GB, needs uploads in parts, and differs between nodes in order and certificates. One block: 31 million objects a year, and a request for each block of a stream | 16 heights, or 35 MB. One request writes it atomically. A small one is read whole, and of a large one the table and one record |
| Its name | With the last block's digest. Forks could not collide, but a joiner would need all headers before it could name block 1 | Chain id and height. A refounded chain has another id. What else is found there is first copied aside |
| Who writes? | An elected writer, or conditional writes, which folders and some servers lack | Everyone, after a random lag of 2 to 33 blocks, and only objects that have all their heights. True objects are interchangeable, so a race can cost at most a certificate that one writer lacked, and a descendant still proves that block |
| When does a copy count? | From its upload, noted on disk. It could vanish in the half day until the file goes | It is read again just before the deletion. That reads each block twice from each archive, 4.3 MB/s a node and archive |
| Two names for one place | An id in the archive. Two names can each write one and remember it, and copying an archive copies it | Each process writes an object with a random name to each archive, and looks for it in the others, last after the reading. That also exposes mirrors, and a place that was swapped. One server or one file system counts once anyway |
| What does a bounded node keep? | A floor that moves, like `history_blocks`. Blocks below it that are not archived yet would fall out of the gates' sight, so replacing all machines after an upgrade would lose them | Everything, minus the set that two places list. The gates needed no new rule |
| Blocks on demand | Written to disk, like accounts. Any client could then fill the disk, or fight the deleting | 24 MB of records in memory |
| The folder | The library's own. It makes missing parents, which fills the disk beneath a mount that is away | About 50 lines on `kestrel-disk`, which read past the page cache |

## What guards what

| Danger | Guard |
|---|---|
| An archive hangs | It has its own threads and 16 calls. A fetch that a vote waits for never asks it, and peers are served from it only for old blocks, in the queue for backups |
| A keeper leaves the block to this node, or serves it from the same archive | It counts only if it claims to delete nothing, and claims the block on its own disk after it has given it |
| An object changes after every node has deleted its blocks | Every 10 s a node lists one folder and reads one object at random. A client's failed read counts too. It is then written again from the other place. One node needs eight months for as many reads as a year has objects, so rot that nobody reads is found slowly |
| A read fails for a while, and the node "mends" the last copy | It never writes an object with fewer than all its blocks, except those declared lost |
| A restart during an outage | An archive that has not been listed is presumed full for fetching, and empty for the gates |
| A kill | Writes are atomic, and the only other step is to remove a file whose headers are synced |
| The library asks a metadata service or Amazon | It does so when it lacks a key or an endpoint. Both are required, and it gets an HTTP client without proxies or redirects |

## What was measured

All on a busy machine, once each.

| Run | Result |
|---|---|
| CI's test: two chains in one process, two MinIO servers, 8,292 blocks and over ten times a bound of 300 KB, with a hang, a kill, a restart, and wrong, changed and deleted objects | 28 s. A blank node then gave every block with no peer left, and held one file |
| Four validators and a follower as processes, two MinIO servers, 200 transfers a second for 1,134 blocks, a bound of 3 MB. It had the first build that worked | The checks of 218,300 transfers and 14,932 answers found nothing wrong |
| One server stopped for 70 s | The longest gap between blocks was 1.06 s, against 1.05 s before. Each validator voted for all 140 blocks |
| The same server stopped while the first file ended | All kept it, at ten times their bound. 13 s after its return, with six kills among them in that time, all had deleted it |
| A blank follower then | It served block 1 after 0.2 s and was durable 2.1 s later. All 1,118 blocks, asked for one by one, took 3.8 s |
| The tester's script of the stream after a cut of 15 s, with the fill off | It went on at the first try, though the node still lacked 14 blocks |
| `safe-to-wipe`, and then `voting` on the empty disk | 12.6 s and 3.1 s |

## Mistakes on the way

The first two were found by reading.

- The first version stopped asking an archive for a block after one bad read. Had both archives failed at once, that block would have been refused until a restart.
- A file that can never go, such as one with a block that is lost everywhere, was read again every 40 s. That is 4.4 GB each time. It now rests for up to 30 minutes.
- An archive that hung from the start was called failing only after 30 s, and was asked before the peers. A test's 32 s showed that.

`object_store` turns on the default features of `crc-fast`, which the engine uses too, so adding it rebuilt the engine. Its release 0.13 would not have, but brings a second `reqwest`.

## What is left

- Headers stay on every node, 10 GB a year, and come only from peers and backups. A joiner needs those above a retired set's block before it serves that. If all nodes lose them, nothing reads them from the archive yet, and `db restore` cannot read one.
- `/health/ready` takes two listings for two copies, [while those places answer](../runs/attacking-the-archives.md). Only deleting and `safe-to-wipe` read back.
- Every node reads every block back. With 300 nodes and paid egress that is dear, and a few keepers beside one's own servers are cheaper.
- Each start leaves an empty object in `marks/`, and a kill while writing to a folder leaves a `.draft`. Both can be deleted, though a running node whose mark goes lists the archive again.
- A start on a full disk waits for the first file to go, but [in vain if its peers have gone on](../runs/attacking-the-archives.md#a-full-disk-stays-full). If every validator's disk is full and its store cannot open, all blocks count as needed.
- Nothing ran against Amazon's S3, over TLS, on NFS, or at the real size.
