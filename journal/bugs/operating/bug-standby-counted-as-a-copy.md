# A standby counted itself among the complete validators

**With its primary down, a standby gave `complete_validators` as 4 where the validators gave 3.** The alert on scarce copies takes the highest figure, so that could silence it.

**How it showed.** It was a lead, and the test below showed it on real processes.

**Cause.** The status added the node's own copy whenever its key was in the set.

**A first fix that failed.** We left that copy out. But a standby does not count its primary either, so it never said 4 beside four complete validators.

**Fix.** The field is null on a process that leaves the signing to another, as on a follower. `other_copies` stays.

**Cost.** A standby has no such gauge until it is promoted.

**Test.** `a_standby_does_not_count_itself_as_a_complete_validator` fails without the fix.
