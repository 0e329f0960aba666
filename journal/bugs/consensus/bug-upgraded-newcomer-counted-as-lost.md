# Newcomers that were upgraded before their first vote counted as lost

**If most of a set was new, an upgrade in the second after its handover left the chain halted.** Such a disk of `441817a2` now counts as sound. One of `385e602` does not.

**How it showed.** An independent tester (a model) exchanged three of four validators on `385e602` or `441817a2`, stopped all after the last block of the old set, and upgraded. That halted 3 runs of 3.

**Cause.** It was a regression. [A disk with a mark, but no key and no vote, counts as lost](bug-earlier-home-without-a-log.md), and a newcomer marks view 0 of its epoch before it votes.

**Fix.** In data of format 3, a highest mark of view 0 beside a log is no sign of a vote.

**Cost.** A disk of `441817a2` that was stopped at just that point, and has no readable vote, is taken for the disk of whatever key its home has.

**Test.** `a_newcomer_that_is_upgraded_before_its_first_vote_is_lost_only_without_its_log` fails without the fix.

## What stays open

`385e602` writes no log before its first vote, so we excused its mark of view 0 by itself, and the tester's script passed. That rested on a wrong guess: in that release an ordinary vote raises no mark, so view 0 is the usual highest.
Another tester deleted the votes of three retired validators, gave them their successors' keys, and forked the chain in 2 runs of 2. We undid that part, since the fork is worse.
Counting marks would not tell a newcomer from one that has served a single epoch.

`a_disk_of_format_2_whose_votes_are_gone_counts_as_lost` keeps the fork out. The expected failure is `a_newcomer_of_format_2_that_is_upgraded_before_its_first_vote_is_sound`.
A review noted that both made the same disk, so no fix could have passed both. The second now halts a real chain at the block that adds its key. A trial rule that excused just such a disk made it stop failing, and left the first alone.
We did not keep that rule: the disk would be the same if the newcomer had voted in views that made no block, and then lost those files.
