# A blank standby waited 20 s for votes that it never casts

**It fetched no old headers or blocks meanwhile.** It now goes on duty as a follower does.

**How it showed.** An independent tester (a model) thought that its fill waited. We ran it with 3 million accounts: the fill ended within 2 s, and only the log said "complete" after 20.

**Cause.** A standby released its fill by a rule of its own. The rest of the background work still waited for three prompt votes.

**Fix.** A standby tells `Duty` that no votes will come, and that one place releases everything. We know of no cost.

**Test.** `a_standby_waits_for_no_votes_before_it_fetches_the_history` fails without the fix.
