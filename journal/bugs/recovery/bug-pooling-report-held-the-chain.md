# One report of pooling held the chain

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**How it showed.** Four validators went back to anchors that could not be replayed, and a complete follower returned. One
validator kept reporting that it was incomplete, had no anchor and was still pooling. The other three neither jumped nor
undid their rewinds, and made no block in 200 s with a patience of 5 s. Nothing was lost.

**Who found it.** A tester of the state, who attacked [the undoing of rewinds](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind).
That change, `47276f6`, had brought it in.

**The cause.** A validator refused to jump while all the others said that they had gone back, and refused to undo while any
said that it was pooling. Nothing limited the wait, and reports can be false.

**The fix.** Reports put the jump off only until the replay has stood still for 6 times `repair_patience_s`, which is also
how long they can put off a rewind. One peer that serves the tip is then enough again. The time is that of the replay, so
a liar cannot extend it by revealing cells that the next block does not need, or by drawing out an attempt to pool.

**The cost.** Such a liar still halts the chain for 30 minutes, where it was 10 before `47276f6`. Honest pooling that takes
longer than that is cut off if a peer serves the tip. The anchor is kept, so it is tried again later.

**The test** is `a_validator_that_never_finishes_pooling_does_not_keep_the_others_from_a_complete_follower`, on five real
nodes. In two reruns of the first case, the three validators were back at the tip about 35 s after the rewind.
