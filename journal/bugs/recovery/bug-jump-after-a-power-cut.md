# A power cut and a few damaged cells lost the state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

After a power cut, a complete validator no longer takes the archive's last root as its head unless f + 1 others are
complete there. Before, one damaged cell on each disk made all of them jump to a root that nobody held. Such a jump can
now [be undone](bug-jump-could-not-be-undone.md) as well.

## How it showed

The audit cut the power of four complete validators, and flipped 16 different bytes in the state of each. The archives
had every block, and the disks together had every cell. In 3 runs of 3, all four stayed at 0% and refused 99.9% of
queries, while the chain went on with empty blocks.

## The cause

A crash leaves the state a few blocks behind the archive. So that it could vote at once, a start took the last of those
blocks as its head, and executed them while the store opened. If one met a damaged cell, the rest became a jump, and
nobody was asked. A validator with a single hole did not ask before any other jump either.

## The fix

A start skips ahead only if the census agrees within 750 ms. Otherwise the blocks are replayed like any gap, and peers
supply the damaged cells. A validator that holds 99% asks the others before it jumps, and one that holds less jumps only
to a root that a peer serves. After a rewind a start never skips ahead.

## What it costs

Up to 750 ms at a start after a crash, and a round trip before an incomplete validator's jump. If the census is slower
than that and peers have pruned, the validator is off duty until its store has opened.

## The test

`power-cut-and-rot`. Its slow syncs make sure that the cut takes the state of the last blocks. Whether those blocks meet a damaged cell on every
node is chance, and the planted bug `start-skips-without-asking` once survived it. `a_validator_that_hears_of_no_complete_peer_does_not_skip_ahead` catches that bug in every run.
