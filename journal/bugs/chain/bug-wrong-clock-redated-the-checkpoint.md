# A wrong clock overwrote the date of a node's own checkpoint

**The date never goes back, and goes forward only as far as the blocks or the time since the start agree.**

**How it showed.** An independent tester (a model) booted two validators of four with a clock a year behind, for 4 s (H3). With
the clock put right, both refused their own data as expired, and the chain halted. A clock that jumped 400 days ahead
lifted the trusting period instead.

**Cause.** Each renewal wrote the wall clock, whatever the file said.

**Options.** The tester suggested the median of recent blocks' timestamps. By the code, validators whose clock is a year behind vote only
for blocks that are dated so, and the median would then be as wrong. For the same reason a clock that agrees with the tip may not lower the date.
Refusing an own date in the future would stop every node whose clock is set back.

**Fix.** `Clock` in `chain/trusting/renewal.rs` holds the wall clock between an hour before the tip's timestamp, and the later of that
timestamp and the start's time plus what has elapsed. A start with a clock over a period ahead is refused as before.

**Cost.** A date that is too late stands until the true time passes it. That takes a start with a clock that is ahead by less
than a period, or with `--accept-expired`, and adds that much to the period once. A second independent tester (a model)
found that such a date also spoiled the checkpoint in backups, and survived `join`. Commands now read it as the present, and `join` puts it right.

**Tests.** `a_clock_that_was_set_back_does_not_age_a_nodes_own_checkpoint` and
`a_wrong_clock_dates_a_checkpoint_only_as_far_as_something_else_agrees`.
