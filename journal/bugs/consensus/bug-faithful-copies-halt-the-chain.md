# Faithful copies on most validators halt the chain

**Open.** A copy counts as a lost disk though it lacks nothing, and every rule that we found to end that lets some old copy pass.

**How it showed.** It was [a known cost](../../consensus/restored-data.md#the-cost) of noticing copies. Four real validators that were copied at one stop waited for an operator.

**Why it stays.** A copy of a whole home is the same whether or not the original has run since. So no rule is possible for that.

For a copy of `data/` alone, [the home's note](bug-snapshot-of-the-last-view.md) now names the last vote exactly, and a copy that agrees with it could be believed. We did not build that.
The note proves that votes are missing, but not that none are. It stands still while the home is read-only, and after a rollback to `441817a2`. A copy from just before either would pass, which trades a halt that an operator can end for a fork.

**Test.** `validators_that_are_all_copied_at_one_stop_go_on` is expected to fail.
