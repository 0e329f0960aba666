# Finding a transfer after a restart

- **Decision.** A node indexes the transfers of its newest 3,600 final blocks (`indexed_blocks`) in files that never
  change, at 8 bytes a transfer. A search that finds nothing lists the heights that it covered. Before, a clean restart
  turned a final transfer into a bare 404.
- **Main figure.** At 15,000 transfers a second, indexing takes about 2.5 ms of background CPU a block. A killed node
  could search all of those blocks again within 0.7 s.
- **Status.** Current.

## How the defect came about

The API learnt what had become of a transfer from the mempool, which keeps the ids of the last 200,000 final transfers
in memory. That limit was documented, and so looked like a decision. But at 15,000 transfers a second it covers 13 s,
and after a restart it covers nothing. Sending the transfer again could give `stale_nonce`. So a payer had no way to
learn whether it had paid, while the node was still serving the very block.

The API's tests never restarted a node, and the fault runs learn what became final from the blocks. So no test asked
this question.

## Options

An hour at 15,000 transfers a second is 54 million ids. The two libraries were given 256 blocks of 15,000 random 8-byte
keys, sorted within each block, with default settings and no deletions. All figures are from a memory-backed disk on a
shared 32-core machine with a load average of 17 to 35.

| | CPU a block | Written a block | |
|---|---|---|---|
| Search the blocks when asked | none | none | An hour is 7.8 GB to read and hash, for any stranger's request. Reasoned |
| Keep all ids in memory, and read the blocks again at each start | | none | The same 7.8 GB at every start, and 430 MB of memory at the least. Reasoned |
| A B-tree (`redb` 5, synced every 64 blocks) | 70 ms | 1,581 KB | Random keys touch most pages. Expiry would cost as much again |
| An LSM tree (`fjall` 3.1) | 27 ms | 754 KB | It compacts on threads of its own, and replays a log when it opens |
| A sorted list beside each block | | 120 KB | A miss reads 3,600 lists. Reasoned |
| **A sorted file for each 64 blocks** | **2.5 ms** | **122 KB** | Measured in a node, with the hashing of ids. A miss is two small reads in each of 57 files. Expiry deletes a file |

We would have preferred a library. But a validator may have only one core, and this data is never updated, expires in
order, and can be made again.

## Why it needs no recovery

The index is only a cache of the block archive. It is never synced, and the node's start does not wait for it. One
background loop indexes the highest block within the *window* of 3,600 that the archive holds and the index lacks. That
one rule covers:

- new blocks;
- the up to 64 blocks whose entries were only in memory at a crash;
- a joiner's history, as it arrives backwards;
- a damaged file;
- a window that the operator has widened.

A file lists its own heights, so they need not be adjacent. Our first plan was one file for each aligned range of 64
heights, which a joiner would have had to rewrite as each gap closed.

An entry holds 58 bits of a hash, so it only suggests a block. The node reads that block before it says `final`, so no
collision or damage can cause a wrong answer. Each bucket has a checksum, so that a damaged file is not reported as
searched. The hash has a random seed for each file, because a sender could otherwise search for ids that collide.

At first a start checked only each file's header. A random fault run (seed `5b1fe07a/2`, on `0a4d13f`) killed a node
about 40 ms after block 64 became final, while it was writing its first file. After the restart, that file answered 17
searches. The 18th got a retryable 503, with nothing listed under `searched`. Within the next second the node's data
grew by 20,480 bytes, as it would if the file had lacked its last five pages and was being made again. No answer was
wrong, but such a refusal could have come at any time in the hour after a crash.

Now a start also reads each file's last bucket, which is at the end of the file. Syncing and renaming the file would
have worked too, at the price of syncing 7.8 MB on the disk that votes wait for. Damage in the middle of a file is still
found only by the search that meets it, and that search is refused.

## What a miss means

A search that finds nothing gets a 404 only if the node is up to date and has searched its whole window. Otherwise it
gets the retryable 503. Both replies carry `searched`. The index also overrules the mempool's verdicts `pending` and
`dropped`, because after a restart the mempool takes a final transfer that is sent again for a new one.

## Under load

Four validators on loopback carried 14,900 transfers a second for 170 s, among 30,000 accounts (`fa54e46`, release
build, the machine as above). One validator was stopped once and killed three times, and a blank follower joined after
90 s. Both were asked about random final transfers and made-up ids, and each reply was compared with the blocks of a
third node.

| Measure | Result |
|---|---|
| Replies | 10,416. None named a wrong height, listed a transfer's own height as searched, or lacked `searched` |
| From its start until the validator was voting and answering | 0.41 to 0.68 s, and it could search its whole window by then |
| A transfer that is found | median 4.7 ms, p99 13.5 ms |
| A 404 | median 1.2 ms, p99 11.3 ms |
| `kestrel send` meanwhile, three loops on one key file, two of them with `--no-wait` | 170 successes and 170 payments |
| Three loops on copies of a key, all paying the same | 168 successes and 168 payments; 328 failed with a proven conflict |

## What remains

- The run filled two files. A full window of 57, and a day's 1,350, were not measured. A miss grows in step with the
  number of files, and searches take turns on one thread, so a flood of them delays other searches.
- A joiner fetches the history only once its state is complete. Until then, and for a whole window with the fill off,
  its misses are 503s.
- Sending an old final transfer again can still give `stale_nonce`, because a batch of 4,096 should not cost 4,096
  searches. Its id tells.
