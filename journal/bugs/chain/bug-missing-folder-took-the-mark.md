# A missing folder of blocks cleared the mark of a safety violation

**A node that had stopped over a violation started again if `data/chain` was gone or empty, as when its disk is not mounted.** It now stays down.

**How it showed.** An independent tester (a model) saw it once, and the test below repeats it.

**Cause.** [The copy in `trust/`](bug-lost-folder-took-the-mark.md) counted only if the folder gave errors. Otherwise a missing mark meant that the operator had deleted it.

**The harm.** By our reading the node answers nothing from its stored state until a final block names that root. But whoever forged that block can send it again. We did not run that.

**Fix.** A folder with none of the node's files, beside a state that is still there, is a loss. A wipe or `db set-aside` takes the state too, and still clears the mark.

**Cost.** Whoever deletes only `data/chain` must then delete the mark in `trust/`, which the log names.

**Test.** `the_mark_of_a_safety_violation_outlasts_a_missing_folder_of_blocks_but_no_wipe` fails without the fix.
