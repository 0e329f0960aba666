# A start during a disk's outage marked the disk as blank, and three halted the chain

> **Replaced.** See [header-file](../../chain/header-file.md).

A node that could read none of its blocks took its disk for wiped, and kept that mark. Such a start now fails, and
changes nothing.

**How it showed.** Reads, writes and syncs failed for a few seconds on three validators of four. They exited, and were
started again within the outage. Afterwards all had every block, but the chain stood still for good, since a poll needs
f + 1 validators that have kept their disks.

**Who found it.** A tester of the core, on `13e0537`.

**The cause.** An unreadable table counts as a gap, so that [a bad sector ends no start](../chain/bug-bad-sector-in-the-archive.md).
With every read failing, the whole archive was one.

**The fix.** A start that has met a read error [probes the disk](bug-passing-error-cost-the-votes.md), and reads the same
places again. It goes on only if the probe works and the errors are still there. The newest block is also looked for in
[a file that was replaced](../chain/bug-outage-emptied-the-archive.md), and no file is replaced while a probe fails.

**The attack on the first fix.** That one asked only whether some sector of a table could be read. A second tester showed
on ext4 that the unused sectors are holes, which are read without the disk.

A third tester then failed only the file of blocks, which the probe does not see, and our change to the test had hidden
that. So that check and its test are back, and a start that met read errors is blank only until it ends.

**What remains.** If only a part of a table is unreadable for a moment, and that part has every block, the node is blank
until a poll holds or it is started again.

**The cost.** A start with a bad sector writes and syncs 16 KB, and so fails if the disk is also full. A node
whose tables are all unreadable for good no longer starts as blank, and needs a new disk.

**The test** is `a_start_while_no_read_works_does_not_mark_the_disk_as_blank`, which failed without the fix.
