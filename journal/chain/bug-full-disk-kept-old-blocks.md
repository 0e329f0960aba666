# On a full disk, `history_blocks` no longer freed room

The fix for [missed blocks](bug-missed-blocks-dropped.md) moved the deletion of old blocks behind the store's first
write, which ends a start on a full disk. The deletion now comes as soon as the store knows its height.

**How it showed.** A disk filled under load, and the operator set `history_blocks` as the runbook says. In 6 of 38
fillings the archive was a block ahead of the state. Every start then executed that block, failed to write it, and exited
before it had deleted anything. On `59d6e77` that happened in none of 28.

**Who found it.** A tester of the operator's tools, on `13e0537`.

**The cause.** The node must know the state's height before it deletes blocks, and it waited for more of the opening than
that needs.

**The fix** is in `node/state/open.rs`. It costs nothing.

**The test** is `old_blocks_are_deleted_as_part_of_opening_the_store`, which failed without the fix. It does not fill a
disk, since a real chain needs 17 minutes for a file of blocks.
