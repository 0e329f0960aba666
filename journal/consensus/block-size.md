# How large a block to propose

> **Replaced.** The design that this entry describes is gone, or most of it. See [One rule for a block's size](block-size-rule.md).

- **Decision.** A leader limits its block to what it can execute in good time, leaves out the parent block's transfers,
  and halves the limit whenever the chain stalls.
- **Main figure.** Taking every waiting transfer had left chains at 0.11 and 0.07 blocks a second. With these rules,
  five of five runs made 0.985 to 1.04.
- **Status.** Replaced by [one rule for a block's size](block-size-rule.md).

## The problem

A block could hold 20,000 transfers and the load was 3,000 a second, so we had not planned for the size of blocks. Then
three chains on separate one-core machines stalled, one of them permanently. We made four fixes, and two of them made
things worse. All figures are single runs of 16 validators with 20 million accounts. [The earlier
benchmarks](../runs/benchmarks-earlier.md) describe the machines, whose speed varied by a factor of two between runs.

| Design | What happened |
|---|---|
| Take all that waits (`8205e2a`) | One slow block, as from a cold disk, leaves a backlog. Every leader then tries a full block and misses its view, and the backlog grows: 0.11 and 0.07 blocks a second over six minutes, and in the third a gap of 39 s |
| Halve the size for each stall of the chain (`290019f`, [pacing.md](pacing.md)) | Recovers, in a sawtooth of failed views. After a power cut of everyone it made no block for 70 s, since a stall was counted from the last proposal seen, and there had been none |
| That, and no more than the proposer executes in 500 ms (`88b0cb5`) | No stall, but blocks alternated between 7,000 and under 500. A joiner missed the large ones: duty after 27 and 50 s |
| That, with bursts held to 250 ms or 1.3 times the recent mean (`8ac533a`) | Worse. The chain fell behind its load, down to 0.37 blocks a second, with finality over a minute |
| **That, without offering the parent's transfers again** (`f6b63a5`) | Five of five joins on duty within 3.3 s, at 0.985 to 1.04 blocks a second, on the same slow machines |

## The wrong guess

We took the alternating sizes for noise in the moment when leaders picked their transfers, and smoothed it. The trace
had the real answer: blocks held 22, 36 and 239 transfers *while tens of thousands waited*.

A leader that is late builds while its parent is notarized but not yet final. The parent's transfers are then still in
its mempool, and they are the oldest there. The first design asked the mempool for two blocks' worth of candidates, and
so never noticed. With a limit on the candidates, the leader was offered the parent's transfers again and nothing else.
Tightening the limit thus halved the chain's capacity. The mempool's own comment on `candidates` warned of this.

## What is kept

We kept two mechanisms, because they solve different problems. Limiting by the leader's own speed keeps a healthy chain
from stalling. It also keeps blocks small enough for a joiner, which takes about twice as long to execute them. Halving
covers what a leader cannot measure, which is voters that are slower than itself. We did not run the last row without
the 250 ms rule, so we do not know that rule's share of the gain. Nor do we know the share of another change that came
with it, a longer pause in a joiner's download after a slow vote.

Delaying the allocator's return of memory to the kernel looked like a free gain, since zeroing pages took 7% of a
profile. We changed half of one network's nodes. Never returning memory saved 10% (326 against 360 ms a block), and a
delay of 15 s saved nothing (379 against 365 ms). That is within the spread between machines, so we left it alone.

## What came after

Behind a backlog, these chains still made only 0.65 blocks a second. We blamed the order of building and voting, and
[were wrong again](../mempool/backlog.md).
