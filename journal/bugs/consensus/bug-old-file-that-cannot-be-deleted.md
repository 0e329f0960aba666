# A file of old blocks that could not be deleted ended every start

**With `history_blocks`, the failure to delete an old file was reported as the failure to write a new block.** It is now only logged.

**How it showed.** A developer found it by reading. In a test, a node with such a file failed to add a block that it had synced. A running node
tries such a write again, and then succeeds. But each start deletes old files too, and took that error for fatal.

**The fix,** in `chain/src/archive.rs`. The node logs `cannot delete a file of old blocks`, goes on with the other files, and tries that one
again at its next start.

**The cost.** The file keeps its room until then.

**The test** is `a_file_of_old_blocks_that_cannot_be_deleted_fails_no_write_and_no_start` in `crates/chain`.
