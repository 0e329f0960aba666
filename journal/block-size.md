# How large a block to propose

This entry is about the first rules, which [one rule](block-size-rule.md) has replaced.

**Problem.** A block may hold 20,000 transfers, and the load is 3,000 a second, so nobody planned for the size of
blocks. Then three chains on separate one-core machines stalled, one of them for good. We fixed it four times, and two of
the fixes made it worse. All figures are single runs of 16 validators with 20 million accounts; see
[the earlier benchmarks](../docs/benchmarks-earlier.md) for the machines, whose speed varied by a factor of two between runs.

| Design | What happened |
|---|---|
| Take all that waits (`8205e2a`) | One slow block, as from a cold disk, leaves a backlog. Every leader then tries a full block and misses its view, and the backlog grows: 0.11 and 0.07 blocks a second over six minutes, and in the third a gap of 39 s |
| Halve the size for each stall of the chain (`290019f`, [pacing.md](pacing.md)) | Recovers, in a sawtooth of failed views. After a power cut of everyone it made no block for 70 s, since a stall was counted from the last proposal seen, and there had been none |
| That, and no more than the proposer executes in 500 ms (`88b0cb5`) | No stall, but blocks alternated between 7,000 and under 500. A joiner missed the large ones: duty after 27 and 50 s |
| That, with bursts held to 250 ms or 1.3 times the recent mean (`8ac533a`) | Worse. The chain fell behind its load, down to 0.37 blocks a second, with finality over a minute |
| **That, without offering the parent's transfers again** (`f6b63a5`) | Five of five joins on duty within 3.3 s, at 0.985 to 1.04 blocks a second, on the same slow machines |

## The wrong guess

We read the alternation as noise in when leaders took their snapshot, and smoothed it. The trace had the answer, in
blocks of 22, 36 and 239 transfers *while tens of thousands waited*. A leader that is late builds while its parent is notarized
but not final. The parent's transfers are then still in its pool, and are the oldest. The first design asked for twice
a block and never noticed. A limit on the candidates turned that into "offer the parent's transfers again, and nothing
else". Tightening the limit halved the chain's capacity. The mempool's own comment on `candidates` said so.

## What is kept

Two mechanisms, because they answer to different things. A proposer's own speed keeps a healthy chain from stalling,
and keeps blocks small enough for a joiner, which takes about twice as long. The halving covers what a proposer cannot
measure: voters that are slower than it is. We did not run the last row without the 250 ms rule, so its share of the
gain is not known. The same goes for the fill's longer pause after a slow vote, which came with it.

A longer delay before the allocator gives memory back looked free, since zeroing pages was 7% of a profile. With half of
one network's nodes changed, never giving it back saved 10% (326 against 360 ms a block), and a delay of 15 s saved nothing
(379 against 365). That is within the spread between machines, so it was left alone.

## What came after

Behind a backlog these chains still made only 0.65 blocks a second. We blamed the order of building and judging, and were
wrong again: [backlog.md](backlog.md).
