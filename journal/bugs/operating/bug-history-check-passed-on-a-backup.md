# The runbook's check of the history passed on a backup

**"See that the history is safe" passed on nodes that had dropped nearly every block.** It is now `kestrel wait --for history`.

**How it showed.** An independent tester (a model) gave the validators `history_blocks` and a shared folder whose backups had ended (B8). The recipe passed, the only keeper went, and blocks 6 to 39 were on no disk.

**Cause.** The recipe took a 200 for block 1 as proof that the node drops nothing. Folders in `backups` came later, and serve that block too.

**Fix.** The status says whether the node is set to keep all blocks, and the new condition demands that beside `durable`. `safe-to-wipe` alone could not replace the recipe, since a validator does not count followers that keep the history.

**Test.** `blocks_that_their_holders_are_set_to_drop_are_no_copies` sees it refuse on a durable node that serves block 1, which is all that the old recipe asked. The tester's script reads the recipe from the runbook, and now stops at it.
