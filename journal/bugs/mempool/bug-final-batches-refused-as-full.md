# Idle nodes called their mempools full, to a client that sent final transfers again

**A batch that is mostly final counts as junk, and beyond 1,024 such transfers a block its address gets `mempool_full`.** That stays open (KI111). The lab no longer sends such batches.

**How it showed.** In [an overload among 22 machines](../../runs/shared-reads-on-22-machines.md#the-lab-was-in-the-way-twice), the chain made 22 empty blocks in a row while 960,000 transfers waited in the lab.
Its clients had queued copies, which then became final before they were sent. Idle nodes refused 65,000 of those a second, and answered about one batch in seven with `stale_nonce`. The clients send oldest first, so nothing new left.

**Cause.** A used nonce fails the sample as junk does. [A batch that the sample's senders settle](bug-junk-used-everyones-allowance.md) is answered all the same, but one of thousands of senders is not. Nor is one with a single new transfer.

**What stays open.** To tell such a client the truth, a node must read each sender's account, and anyone can copy final transfers from blocks. So a larger allowance gives a stranger the disk.
A refusal of its own would at least tell the client to look at its nonces. Test: `a_batch_that_is_mostly_final_is_answered_also_when_its_address_has_wasted_its_share`.
