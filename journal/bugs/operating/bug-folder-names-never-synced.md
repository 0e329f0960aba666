# A follower never synced the name of its data folder

**A node that makes the folder of its state now syncs `data/` and its home.** Before, only a validator did, as it started consensus.

**How it showed.** A tester of the core found on `ae96608` that a follower never syncs its home, which holds the name `data`. A file system may then
lose that folder in a power cut, with all that was synced in it. No such loss was seen.

**The cause.** To sync a file saves neither its name nor those of the folders above it. The code that saves them had been written for votes.

**The fix** is in `Opening::begin`. A state that was there before is covered by [the sync of its whole file system](../recovery/bug-copy-never-synced.md). As there,
a sync that fails is only a warning.

**The cost** is two syncs of a folder at a start with no state.

**The test** is `a_blank_follower_syncs_the_names_of_the_folders_that_it_makes` in `crates/cli`, which failed without the fix.
