# One validator's disk vouched for another's votes

**Nothing in `data/` said whose votes it had, so a retired validator's home passed for a good disk of any key.** The data now names its key, and counts as lost under another.

**How it showed.** An independent tester (a model) moved three validators of four to new machines and keys, and later put those keys on the old machines, which had been cut off. They made another block at a final height.

**Cause.** A disk with the mark of any round was taken to hold all votes of the key in `node.key`.

**Fix.** Each start names the key in an empty file beside the blocks, and in one beside the votes. If it finds another name, it first marks the data as [restored](../../consensus/restored-data.md).
It also moves the log of votes into a folder: with another key of the same set, the engine panicked on replaying them, before this fix too.

**Cost.** After a rotation of its key, a validator counts as having lost its disk until it votes, since no node can tell that a key is unused. So keys must be rotated one at a time.
Data of an earlier release names no key, and [was believed at its first start](bug-earlier-home-took-any-key.md).

**Test.** `a_disk_vouches_for_no_votes_of_another_key` fails without the fix.
