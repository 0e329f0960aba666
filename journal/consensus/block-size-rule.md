# One rule for a block's size

> **Replaced.** See [block-limit](block-limit.md).

- **Decision.** Each of the last four proposals suggests a size: its own size, scaled by how soon it arrived, was
  executed and was notarized. The next block may hold the largest of those suggestions, up to 40,000 transfers. A leader
  that stalls on purpose therefore cannot shrink the others' blocks.
- **Main figure.** On 16 machines at 15,000 transfers a second, a new chain carries its whole load from the first block,
  at 1.00 blocks a second. Before, it carried 9,560 transfers a second.
- **Status.** Current. It replaced [the earlier rules](block-size.md). A new or halted chain started at the full size
  until [a limit on growth](slow-start.md) was added, which is now [flow control](flow-control.md).

Code: `crates/consensus/src/pacing/block_size.rs`.

## The problem

Four mechanisms in two crates set the size. One limit halved whenever the chain stalled. Another was the size that a
quorum had voted on in half a second. The leader had two budgets for its own work. And an allowance over the recent mean
shrank with the cube of the blocks' lateness. Each had fixed one failure, and together they caused three:

- **The chain made 0.90 to 0.93 blocks a second** at 1.5 billion accounts and 15,000 transfers a second, on mostly idle
  cores. The last mechanism settles at 0.916, where 1.3 / (1 + overrun)³ = 1.
- **A new chain was slow to start.** Its empty first block set the mean to zero, and the mean then grew by under 4% a
  block. On 16 machines of 4 cores it carried 9,560 of 15,000 transfers a second, and the time from sending to final
  grew to 60 s.
- **Leaders that stalled shrank every block.** Each stall cost 3 s and halved the limit. In a simulation of that code,
  99 stalling leaders of 300 left 0.46 blocks and 4,700 transfers a second. The test for this case had let the stalling
  leaders produce blocks.

## What a rule must do

It must shrink blocks when the *validators* are too slow, or a backlog [halts the chain for ever](pacing.md#overload).
It must not shrink them when a *leader* is slow on purpose. One late block looks the same in both cases. The difference
is that a faulty leader can spoil only its own turn, while slow validators spoil every turn. Below, a *sample* is the
size that one proposal suggests.

| Option | Why not |
|---|---|
| The leader's own cost a transfer, halved on a stall | It sufficed in a scale model of seven equal nodes. But the halving is the defect above, and a fast leader knows nothing of a slow quorum |
| The same, halved only for a leader whose own block stalled | Reasoned. Among 300, each leader has to fail for itself, once in five minutes |
| The median of recent samples | Reasoned. A third of the leaders hold the median of five for one block in five |
| The times of votes beyond the quorum | Reasoned. It would protect joiners best, but in a large set only three collectors see those votes, and f validators could be slow on purpose |
| **The best of the last four samples** | Chosen. Faulty leaders make all four only for one block in 81. The congestion controller BBR estimates a link's rate in the same way |

## Four versions

All were run on 16 machines of 4 cores, 50 to 150 ms apart, with 1.5 billion computed accounts and 15,000 transfers a
second offered from the first block. Four of the machines were twice as fast as the rest. Each row is one run, and
reading ahead and hints arrived over the same commits, so the rows do not measure the rule alone.

| Commit | The rule | What happened |
|---|---|---|
| `394574b` | The best rate of four, times 0.9 s. Full blocks until there are four samples. Halve after 12 failed views | **Collapse: 0.18 to 0.45 blocks a second.** Leaders took over 1.2 s to build 40,000 transfers and lost their turns, so there were no samples, and nothing shrank for 18 s at a time |
| `399223a` | The first sample counts. Halve from the fourth timeout in a row | With hints, 1.05 blocks a second and all of the load. In two more runs, behind a backlog, 0.63 to 0.83: blocks swung between 8,000 and 40,000, and 15 to 20% of the joiners' votes were late |
| `24cea0c` | A sample suggests at most 1.5 times its size, and 1.1 times while any was late. The quorum has 0.75 s | **1.00 blocks a second and all of the load**, with every vote of four joiners on time. But with 250 million real accounts on disk and four filling joiners, 0.73 a second, in blocks of up to 40,000 |
| `b91b59c` | A block is also late if it follows its parent by over 1.2 s | With those real accounts, 0.999 blocks a second and all of the load. [A slow start](slow-start.md) was added later |

## Wrong guesses

- **That a leader always finishes a block.** We thought it unlikely that a leader would be too slow to build its block.
  We gave that case a slow remedy, so that leaders who stall on purpose could not exploit it. But it was the first thing
  that happened. [pacing.md](pacing.md#overload) had recorded the same failure after a power cut.
- **That time is proportional to size.** With hints, the reading is done before the proposal. A block of 7,254 transfers
  was executed in 28 ms and so suggested over 40,000, on machines that could not read 28,000 a second. The rule then
  preferred that extrapolation to the direct evidence of a block of 37,442 that took 1.3 s. So a sample is now scaled up
  only a little, and a late block limits the others' scale.
- **That executing and notarizing are all of a block's time.** No sample included the leader's own building. On real
  disks, the time between blocks was 0.74 s plus 27 µs for each transfer (a fit to 79 blocks), and blocks near 40,000
  made votes late and views fail. The rule allows 1.2 s between blocks, and not 1 s. On those machines only about 10,000
  transfers fit in a second. Aiming for that would keep the pace but fall behind the load for ever, as the old rules
  did.
- **That timeouts can be estimated** from the number of failed views and the time without a block. After a halt both are
  large, because restarted validators skip some views. The test of a halt failed for that reason, and timeouts are now
  counted one by one.
- **That a block need only be notarized within its second.** The next leader has yet to build, and everyone has the next
  block to read. With 0.9 s allowed for notarizing, blocks met that limit but came 1.2 to 1.5 s apart.

## The costs

- A burst is spread over several blocks. After a load of 3,000 a second, the next blocks hold at most 7,500, 14,250,
  24,375 and 39,562 transfers. An idle chain takes a full block at once.
- A faulty leader that sends late blocks holds growth to a tenth for each block. Four such leaders in a row make the
  next blocks small, and it takes up to ten blocks to get back to 40,000.
- A faulty leader could make the next block late as well as its own, until [a child was no longer charged for
  that](../joining/attacking-the-pipeline.md#a-late-block-made-its-child-late).
- A faulty leader can also send blocks that are unusually cheap, and so keep the limit too high for slow validators.
  Four timeouts in a row then halve it. This was only reasoned.
- If an empty block takes 1.1 s to notarize, blocks settle near 4,300 transfers, though larger ones would carry more.
- The rule protects the quorum, and not a joiner that the quorum does not need.
