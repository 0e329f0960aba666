# A refused mark let the next start serve a forgery

**If the disk refused [the mark of a safety violation](bug-forgery-served-at-each-start.md), the node exited, and whatever restarted it had it serve the false blocks again.**
It now closes its ports, keeps its lock, and tries each second until the mark is made. Only then does it exit with 3.

**How it showed.** A review of the journal found it among the costs of that fix.

**Cause.** The node tried twice, and left the rest to a line in its log.

**Options.** Refusing all blocks after any unclean stop would take them from every halted chain. We first rejected a second folder, since it helps only on another disk.
But the home often is on another, and [a lost folder needs one too](bug-lost-folder-took-the-mark.md). So a refused mark now goes into `trust/`, and the node waits only if both refuse.

**What stays open.** If the process is ended while both still refuse, all its disks are just as before the violation was seen, so the mark now goes [into memory](../../consensus/mark-in-memory.md), which `a_mark_that_the_disk_never_took_stops_the_next_start` tests. After a reboot no start can tell.

**Test.** `a_node_whose_disk_refuses_the_mark_of_a_violation_ends_only_once_it_has_made_it` fails without the fix.
`the_spare_folder_stops_a_start_only_if_the_other_has_refused_the_mark` tests the second folder.
