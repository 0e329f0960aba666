# A node whose disk hung did not know that it was behind

**It still counted as a copy of the state, so `safe-to-stop` let the last real copy go, and it accepted transfers that it never passed on.** It now goes on verifying headers, and judges its lag by the highest.

**Who found it.** An independent tester (a model), each in 3 runs of 3.

**How it showed.** 47 blocks after its disk had hung, a validator said `complete` and `voting`. The only other one with the state passed the gate, and 15 of 15 queries were then refused. In another run, such nodes answered 202 fifteen times to transfers that were in none of the next 30 blocks.

**Cause.** The lag was that of the state behind the node's own tip. Once eight writes hang, the tip stops too, and the lag stays 0. Transfers go to the leaders of the 32 views after that tip.

**Fix.** Judging by the highest verified header was not enough by itself (*reasoned*): the task that verifies headers is the one that waits for the disk. While it waits, it now asks a peer for the newest header every 2 s.
`lag`, `behind_ms`, `voting` and the claim to hold the state go by that header. A node whose tip is over 16 blocks behind it refuses transfers with 503.

The node gives up that claim only after 30 blocks, and a gate's notice is 10 s. When we began the tester's wait right at the hang, our first fix let it pass. So a gate also leaves out each validator whose newest synced block is over 6 behind.

**What is left.** If only the disk of the state hangs, the node counts as a copy for its first 30 blocks of lag, as any slow node does.

**Tests.** `a_validator_whose_disk_hangs_is_no_copy_of_the_state_and_takes_no_transfers`, and `a_state_on_a_disk_that_has_stopped_taking_blocks_is_stalled`.
