# Pooling failed on holes in which many leaves differ

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node that [pools leaves](bug-ranges-that-no-disk-could-confirm.md) now asks a peer twice for each chunk in which they differ. With one request,
a hole with 100,000 differing leaves failed 19 attempts of 20, and a much larger one could not be pooled at all.

**How it showed.** With [the fix for lost divisions](bug-missed-changes.md#a-lost-division), one of the two stores in
`stores_that_lost_different_hashes_within_one_part_of_the_crown_complete_each_other` stayed at 98.4%. Its peer had left out one of the 3,352
leaves that it lacked in one chunk. The fix had only changed the leaves of that store, and so its digest.

**Who found it.** A developer, who looked into why an earlier fix had been undone.

**The cause.** The asker sends a digest of its own leaves, and the peer sends those that are not in it. One differing leaf in 32,768 seems to be
in it. That costs a repair one chunk. But pooling can check only the whole hole, so one hidden leaf spoils all of it.

**The fix.** A peer that sends any leaf for a chunk is asked again with another salt. A leaf is then hidden about once in a billion times,
unless it is the only one that differs in its chunk.

**The cost.** Such chunks take twice the round trips. They also took twice the bytes, until [a later fix](bug-salvage-fetched-accounts-many-times.md).
The protocol is the same.

**The test** is `stores_that_differ_in_very_many_leaves_of_one_hole_complete_each_other`, which a planted bug fails.
