# A home of an earlier release vouched for any key

**Such data [names no key](bug-disk-of-another-key.md), and was believed at its first start.** That start now verifies the newest vote on the disk under the home's key.

**Who found it.** It was the known remainder of that fix. With the names removed and another validator's key put in, the node ended with "replaying nullify from another signer".

**Fix.** Votes that do not verify are put away under a key of zeros, and the disk counts as lost, as for any other owner. When a key starts under which they do verify, it
[gets them back](bug-wrong-key-cost-a-sound-disk.md). Counting every such disk as lost would have halted the upgrade from `385e602`, for which all nodes stop.

**Cost.** One more reading of the votes and one signature check, once. A disk on which no vote can be read [was still believed](bug-earlier-home-without-a-log.md).

**Tests.** `votes_that_name_no_key_count_only_for_the_one_that_signed_them` and, on real homes of `385e602`,
`the_votes_of_format_2_are_put_away_under_another_key_and_come_back_to_their_own`. Both fail without the fix.
