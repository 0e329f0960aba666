# A log of votes that had lost its end passed for whole

**Zeros at the end of the log look like a write that a power cut prevented, so sent votes were forgotten in silence.** A file's name now says how long the log is.

**How it showed.** An independent tester (a model) forked a chain with half-zeroed logs (V5). The manual said that this cannot be noticed.

**Cause.** The log was judged by its own bytes. One file that ended in zeros or was cut short was enough, if the other was no better.

**Fix.** After each sync, and before the vote leaves, `votes.N.to-L` is renamed to the new length. A log that is shorter, or older, may have lost votes.

The mark of the highest round could not serve. It is raised beside the write and sometimes without one, so it may be ahead of a sound log, and it does not tell a view's two votes apart.

**Cost.** One renaming for each vote. It is not synced, which would be a second sync in a row. So a loss still goes unnoticed if a power cut also undoes the renamings of those very votes.
`441817a2` ignores the file and deletes it with the log. Its own logs get one at the first start.

**Tests.** `a_validator_whose_last_votes_are_zeroed_or_cut_off_in_every_readable_file_is_blank` and `an_older_log_does_not_pass_for_one_that_is_gone` fail without the fix.
