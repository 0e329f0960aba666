# A first backup succeeded although the node had lost all its blocks

**With `data/chain` empty, as when its disk is not mounted, `db backup` to a new folder took the state of genesis, and exited with 0.** It now fails.

**How it showed.** An independent tester (a model) emptied that folder on a young chain, in 2 runs of 2.

**Cause.** Only a folder that had blocks knew that the node should have some.

**Fix.** The backup also goes by the note that a node leaves in `trust/` once it has a block. The tester proposed the height of the state, which would also show the loss of only the newest files. [That came later](bug-backup-ended-below-the-state.md).

**Cost.** A node that was wiped cannot be backed up until it has a block. A home that is read-only has no note.

**Test.** `a_first_backup_fails_if_the_node_has_lost_all_its_blocks` fails without the fix. At first it failed with the fix too: its control backed up a follower that had no state. That is now a validator of a chain that has not begun.
