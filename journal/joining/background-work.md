# One way for background work to give way

- **Decision.** All background jobs take turns from one scheduler, `Background` (`work/background.rs`, `010b1c7`). A job
  waits while a block is executed, and until its share of time has paid for its last piece of work. A piece is charged
  the time for which it kept a core or the disk busy.
- **Main figure.** A joiner downloaded 250 million accounts at 91 to 100 MB a second with every vote on time. At 1.5
  billion accounts it missed the target of 100 MB a second, with a median of 71. Under lasting pressure, each job keeps
  a sixteenth of its threads' time.
- **Status.** Current. [A later entry](query-lane.md#the-time-left) returns to the estimate of the time left.

## The problem

Five kinds of background work had five different rules:

- The *fill*, a joiner's download of the state, spaced its requests by their CPU time, and paused for blocks.
- *Mending*, which repairs an old state after an outage, was charged nothing for its reads.
- Merging the store's files, and the background scan for damage, had only a low priority. That [does not keep a thread
  from slowing the other hyperthread of its core](fill-pace.md#one-throttle), and has no effect on the disk.
- Old blocks were fetched at a fixed 50 a second, whatever else the node was doing.

## The options

These were reasoned, and only the last was built.

| Option | Assessment |
|---|---|
| One account for all jobs | A sync of a slow disk can take a second. At a share of a sixteenth that stops the fill for 16 s, although the fill did nothing |
| Charge bytes at a nominal speed of the disk | It is the disks that are slower than any nominal speed that need it |
| Charge wall time | [Tried earlier](fill-pace.md#one-throttle): a chunk that waits for the store's lock looks a hundred times as costly as it is |
| **One share, an account for each job, and time on a core or asleep** | No job can starve another. The time without a core, which Linux reports for each thread, is left out. Storing a chunk is charged its CPU time alone, since it sleeps for a lock and not for the disk |

No rest is longer than a second, so a store whose syncs are slow still merges one run after another. The fill no longer
spaces its requests by cost. It stops asking when too many chunks wait for their turn.

Two things stay apart. Old blocks keep their limit of 4 MB a second, which is for the link. A server's budget follows
the same law with a share of its own, since it divides that among callers.

## On separate machines

Each row is one run on sixteen machines with four hyperthreads and 1 Gbit/s, at 15,000 transfers a second. Much else
changed between the runs. *Computed* accounts are generated on demand by the full nodes, and *real* ones are on their
disks.

| Accounts, and commit | Fill, MB a second | Votes on time | Vote p99: joiner; full nodes |
|---|---|---|---|
| 1.5 billion computed, before (`b68a02a`) | 62 and 77 | all | 798 to 860; 651 ms |
| 250 million real (`fed2ea3`) | 62 and 81, to the end | all | 698 to 720; 530 ms |
| 1.5 billion computed, with 100 ms to the nearest peer (`42e196f`) | 37 and 51; a follower 68 | all | 837 to 874; 760 ms |
| The same size, a herd of 18 among 60 validators (`12bd006`) | 42 to 106, median 71 | all, from duty on | 801 to 937 for five of them; 781 ms |
| **250 million real (`0abb99d`)** | **91 and 100, to the end** | all while incomplete | 353 to 477; 443 ms |

The slowest of the 18 joiners would be complete in 22 minutes, by a straight line through its first two minutes. The
target of 100 MB a second is about met at 250 million accounts, and **missed** on these machines at 1.5 billion. The
last row may have had faster machines than the second.

Once the load ends, the same joiners reach 120 MB a second. Under load, a profile showed the machine 85% busy. Blocks
and their witnesses take about half of that, the network tunnel a tenth, and the fill a fifth to a quarter. The fill's
log says where its threads' time goes. Each MB costs 15 ms of a hyperthread there, and 8 or 9 ms of a whole core.

We looked for a way to make that cheaper, and found none worth building. Verifying takes 190 ns for each leaf on a whole
core, and about half of that is SHA-256 with sixteen lanes. No other function takes over 8% of the fill's time.

## The time left

A joiner's status estimates the time until it is complete. The lab reports the worst error of that estimate once a tenth
is done (`time_left_error`). We replayed three estimators on the statuses of real runs. Each cell has the worst error,
and then the share of the time for which the error was under a fifth.

| The rate is estimated from | 250 million accounts, two joiners | 20 million, on one core |
|---|---|---|
| The latest half of what was fetched | 51%, 64%; 58%, 45% | 10%, all |
| The mean since a twentieth was done | 39%, 67%; 43%, 54% | 13%, all |
| **The same, expecting the end to be 15% faster than the start** | **30%, 85%; 33%, 55%** | **7%, all** |

We chose the 15% by looking at these runs and six shorter ones, so the last row is a little optimistic. In a later run
with 250 million accounts the worst errors were 9% and 21%, and on one core the worst was 24%. So the target, an error
under a fifth at all times, is met only where the pace is even.
