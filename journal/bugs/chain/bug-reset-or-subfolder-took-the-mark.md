# An empty subfolder or a reset cleared the mark of a safety violation

**A node that had lost `data/chain` started again if an empty `voted/` was left there, or if `db reset` had set its state aside.** It now stays down.

**How it showed.** An independent tester (a model) attacked [the fix for a missing folder](bug-missing-folder-took-the-mark.md), and left this as a lead.

**Cause.** Any name of the node's counted as a sign that the folder was intact, so that the operator must have deleted the mark. And a missing state counted as a sign of a wipe.

**Fix.** The folder is intact only if it has a file with data. A state counts as still there if it is in `state.old*`, or cannot be listed.
Having `db reset` keep the mark was rejected unbuilt: it would miss a folder that is lost afterwards, and bring back a mark that the operator has just deleted.

**Cost.** Beside a `state.old*`, even `db set-aside` leaves the mark in `trust/`. The log names it, and the recipe for leaving a history deletes it.

**Tests.** `the_mark_of_a_safety_violation_outlasts_its_blocks_beside_a_reset_or_an_empty_subfolder` fails without the fix. `a_node_starts_once_the_mark_beside_its_blocks_is_deleted` is its control.
