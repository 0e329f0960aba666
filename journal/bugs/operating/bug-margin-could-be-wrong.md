# `quorum_margin` could be wrong in three ways

**It was slow to miss a closed port among 300, believed two liars on a follower, and could leave out a sound validator in a halt.** All three are mended, within limits.

**How it showed.** Reviews of the code and the documents found them. None was seen on real processes.
In ten trials with three of seven down, a restarted fourth was listed as missing after 18 s each time, with its own disk or a blank one. By the code that is right: it signs nothing until it reaches a quorum.

**Cause.** A validator calls four others every 2 s, so a round of 300 takes 150 s. A follower went by three reports, whatever f was.
And a validator that had started in a halt ceased to count after two proposals without a vote, even if only the fence had kept it from voting.

**Fix.** A port that any report calls closed is tried out of turn. Calling everyone within 28 s would have kept 300 more connections open on each validator. How fast the news now spreads among 300 was not measured.
A follower compares 2f + 1 reports, up to 15, for up to five times the calls. Proposals that the node has found valid no longer count against it.

Two parts cannot be fixed. A liar counts while it says that it signs, which it could as well make true and then stop. And a validator that can sign only timeouts looks sound until a block is proposed. [That was fixed after all](bug-margin-counted-timeouts.md).

**Test.** `a_port_that_one_report_calls_closed_is_tried_before_its_turn`, `two_liars_of_seven_do_not_convince_a_follower_that_a_validator_signs`, and the end of `a_validator_that_has_had_no_block_to_vote_for_signs_once_it_has_timed_out`.
