# A slow return beside a silent validator

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

A validator that lacks a few cells now jumps as soon as f + 1 others are further on, complete or not. With the first fix
for [lost state](bug-jump-after-a-power-cut.md), it took up to 21 s to return where `duty` allows 10. It now votes
after 3.1 s in the same scenario, on a busy machine.

## How it showed

The audit brought back a validator with a few damaged cells after 60 blocks. Of the six others, one was complete and one
was paused. It worked again after 12 and 21 s, against 2.9 s before that fix. The audit's prototype of the anchor took
43 s.

## The cause

The validator could jump only if f + 1 others were complete, so it replayed. Before every six blocks it asked the census
again, and waited 5 s for the paused validator, whose answer could not have changed the result. In the prototype, a
replay that met a hole then waited 30 s before it jumped.

## The fix

With a jump that [can be undone](bug-jump-could-not-be-undone.md), such a validator need not try a replay that its holes
will stop. Besides, the census ends as soon as the remaining answers cannot matter, and after 2 s at the latest. A
replay that works is not interrupted by it for 4 s.

## What it costs

The validator is incomplete until it has mended, which it was before too. A complete validator still replays while at
most f others are complete and it can get the blocks, so its return then takes as long as that replay.

## The test

`a_validator_that_lacks_a_few_cells_does_not_wait_for_others_to_be_complete` tests the rule. `silent-census` shows the
time in its report. The checker holds it to no limit, since it asks no `duty` while a node is paused.
