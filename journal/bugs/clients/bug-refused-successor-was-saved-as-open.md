# A payment that had been refused was paid by the key's next command

**A successor was saved as open although it was never allowed to be sent.** A command now saves as open only what it was allowed to send.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** Two machines paid one invoice with `--nonce 0`, so that only one could. The loser failed as it should. Its key's next payment, to somebody else, first paid the invoice again. The tester saw the same after a `cancel` that failed for lack of funds.

**The cause.** The library signs a successor in order to look for it in the blocks, before anybody has decided to send it. It saved the run afterwards whatever had happened. The next command sees an open payment through, and knows nothing of the flag or of the cancel.

**The fix.** The library remembers which rows the newest wave of successors has replaced, and puts them back unless that wave was admitted or is wholly settled. The same holds for rows that were signed for a new chain.
Putting back only the unsettled rows would be wrong (*reasoned*): the next try would sign two waves at once, and [pass a cancel](bug-copy-paid-a-cancelled-payroll.md). The cost is that the next try reads that wave's blocks again.

**The test** is `a_successor_that_was_refused_or_signed_for_a_failed_cancel_is_not_sent_by_the_next_command`, which fails on `d595354a`.
