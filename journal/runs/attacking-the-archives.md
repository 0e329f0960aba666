# Attacking the archives, and the store's direct writes

An independent tester (a model) found that the gates counted archives which were dead. No node lost a block, and none served a wrong one.

The networks were four validators and one or two followers as processes, with two MinIO servers or folders on file systems of their own.
Up to six shared four cores of a busy machine, and each case ran once. To see deletions within minutes, two cases used a build whose files hold 32 blocks.

## What broke

| Fault | Before | Cause | Now |
|---|---|---|---|
| `safe-to-wipe` on the one node that had the old blocks, with both archives killed 7 s into the wait | It passed 5 s after their death | What had been read back counted for the rest of the wait, which can be hours | It stays shut, and passed 12 s after their return |
| Nodes without the old blocks, once both archives were dead | `/health/ready`, `durable` and `history_blocks_left` said that all was well | The last listing, and a keeper's last word, never lapsed | An archive counts while its mark was found at the last look, within 30 s. A keeper's word lasts 8 s, like any claim |
| A stop while a peer's request waited for a hung archive | A panic in 2 of 6 stops | A blocking thread polled a timer of the runtime that was ending | The thread waits for a task. None in 6 |
| Six connections ask a follower for random old blocks, or hang up on each | It fetched 34 and 45 MB/s, on those busy cores | Only the number at once was bounded, and hanging up freed the turn | 16.5 and 15.7 MB/s. Clients and peers share 16 MB/s, times the share that votes leave |
| An archive is emptied while a file is read back | The file was deleted with one copy of a block | The other task had marked the place anew before the last look | A reading counts only if the mark is older |
| An empty object in a bucket | A read did not lead to its repair | A server refuses any range of it, which looked like an outage | The node asks for its size |

The last two were shown by tests in one process. The test of the emptied archive failed in only one of two runs with the fault planted again.
Two more changes come from reading, and have no test. A page of an account's payments could fetch a thousand whole blocks, and now ends after a second of that.
A receipt for a block elsewhere held one of the two turns that local blocks need.

An outage of one of two archives now makes a node that lacks old blocks unready. That stops a rolling replacement, and no client. A restart during an outage did so already.
A first idea was to doubt an object after any failed read. It was dropped unbuilt: two seconds of requests during an outage could leave hundreds of doubts, of which one is lifted in 10 s.

## What held

- 14 kills among deleting validators, while one folder was unmounted and then came back empty: nothing was deleted meanwhile, and the new folder was filled.
- Bits flipped in four objects. A blank follower, a follower without archives and a validator gave every block unchanged.
- With the fixes and real files, all four validators deleted their first one. A blank follower then gave 1,138 blocks unchanged, and mended an emptied object.
  A follower of `728ee5cb` was set up wrongly, on a chain of protocol 3, so that release has still not fetched from bounded peers.
- A backup of a bounded node, and a restore from it.
- A validator behind 50 Mbit/s whose link those clients filled voted for every block, before the limit and with it. Lateness was not measured.

Listings still count without being read, so rot at the same heights in both archives stops `safe-to-wipe` and deletions, but not `/health/ready`.

## A full disk stays full

A follower's disk was filled while an archive was away, and the node ended. With the archive back, two of two first starts ended again after 21 s and deleted nothing.
The comparison with an archive needs proven headers, those are proven from the new tip down, and a header counts only once it is written. With 5 MB more, the disk was full again within 15 s.
Nothing is lost. It was KI118, and [is fixed](../bugs/chain/bug-full-disk-proved-no-old-block.md).

## Tests that had stopped seeing a node's own copy

Since blocks come on demand, a 200 for a block showed only that some node had it. That had weakened the lab's `reread` and its wait for the history, the simulator's audit of damaged nodes,
the promise check's count of copies after `safe-to-wipe`, and the command's tests of gates, recipes, backups and pods. All now send `Cache-Control: only-if-cached`, with which a node answers as before.
A query parameter was not used, since older builds refuse unknown ones. So only the tests of archives, streams and clients exercise fetching on demand.

## Direct writes and spliced merges

These ran in the lab, on a million accounts, with new, cold and ground receivers and bundles. With 32 MB for the machine, the open files' flags showed that runs and a joiner's heaps bypassed the cache. With 64 MB no such heap was seen.

| Run | Transfers | Result |
|---|---|---|
| `faults/direct-writes.toml` with 64 MB, and with 32 MB and both fees | 123,608 and 21,201 | The lab passed both, and the checker the second. In the first it found `duty` broken twice, by a joiner that waited for cores |
| Eight power cuts, and eight full disks with a kill, while nodes merged | 267,983 | The lab and the checker passed it |
| Homes of `728ee5cb`, one in mid-fill, upgraded, one rolled back and upgraded again, then protocol 3 and a power cut of all | 610,683 | The lab passed it. After the cut the chain waited until three disks were vouched for, as KI50 says. The checker, which knew nothing of the vouching, found `duty` and `true-margin` broken, and no loss or wrong answer. A first try was ended at that halt |

The lab's power cut undoes no overwrite or truncation, so a torn direct write was not tried.
