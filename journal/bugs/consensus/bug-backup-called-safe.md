# The runbook called an old backup as safe as an empty disk

> **Replaced.** See [restored-data](../../consensus/restored-data.md).

The runbook now has [a recipe](../../../docs/disasters.md#restore-a-backup) that marks a backup as blank before the node starts on it.

**How it showed.** One of four validators was down, and the other three were restored from backups. They went on from there by themselves,
and nine heights got other final blocks. With empty disks the same three made no block.

**Who found it.** A tester of the runbook.

**The cause.** A node knows that an empty disk may have forgotten something. It [cannot know that of an old
one](../../consensus/blank-disks.md#what-cannot-be-closed), but the operator does.

**The fix.** The recipe makes both marks of blankness in a copy, and only then gives that the name `data`. Backups that are put back without the
recipe can still fork the chain, as the README's limits say.

**The cost.** A restored validator counts as having lost its disk until it has voted again.

**The test** is `validators_that_are_restored_from_backups_do_not_take_the_chain_back` in `crates/cli`. It runs the recipe as it is written.
