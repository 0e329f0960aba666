# Idle nodes called their mempools full, to a client that sent final transfers again

**A batch that is mostly final counts as junk, and beyond 1,024 such transfers a block its address gets `mempool_full`.** The refusal now says why, and a batch of a few senders is answered. One of many is still refused (KI111). The lab no longer sends such batches.

**How it showed.** In [an overload among 22 machines](../../runs/shared-reads-on-22-machines.md#the-lab-was-in-the-way-twice), the chain made 22 empty blocks in a row while 960,000 transfers waited in the lab.
Its clients had queued copies, which then became final before they were sent. Idle nodes refused 65,000 of those a second, and answered about one batch in seven with `stale_nonce`. The clients send oldest first, so nothing new left.

**Cause.** A used nonce fails the sample as junk does. [A batch that the sample's senders settle](bug-junk-used-everyones-allowance.md) is answered all the same, but one of thousands of senders is not. Nor is one with a single new transfer.

**Why.** To tell such a client the truth, a node must read each sender's account, and anyone can copy final transfers from blocks. So a larger allowance gives a stranger the disk.

**What was mended.** What a failed sample shows to be used is now set apart, and the rest is sampled again, four times at most. So up to 16 senders' final transfers no longer take new ones down with them.
Any other such batch is told that much of it cannot apply, and to read its senders' accounts. The code stays `mempool_full`, since programs for `728ee5cb` try again on that one.

| Not built | Why |
|---|---|
| A second allowance, only for reading the senders of used nonces | It moves the threshold. The lab sent 65,000 a second, more than the chain itself reads |
| Take the batch unread | Copies of final transfers would then fill the mempool, and the links to the leaders |
| Look the ids up in the index | That is a read for each too, and a node indexes only its newest blocks |

Tests: `a_batch_that_is_mostly_final_is_answered_also_when_its_address_has_wasted_its_share` was the expected failure, and `so_is_one_of_many_senders` now is.
