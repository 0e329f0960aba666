# After three failovers at once, nothing said why the chain stood

**The halt was right, but the warning by which the runbook finds its recipe never came.** The fence now gives it too.

**How it showed.** An independent tester (a model) promoted the standbys of three validators of four.

**Cause.** Only the poll warned, and it sees who lacks blocks. A standby lacks only votes.

**Fix.** A validator warns once a quorum has answered for 5 s, and too few of it remember their votes. It costs one look a second.

**Test.** `standbys_that_have_once_signed_do_not_take_the_chain_back` waited in vain for that line without the fix.
