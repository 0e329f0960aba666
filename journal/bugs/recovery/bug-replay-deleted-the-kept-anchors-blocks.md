# A replay deleted the blocks that the kept anchor needed

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**How it showed.** Four validators with `history_blocks = 5` went back to height 1008, replayed up to 1032 and undid the
rewind. They had deleted the blocks up to 1024 by then, so they could never go back again. No loss of accounts was shown.

**Who found it.** A tester of the state, who attacked [the undoing of rewinds](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind).

**The cause.** The archive kept the blocks that the store in use needed. It knew nothing of the anchor in `rewound-HEIGHT`,
which comes back when the rewind is undone.

**The fix.** A node deletes no blocks until neither a power cut nor a rewind can take it below the height that it gave up.

**The cost.** With `history_blocks`, the blocks since the anchor stay on the disk until the replay is over.

**The test** is `a_replay_keeps_the_blocks_that_the_kept_anchor_needs`, and the planted bug is
`replay-deletes-the-kept-anchors-blocks`.
