# `db verify` did not miss the newest files of blocks

**Without its newest files of blocks and headers, an archive was called `sound` with `missing 0 blocks`.**
The command now holds the archive against the state's height, and fails if the file for that height is gone.

**How it showed.** It was [known](../chain/bug-rot-in-old-blocks.md), and an independent tester (a model) reproduced it with a state at height 92.

**Cause.** The archive's end was taken from the archive.

**Fix.** Blocks count as missing up to the state or the newest header. A crash can take the last few, so that fails only if their whole file is gone or empty.
A home that has never run, and has only a snapshot, has lost nothing.

Another tester removed both files of handovers, which passed too. Once a node has the first header, its handovers must now lead to its newest block.

**Cost.** A used home that is given a much newer snapshot fails the check until it has run. The message says so.

**Test.** `neither_half_a_restore_nor_a_false_state_nor_a_lost_file_of_blocks_passes_for_sound`, and the end of `a_restore_has_the_handovers_although_both_of_their_files_are_damaged`.
