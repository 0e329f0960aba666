# A restore took unreadable handovers for none

**If a backup's two files of handovers could not be read, `db restore` succeeded without them, and the chain never went on.**
They now come from the blocks, and otherwise the restore fails.

**How it showed.** An independent tester (a model) made both files give read errors during `--abandon-above` on every validator (B10). All restores succeeded. No block followed.

**Cause.** The reader returned an empty list. The home's checkpoint verified the top, but the node then started from genesis.

**Fix.** Unreadable differs from empty. Failing alone would have made two damaged files the end of a last copy. But a handover is only a set's last block with its certificate,
so a copy makes them anew from the blocks. If those are gone too, a restore needs `--force`, and a backup fails. A backup had the same mistake with its own
files, which it could overwrite with a shorter list after a passing error.

**Tests.** `handovers_whose_files_are_lost_come_from_the_blocks` and `handovers_that_cannot_be_read_are_missed_and_are_not_overwritten`.
