# Hints from two blocks ahead

> **Replaced.** See [streaming](../consensus/streaming.md).

- **Decision.** The leader after next also sends [hints](hints.md), which list the keys that its own block and the one
  before will touch. A leader fills its block with whichever transfers have had their accounts read.
- **Main figure.** Behind a backlog, validators of 4 cores carried 20,700 transfers a second, up from between 15,000 and
  18,000. With 5 of 16 leaders sending no hints or false ones, 99% of the joiners' votes were on time, up from 94 to
  98%.
- **Status.** Current. Leaders that also waste their turns [can still keep joiners off duty](#faulty-leaders).

Code: `crates/node/src/read_ahead.rs` and `crates/consensus/src/hints/`. This extends [hints](hints.md) and [reading
ahead](../consensus/reading-ahead.md).

## The problem

All runs are on 16 machines of 4 cores, 50 to 150 ms apart, at 15,000 transfers a second. Four validators are joiners.
The full nodes compute their 1.5 billion accounts on demand. A leader *looks* into its mempool several times in a turn,
and reads the accounts of the transfers that it finds. The *cut* is the moment when it chooses its block's transfers.

With no backlog, the chain nearly met its targets. But every start made a backlog, and the chain then carried only
15,000 to 18,000 transfers a second, on cores that were half idle. In one run, transfers waited 12 s for 90 blocks in a
row. Blocks of 500 transfers alternated with blocks of 39,000, and the large ones had the late votes. The leaders' logs
showed four causes.

1. **A leader had to read two blocks in the time of one.** It must read its parent's keys in order to execute the
   parent, and then its own. Every other validator reads each block once. Those had nothing to read for half of each
   second, since hints were read only from the start of their view.
2. **A leader read transfers that it then did not propose.** Behind a backlog, the mempool's fair order changes as more
   transfers arrive. One leader read or queued 78,057 keys and proposed only 17,041 transfers, because the rest of those
   in its last look had not been read.
3. **Looking took longer than reading.** A look at 80,000 candidates took 100 to 200 ms of a turn of 300 ms. Keys that
   were already in memory then waited in the same queue of batches as the new ones.
4. **On one core, a batch of 8,192 keys was often unfinished at the cut.** A batch is read in the order of its keys, so
   half of a batch has both accounts of almost no transfer. Leaders proposed 1, 2 or 53 transfers while thousands
   waited.

## The design

- The leader after next already read ahead. Now it sends those keys as *early hints*, from the moment when its block's
  grandparent arrives. So all validators read a block ahead, and a leader has no more to read than they do.
- A turn's hints are read from the start of the turn before, and each of the two turns has three reading threads of its
  own. False hints can then take at most half of the time.
- Every transfer is now hinted by two leaders. A block lacks hints only if its leader and the next are both faulty.
- A leader looks at twice as many candidates as it reads. At the cut it takes the first ones whose accounts are in
  memory, and all of those have been hinted by some leader.
- It does not look again while more than a batch of keys is waiting. Keys that are already in memory are hinted at once,
  and skip the queue.
- A batch has 2,048 keys for each core. Batches are read one after another, since three that ran in parallel were all
  unfinished at the cut.
- A joiner asks its peers for the paths that it lacks before it reads those that it holds. It asks even while it is
  hashing the parent, and the replies wait for that to end.
- A read that has begun is finished, even if its turn is over. It leaves out the keys that another read is already
  bringing.

| Not chosen | Why (reasoned) |
|---|---|
| Keeping to the transfers of the first look | Whoever reaches the leader first would own its block, and a relayed later nonce would hide an earlier one |
| Shunning the hints of a leader whose last ones were false | An honest leader's hints are also often not in its own block. And among 300, each faulty leader would still have its first turn |
| Hints that hold whole transfers, so that signatures are checked ahead | The [stages](../consensus/vote-stages.md) showed that no vote waits for signatures |

## The cut

A leader used to make its cut as long before its block was due as its own last blocks had taken to build. Among 16
validators those measurements are 16 s old, and among 300 they are five minutes old. Blocks were ready about 150 ms too
early, and every payer waited for that. Building a block is mostly executing it. So a leader now goes by the median of
the last three blocks that it executed, plus its own time to encode and sync one.

A leader also began 200 ms earlier while the chain was behind its schedule. One failed start put a run 8 s behind.
Joiners keep a schedule of their own and make up no time, so the chain stayed behind for 130 s. For all that time,
leaders had only 0.3 s to read. Some blocks were ready 250 ms early, and others held only 4,000 transfers. We removed
that margin.

## The runs

Each row is one run with four joiners, under the conditions above, and each commit has other changes too. The machines
differ by a factor of three in speed, and were not the same in all runs. The figures are of 115 to 220 s with the
joiners, but those of the two runs with a halt are of about 30 s before it.

| Commit | What it has | Sending to final, p50; p99 | Vote p99: full nodes; joiners | Behind a backlog |
|---|---|---|---|---|
| `b68a02a` | Before | 1.60; 4.7 s | 651; 726 to 934 ms | The start's backlog lasted 50 s |
| `cbc83d3` | Before, after a bad start | about 12; 18 s | 1,291; 1,262 ms | 15,000 a second, so it never ended |
| `c076f30` | Early hints | 1.55; 2.69 s | 528; 695 ms | The start's lasted 25 s. After a halt of 15 s it carried 18,500 a second, and took 66 s |
| `42e196f` | And no break in reading, and the new cut | 1.65; 2.97 s | 767; 453 to 874 ms | 20,700 a second before the joiners came. It was behind its schedule for most of the run |
| `fed2ea3`, with 250 million real accounts | Early hints, and [mapped memory](fresh-memory.md) | 1.40; 2.51 s | 526; 705 ms | |
| `0abb99d` | All of this entry | 1.53; 2.47 s | 727; 749 ms | After a halt of 15 s it carried about 21,000 a second, and p99 was under 3 s again after 41 s. Two returning nodes had late votes for its blocks, and took 19 and 22 s to duty |
| `0abb99d`, with 250 million real accounts and two joiners | All of this entry | **1.20; 1.88 s** | 442; 353 to 477 ms | |

The targets are 1.6 s at p50 and 2.5 s at p99 from sending to final, 700 ms at p99 for a vote, and recovery within 45 s
after a halt. The remaining p99 comes from the turns of slow leaders, above all joiners that are still downloading the
state. Their blocks leave out the last second's transfers, and so the next block is large.

## Faulty leaders

On the separate machines, 5 of 16 leaders sent no hints or false ones (`8fd42d3`). Three of the four joiners' 550 or so
votes were late. One was a joiner's first vote, and two were for a faulty leader's block that directly followed
another's. A payment was final after 1.59 s at the median and 3.0 s at p99.

**We have no defence against leaders that also waste their turns.** With 5 of 16 flooding hints and proposing forged
transfers (`0abb99d`), the chain made 0.59 blocks a second. The honest leaders had to carry the load in the turns that
were left, so their blocks held 25,000 to 40,000 transfers. These machines cannot vote on such blocks within a second.
About one vote in ten was late, and the joiners took 48 s or more to reach duty.

We ran `scenarios/attacks/bad-hints.toml` on one busy machine for 75 blocks, with 3 million accounts and 6,000 transfers
a second (`2fb6979`). When a faulty leader's block came, the joiner still had to fetch 230 to 1,030 of its 12,000 keys.
Those belonged to transfers that arrived after the next leader's last early look, and they still cost a round trip. In
the second epoch the two faulty leaders led one after the other, and the joiner lacked about 9,000 keys of each block of
the first. All votes were on time, with a p99 of 347 ms.
