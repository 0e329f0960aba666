# A leap outlives its epoch's keys

- **Decision.** The store of recent blocks is given one [leap](bug-leap-to-a-tip-in-memory.md) at a time, and the
  validators' keys for that leap are kept until the store has checked it.
- **Main figure.** With syncs of 500 ms and epochs of 10 blocks, a validator ended with a panic after 110 s.
- **Status.** Fixed. Nothing was lost, and no answer was wrong.

**How it showed.** A tester slowed every sync of one validator, on `d659a5b`. It ended with "floor finalization epoch
unavailable", and came back after a restart.

**Cause.** The store is the consensus library's `marshal`, one task with a queue. While it was behind, every new tip put
another leap in that queue, with its block. Each takes several syncs, so the queue only grew. Marshal checks a leap's
certificate when it gets to it, with that epoch's *scheme*, which holds the validators' keys. The node kept the schemes of
four epochs, and marshal panics if it finds none.

**Fix.** Each leap brings its scheme, which is kept until the next leap begins. That is only once marshal has answered a question
that was queued behind the first. Of the tips that come meanwhile, the newest waits and the others are dropped. A
leap still follows the sync of its tip and of the skipped blocks. The loop that starts each epoch's engine
[has no new wait](bug-old-block-holds-back-the-next-epoch.md).

**The same mistake elsewhere.** We read each place where marshal asks for a scheme, and found no other that panics. Without a
scheme it ignores a peer's reply and blames nobody. It does not check the certificates that the engine reports. Each engine owns its
scheme, and a late vote for an epoch whose scheme has gone is left out.

**Cost.** One more scheme in memory. A leap that had to wait joins the end of marshal's queue later than it would have. No format or message changes.
Such a validator is [still off duty](bug-slow-syncs-keep-off-duty.md) while its disk is slow.

**Test.** `leaps_that_marshal_gets_to_many_epochs_later_end_at_the_newest_tip`, in
`crates/consensus/src/blocks/leaps/tests.rs`. It stops a real marshal while epochs pass. Without the fix it ends with the same panic.
In the tester's case the old build ended after 91 s. A debug build with the fix ran for the whole four minutes, and voted again
within 5 s of the end of the fault.

## What remains

Marshal takes some fifty syncs to make each epoch's files, so its queue still grows while an epoch is shorter than that. We did not try a fix.
It would not be enough to drop the node's own requests to make those files early, since the engine's blocks and certificates of
that epoch need the same files (*reasoned*). A limit would have to drop those too, or hold the engine up. The test is
`the_queue_of_a_marshal_that_is_slower_than_the_epochs_has_a_limit`, which is expected to fail. It counts only the node's own requests.
