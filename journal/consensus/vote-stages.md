# Every vote says where its time went

- **Decision.** From its first sight until the vote, a proposal is in exactly one *stage* at a time, such as waiting for
  pieces or hashing. The vote's event carries the time of each stage. They add up to the whole delay, so the longest one
  names the cause.
- **Main figure.** In its first run on separate machines, this showed that the slowest votes were waiting for [the
  kernel to map memory](../joining/fresh-memory.md). We had not suspected that.
- **Status.** Current.

Code: `crates/node/src/stages.rs` and `crates/lab/src/judge/votes.rs`. [The
runbook](../../docs/runbook.md#why-a-vote-was-late) lists the stages.

## The problem

Among 300 validators, a few full nodes voted after 1.0 to 1.2 s in every run, where the deadline is 1 s, and nobody knew
why. The only timings were debug lines in three crates. They were on each machine's own disk, and turned off in most
runs.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is timed | What the vote is waiting for | How long each piece of work takes. Signatures and the sync run beside the execution, so those times overlap and do not say which one made the vote late |
| How | Whoever begins a stage says so, to one stopwatch for the round | Returning times up the calls. An execution is shared between a vote, a child block and the final chain, and an abstention returns nothing. With a stopwatch, an abstention's last stage is the one that never ended |
| Where the lab gets it | From the stream of events, which it records anyway | From `/v1/overview`, which keeps 120 votes and would have to be polled; or from logs, which an attached run does not have |

The price of the first choice is that work which runs in parallel with another stage shows no time until it is the
longer of the two. Signatures take 60 ms of CPU a block at 15,000 transfers a second, and show as 0 ms. They do lengthen
the gathering of the proof and the hashing, with which they share the cores.

A node cannot know when the proposal was first seen elsewhere. The lab can, and reports the time from then until the
node's own first sight as the stage `announcement`.

## What it showed

Sixteen validators on separate machines of 4 cores, 1.5 billion computed accounts and 15,000 transfers a second, behind
a backlog (`cbc83d3`). These are the full validators' 1,037 votes, in ms.

| | Pieces | Parent | Reads | Hints | Gathering | Hashing | Signatures | Disk | Signing |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Median | 32 | 0 | 0 | 0 | 52 | 68 | 0 | 0 | 3 |
| p99 | 254 | 10 | 201 | 137 | 362 | 419 | 2 | 0 | 14 |

We had two suspects for the late votes among 300 validators. One was the consensus engine creating an epoch's files in
the task that stores blocks, which would show as `parent` or `disk`. The other was a low-priority thread holding the
mempool's lock, which would show as `announcement` or `parent`. On 60 one-core machines, the p99 of `parent` was 8 ms
and that of `disk` 1 ms, in 3,540 votes. Every late vote there was for the same block, which was three times the usual
size.

Both suspects were real but small, and both are gone. A vote no longer asks that task for a parent that is in memory,
and no thread that works for votes takes that lock.
