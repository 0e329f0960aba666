# An incomplete node could not free its full disk

**`history_blocks` freed nothing on such a node, so it exited at each start.** It now does if f + 2 other validators say that they hold the whole state.

**How it showed.** A review of the journal held [that choice](bug-full-disk-kept-old-blocks.md#that-start-could-delete-what-another-node-needed) against P35.

**Cause.** The last copy of a key that it lacks may be of any age, and the start asked nobody.

**Fix.** The start waits up to 15 s for those claims. With them it keeps only what its own pieces need. It goes by their word, since they keep the blocks for their own pieces.

**Cost.** Without such peers, a start on a full disk takes 15 s longer and still deletes nothing, as P14 demands.

**What stays.** A running node keeps all blocks while it is incomplete, and goes on writing new ones [while its fill waits for room](../recovery/bug-fill-asked-for-more-than-its-room.md).
So a disk that is too small still runs full, and only the next start frees it. Not writing would mean not voting.

**Test.** `a_node_that_lacks_a_key_frees_its_full_disk_if_enough_validators_are_complete`.
