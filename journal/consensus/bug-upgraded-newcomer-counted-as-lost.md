# Newcomers that were upgraded before their first vote counted as lost

**If most of a set was new, an upgrade in the second after its handover left the chain halted.** Such a disk now counts as sound.

**How it showed.** An independent tester (a model) exchanged three of four validators on `385e602` or `441817a2`, stopped all after the last block of the old set, and upgraded. That halted 3 runs of 3.

**Cause.** It was a regression. [A disk with a mark, but no key and no vote, counts as lost](bug-earlier-home-without-a-log.md), and a newcomer marks view 0 of its epoch before it votes.

**A first fix that failed.** We excused a mark of view 0 beside a log. The tester's script then passed from `441817a2`, and not from `385e602`, which writes no file before its first vote.

**Fix.** A highest mark of view 0 is no sign of a vote, if the log is there or the data has format 2.

**Cost.** An earlier release's disk that was stopped at just that point, and has no readable vote, is taken for the disk of whatever key its home has.

**Test.** `a_newcomer_that_is_upgraded_before_its_first_vote_is_lost_only_without_its_log` fails without the fix. Only the tester's script has shown the case of format 2.
