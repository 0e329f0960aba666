# The runbook swapped old data back in without marking it

> **Replaced.** See [restored-data](../../consensus/restored-data.md).

**"Replace a disk" told the operator to swap `data.old` back in if the new disk did not become whole.** The node had voted since, so that was an
unmarked backup. [A recipe](../../../docs/disasters.md#go-back-to-the-old-data) now marks it as blank first.

**How it showed.** One of four validators had replaced its disk and voted again. Two others crashed and the fourth lost its disk, so the wait did not end, and
the operator swapped the folders. The chain went on from height 7, and a payment that was final at height 11 was gone, in three of three runs. With the marks, or
with no swap, there was no fork.

**Who found it.** A tester of the runbook, on `c9fa989`.

**The cause.** The fix for [backups](bug-backup-called-safe.md) missed this step, and the advice to bring back an old disk for its blocks.

**The fix.** Both lead to the new recipe, and the runbook's first lines now state the rule for every such folder. A counter beside `data/` could let the node notice
a swap by itself. We did not add one, since it would be lost or restored together with the disk in most cases, and a wrong counter would call sound disks blank.

**The cost.** A validator that goes back counts as having lost its disk until it has voted again.

**The test** is `validators_that_go_back_to_the_data_from_before_a_new_disk_do_not_take_the_chain_back` in `crates/cli`. It runs both recipes as they are written.
