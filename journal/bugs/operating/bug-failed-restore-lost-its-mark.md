# A failed restore left its blocks, and removed its mark

**If the disk of `data/chain` was away when a restore cleaned up, a validator later started on its blocks as if it had lost nothing.**
The mark `restoring` now stays in any doubt.

**How it showed.** An independent tester (a model) moved a mount away for a moment, to which `data/chain` was a link (B16).

**Cause.** `Path::exists` is false for a link that leads nowhere, and for any error. So the folder counted as cleared.

**Fix.** Only a name that is known to be absent is skipped. That is not enough for a mount point, which looks like an empty folder. So a restore [marks each folder](bug-half-restore-deleted-another-disk.md),
and neither ends nor cleans up if one of those marks has gone. It also keeps a mark that it found, since it cannot know where the earlier restore wrote.

**Cost.** After such a failure the node starts only once a restore has succeeded, or the data is set aside.

**Test.** `a_restore_during_which_a_disk_goes_away_keeps_the_node_from_starting`.
