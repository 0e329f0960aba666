# A validator's own block confirmed its fast clock

**The mempool now ends a deadline only by its own clock and the newest blocks of two different leaders.** A lapsed bundle is dropped one block later than before.

**How it showed.** An independent tester (a model) set one validator's clock five minutes ahead. It rejected 23% of valid bundles as `past_deadline`, and once dropped one that it had accepted.

**Cause.** The pool took the earlier of the newest block's timestamp and its own clock. After the node's own block, both are one clock. A follower with a fast clock had the same fault after any fast leader.

**Fix.** `pool/time.rs` also keeps the timestamp of the last block by another leader, and takes the earliest of the three. Leaving out the node's own blocks would have mended the validator, and not the follower.

**Cost.** A slow leader holds the pool's time back for two blocks, where it was one. Until a node has seen blocks of two leaders, it accepts a bundle whose second has passed, and drops it then. Heights are not affected, and no leader puts such a bundle in a block.

Test: `no_fast_clock_moves_the_time_ahead_and_a_slow_one_holds_it_for_two_blocks`.
