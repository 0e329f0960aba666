# A slow peer held the undoing of a rewind

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**How it showed.** Four validators had gone back in vain to anchors that lacked 0.83%, with a patience of 5 s. Beside a blank
follower that took 0.8 s for each reply, the chain stood still for 195 s, and without it for 12 to 16 s. Nothing was lost.

**Who found it.** A tester of the state, who attacked [the undoing of rewinds](bug-rewind-to-a-rotten-anchor.md#undoing-a-rewind).

**The cause.** The last attempt to pool had no limit of time, and it waits for every peer at every hole.

**The fix.** The attempt ends once it has gained less than 5% of what is missing in 6 times `repair_patience_s`. That time
doubles with every second undoing, so no hole is too large in the end. The wait before a jump [has its own
limit](bug-pooling-report-held-the-chain.md).

**The cost.** Pooling that needs over half an hour for its next 5% succeeds only after a later rewind. A slow peer can still
add that half hour to the halt, and more at later rewinds.

**The test.** CI has none, since the slow peer needs the adversary's build and minutes of waiting. In a rerun of the first case
the rewind was undone after 36 s. The limit of the jump did that, since the follower served the top of the tip, so the
limit of the pooling has not been seen to act.
