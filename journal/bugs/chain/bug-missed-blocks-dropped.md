# A complete validator waited for blocks that had been dropped

> **Replaced.** The rules for keeping blocks and for jumping are now those of [One way to recover](../../recovery/one-way-to-recover.md).

A validator whose replay fails now jumps once others are further on, and it fetches the blocks that its state needs
whatever `history_blocks` says. Before, the last complete validator and the joiners could wait for each other for ever.
A node that lags or repairs now keeps more blocks than `history_blocks`.

## How it showed

The audit kept the only complete validator away for longer than `history_blocks`. It stayed at height 14 of 120, and
said `complete`, while the joiners stayed at 27 to 46%. After a first fix, the same happened if only its peers had
dropped the blocks.

## The cause

While at most f others were complete, a complete validator could not jump, and had to replay. Its archive refused to
fetch any block below its own floor, which was counted from the tip and not from the state. And if no peer had the
blocks either, there was no other way on, although the disks together held the whole newest state.

## The fix

Since a jump [can be undone](../recovery/bug-jump-could-not-be-undone.md), it no longer needs complete peers. After 3 s of failures
on a block that is beyond its `history_blocks`, it is enough that f + 1 others are further on and a peer serves the tip.
After a minute, that peer alone is enough, which covers peers that keep fewer blocks than it
does. Besides, the archive keeps and fetches every block above the state's head, or above its anchor. It deletes
nothing at a start until the store has said where those are.

## What it costs

The blocks above the head or the anchor, at 2.2 MB each at the real size. A node that has jumped with its fill off may
keep them until the fill is turned on. A complete validator that cannot fetch a long gap within 5 s may now jump where it
would have replayed, and is incomplete until it has mended.

## The tests

`short-history` and `peers-dropped` show the bug. Their joiners fill while no peer is complete, and by [another
bug](../joining/bug-fill-from-sparse-peers.md) that broke `keeps-state` in one run, with 21.6 MB against 21.0. They are unchanged,
and in every batch of faults. There are also `peers-dropped-unfilled`, whose joiners wait, and
`blocks_that_the_state_may_need_are_fetched_and_kept_however_short_the_history` for the archive.
