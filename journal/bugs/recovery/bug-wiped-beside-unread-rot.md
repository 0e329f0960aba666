# The only sound state was safe to wipe beside unread rot

**Three validators with the same 8 KB rotten said `complete`, so the fourth was wiped and accounts were lost.** A copy now counts for a wipe only once it has been read back.

**How it showed.** A review of the documents listed it, and an independent tester (a model) showed it with 900,000 accounts (K3).

**Cause.** `complete` speaks only of damage that a read has met, and the scrub takes up to 12 hours.

**Fix.** While `kestrel wait` runs, the node asks its peers to read their sealed state and their archive from the device. Only a reading that began after the wait did counts.
Any fixed age would let through rot that is younger. The cost is one reading of each validator's disk for each wipe, as background work.
`/health/ready` does not wait for readings, since every join would then start hundreds.

**Test.** `the_only_sound_state_is_wiped_only_after_the_others_have_found_and_mended_their_rot`. On the earlier build the wiped node stays at 99%.
