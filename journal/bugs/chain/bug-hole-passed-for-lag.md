# A hole in a new archive passed for its usual lag

**The runbook's sign that a new archive is full showed although a block was only in the old one.** The metric now counts from the oldest block that is missing, and the old archive stays named until then.

**How it showed.** An independent tester (a model) flipped one bit in one archive, and replaced the other. `kestrel_archive_missing_blocks` fell to under 50, the old archive went, and so did the last sound copy, in 2 runs of 3.

**Cause.** The metric added holes to the lag, which is between 2 and 49 blocks. And the recipe took the old archive away as a source before the new one was full.

**Fix.** The metric is the distance from the oldest missing block to the tip. So the old sign and the alert are both right, with no new metric for operators to learn of. Blocks that are declared lost count only if another place has them. The sound neighbours of a rotten block are copied as a partial object.

**Cost.** The metric no longer says how many blocks are missing.

**Tests.** `a_hole_in_a_new_archive_does_not_pass_for_the_usual_lag`.
