# Full archives gave peers no old block

**While its archives refused writes, a node offered its peers none of their blocks, and a follower advised declaring them lost.** Reading and writing now fail apart.

**How it showed.** An independent tester (a model) filled the disks of both archives. Validators served block 20 to clients, and a follower got nothing in 30 s, in 2 runs of 2.

**Cause.** One loop looked, listed and wrote, and had one note of failure.

**Fix.** One task watches an archive, and another writes to it. Each kind of trouble has its own note, and only one that does not answer stops being offered. An archive that takes no mark is listed again like any other, and anew once it takes one.

**Tests.** `peers_get_old_blocks_from_archives_that_are_full`, also for a node that starts while they are full.

**A mistake on the way.** With two tasks, a folder that went away in the middle of a round showed as down, yet counted as listed until the next round, 2 s later.
`a_place_that_has_gone_is_no_copy_of_deleted_blocks` failed on that once, in CI; which call met the loss is *reasoned*. An archive now stops counting as soon as it shows as not answering, and a failed write or read of a part is blamed only on one that answers.
