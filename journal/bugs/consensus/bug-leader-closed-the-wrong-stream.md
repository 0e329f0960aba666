# At an epoch's end, a leader could close the next epoch's stream

**A leader sent its block's header in the wrong turn, so nobody could vote for it.** Each turn now has its own stream of slices.

**Who found it.** A review of the code.

**The cause.** The builder had one place for the outgoing slices. If an epoch's last block came just after its view had timed out, the next leader was building
a rival. If it also led first in the next epoch, it began that turn on the late block, and took the place between the rival's last slice and its header.

**The fix.** The places are kept by round. Two drafts can now run at once, and the later one takes over the mempool, so the rival may have fewer transfers.

**The test** is `a_leader_that_begins_the_next_epoch_during_its_turn_still_ends_that_turn`. It holds the rival back until the late block is there, in every lap of the leaders.
Without the fix no other validator got a rival in 90 s.
