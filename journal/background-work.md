# One way for background work to give way

**Decision.** The fill, mending, merging, the patrol and the fetching of old blocks all take turns from one `Background` (`work/background.rs`, `010b1c7`). A turn waits while a block is executed, and
until the job's share of time has paid for its last piece. A piece is charged the time for which it kept a core or the disk busy. Under lasting pressure each job keeps a sixteenth of its threads' time.

## The problem

Five kinds of work had five rules. The fill spaced its requests by their CPU time and stood aside for blocks. Mending was charged nothing for its reads. Merging and the patrol had only a low priority, which
[does not keep a thread from slowing its neighbour](fill-pace.md#one-throttle) and does not reach the disk. Old blocks were fetched at a fixed 50 a second, whatever the node was doing.

## The options

These were reasoned, and only the last was built.

| | |
|---|---|
| One account for all jobs | A sync of a slow disk can take a second. At a share of a sixteenth that stops the fill for 16 s, although the fill did nothing |
| Charge bytes at a nominal speed of the disk | It is the disks that are slower than any nominal speed that need it |
| Charge wall time | [Tried earlier](fill-pace.md#one-throttle): a chunk that waits for the store's lock looks a hundred times as costly as it is |
| **One share, an account for each job, and time on a core or asleep** | No job can starve another. The time without a core, which Linux reports for each thread, is left out. Storing a chunk is charged its CPU time alone, since it sleeps for a lock and not for the disk |

No rest is longer than a second, so a store whose syncs are slow still merges one run after another. The fill no longer spaces its requests by cost. It stops asking when too many chunks wait for their turn.

Two things stay apart. Old blocks keep their limit of 4 MB a second, which is for the link. A server's budget follows the same law with a share of its own, since it divides that among callers.

## On separate machines

Sixteen machines of four hyperthreads, 1 Gbit/s, 15,000 transfers a second. Each row is one run, and much else changed between them.

| | Fill, MB a second | Votes on time | Vote p99: joiner; full nodes |
|---|---|---|---|
| 1.5 billion computed, before (`b68a02a`) | 62 and 77 | all | 798 to 860; 651 ms |
| 250 million real (`fed2ea3`) | 62 and 81, to the end | all | 698 to 720; 530 ms |
| 1.5 billion computed, with 100 ms to the nearest peer (`42e196f`) | 37 and 51; a follower 68 | all | 837 to 874; 760 ms |
| The same size, a herd of 18 among 60 validators (`12bd006`) | 42 to 106, median 71 | all, from duty on | 801 to 937 for five of them; 781 ms |
| **250 million real (`0abb99d`)** | **91 and 100, to the end** | all while incomplete | 353 to 477; 443 ms |

The slowest of the herd would be complete in 22 minutes, by a straight line through its first two. The aim of 100 MB a second is about met at 250 million accounts, and **missed** on these machines at 1.5 billion. The last row may have had faster machines than the second.
Once the load ends, the same joiners take 120. The fill's log says where its threads' time goes, and a profile showed the machine 85% busy:
blocks and their witnesses take about half of it, the network tunnel a tenth, and the fill a fifth to a quarter. A chunk costs 15 ms a MB there, and 8 or 9 on a whole core.

We looked for a cheaper chunk and left it. Verifying takes 190 ns a leaf on a whole core, about half of it in SHA-256 at sixteen lanes, and no other function has over 8% of the fill's time.

## The time left

The lab now reports the worst error from a tenth done on (`time_left_error`). Replayed on the statuses of real runs, as the worst error and the share of the time within a fifth:

| Judged by | 250 million, two joiners | 20 million on one core |
|---|---|---|
| The latest half of what was fetched | 51%, 64%; 58%, 45% | 10%, all |
| The mean since a twentieth was done | 39%, 67%; 43%, 54% | 13%, all |
| **The same, expecting the end to be 15% faster than the start** | **30%, 85%; 33%, 55%** | **7%, all** |

The 15% was chosen on these and six shorter runs, so the last row flatters a little. In a later run with 250 million accounts the worst errors were 9% and 21%, and on one core 24%.
The aim of a fifth at all times is so met only where the pace is even.
