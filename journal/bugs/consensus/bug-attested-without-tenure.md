# A process that never had tenure made others current

Three primaries were each cut off 2 s after a restart, and replaced. When they met again on their state ports, they answered from a height that had been overtaken for 8 s.

**Who found it.** An independent tester (a model), in 3 of 3 runs.

**The cause.** An attestation was provisional once tenure had run out, and a process that never had it was taken for one that cannot be replaced. Two flags decided this, and the other needed only the fence.

**The fix.** There is one value: until when no other process has signed above the tip. Consensus sets it only with tenure and a tip past earlier votes, and without it an attestation is provisional. A node that was a follower at its start no longer skips that.

**The cost.** After most validators have restarted together, queries wait for tenure, which takes 5.25 s. Blocks always did.

**The test** is `validators_that_have_all_restarted_make_nobody_current_before_they_have_tenure`.
