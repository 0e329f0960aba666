# Finding a transfer after a restart

**Decision.** A node indexes its newest 3,600 final blocks (`indexed_blocks`) in files that never change, at 8 bytes a transfer. At 15,000
transfers a second that takes about 2.5 ms of background CPU a block, and a killed node could search its whole window again within 0.7 s.
A search that finds nothing lists the heights that it covered. Before, a clean restart turned a final transfer into a bare 404.

## How the defect came about

The fate of a transfer was a by-product of the mempool, which keeps the ids of the last 200,000 final transfers in memory. The limit was
documented, and so looked like a decision. But at 15,000 transfers a second it is 13 s, and after a restart it is nothing. Sending the
transfer again could give `stale_nonce`, so a payer had no way to learn whether it had paid, while the node still served the very block.

The API's tests never restarted a node, and the fault runs learn what became final from the blocks, so nothing asked the question.

## Options

An hour at 15,000 transfers a second is 54 million ids. The two libraries were given 256 blocks of 15,000 random 8-byte keys, sorted within
each block, with default settings and no deletions. All figures are from a memory-backed disk on a shared 32-core machine with a load
average of 17 to 35.

| | CPU a block | Written a block | |
|---|---|---|---|
| Search the blocks when asked | none | none | An hour is 7.8 GB to read and hash, for any stranger's request. Reasoned |
| Keep all ids in memory, and read the blocks again at each start | | none | The same 7.8 GB at every start, and 430 MB of memory at the least. Reasoned |
| A B-tree (`redb` 5, synced every 64 blocks) | 70 ms | 1,581 KB | Random keys touch most pages. Expiry would cost as much again |
| An LSM tree (`fjall` 3.1) | 27 ms | 754 KB | It compacts on threads of its own, and replays a log when it opens |
| A sorted list beside each block | | 120 KB | A miss reads 3,600 lists. Reasoned |
| **A sorted file for each 64 blocks** | **2.5 ms** | **122 KB** | Measured in a node, with the hashing of ids. A miss is two small reads in each of 57 files. Expiry deletes a file |

A library was the first preference, but a validator has one core, and this data is never updated, expires in order, and can be made again.

## Why it needs no recovery

The index is only a cache of the archive. It is never synced, and the start does not wait for it. One background loop indexes the highest
block in the window that the archive holds and the index lacks. That one rule covers new blocks, the up to 64 blocks that were in memory at a
crash, a joiner's history as it arrives backwards, a damaged file, and a window that the operator has widened. A file lists its own heights,
so they need not be adjacent. The first plan was a file for each aligned run of 64 heights, which a joiner would have had to rewrite as each
gap closed.

An entry holds 58 bits of a hash, so it only suggests a block. The node reads that block before it says `final`, and so no collision or
damage can make a wrong answer. Each bucket has a checksum, so that a damaged file is not reported as searched. The hash has a random seed
for each file, because a sender can grind ids.

At first a start checked only each file's header. A random fault run (seed `5b1fe07a/2`, on `0a4d13f`) killed a node about 40 ms after block 64
became final, as it wrote its first file. After the restart that file answered 17 searches, and the 18th got a retryable 503 with nothing
under `searched`. Within the next second the node's data grew by 20,480 bytes, as it would if the file had lacked its last five pages and was
made again. No answer was wrong, but such a refusal could have come at any time in the hour after a crash. Now a start also reads each file's
last bucket, which ends the file. Syncing and renaming would have done too, at the price of a sync of 7.8 MB on the disk that votes wait for.
Damage in the middle of a file is still found only by the search that meets it, which is refused.

## What a miss means

Both refusals carry `searched`. It is a 404 only when the node is current and has searched its whole window, and otherwise the retryable 503.
The index also overrules the mempool's `pending` and `dropped`, since after a restart the mempool takes a final transfer that is sent again
for a new one.

## Under load

Four validators on loopback carried 14,900 transfers a second for 170 s, among 30,000 accounts (`fa54e46`, release build, the machine as
above). One validator was stopped once and killed three times, and a blank follower joined after 90 s. Both were asked about random final
transfers and made-up ids, and each reply was compared with the blocks of a third node.

| | |
|---|---|
| Replies | 10,416. None named a wrong height, listed a transfer's own height as searched, or lacked `searched` |
| From its start until the validator was voting and answering | 0.41 to 0.68 s, and it could search its whole window by then |
| A transfer that is found | median 4.7 ms, p99 13.5 ms |
| A 404 | median 1.2 ms, p99 11.3 ms |
| `kestrel send` meanwhile, three loops on one key file, two of them with `--no-wait` | 170 successes and 170 payments |
| Three loops on copies of a key, all paying the same | 168 successes and 168 payments; 328 failed with a proven conflict |

## What remains

- The run filled two files. A full window of 57, and a day's 1,350, were not measured. A miss grows in step with the number of files, and
  searches take turns on one thread, so a flood of them delays other searches.
- A joiner fetches the history only once its state is complete. Until then, and for a whole window with the fill off, its misses are 503s.
- Sending an old final transfer again can still give `stale_nonce`, because a batch of 4,096 should not cost 4,096 searches. Its id tells.
