# A lost folder took the mark of a safety violation with it

**A node that set aside a `data/` or `data/chain` that it could not list started again, although it had stopped over a violation.** It now stays down.

**How it showed.** A review of the code suspected it, and the test below showed it on a real process.

**Cause.** The only mark lay in the folder that was given up.

**Fix.** `trust/` has a copy, which becomes a mark just before such a folder is set aside. Any other start that finds no mark deletes the copy. So an operator still deletes one file, and a wipe on purpose still clears it.

**Cost.** The recipe for leaving a history also removes a mark in `trust/`. A home that is read-only has no copy.

**Test.** `the_mark_of_a_safety_violation_outlasts_a_lost_folder` fails without the fix.
