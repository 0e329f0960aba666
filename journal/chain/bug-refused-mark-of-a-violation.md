# A refused mark let the next start serve a forgery

**If the disk refused [the mark of a safety violation](bug-forgery-served-at-each-start.md), the node exited, and whatever restarted it had it serve the false blocks again.**
It now closes its ports, keeps its lock, and tries each second until the mark is made. Only then does it exit with 3.

**How it showed.** A review of the journal found it among the costs of that fix.

**Cause.** The node tried twice, and left the rest to a line in its log.

**Options.** A mark in a second folder helps only if that is on another disk, and the recipes would have to find it. Refusing all blocks after any unclean stop would take them from every halted chain.

**What stays open.** If the process is ended while the disk still refuses, the disk is just as before the violation was seen, so no start can tell. The expected failure is `a_mark_that_the_disk_never_took_stops_the_next_start`.

**Test.** `a_node_whose_disk_refuses_the_mark_of_a_violation_ends_only_once_it_has_made_it` fails without the fix.
