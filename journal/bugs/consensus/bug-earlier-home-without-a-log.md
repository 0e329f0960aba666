# An earlier release's home without its votes vouched for any key

**[Its signatures tell whose it is](bug-earlier-home-took-any-key.md), and with none it was believed.** A disk that has voted, and shows neither a key nor a vote, now counts as lost.

**How it showed.** An independent tester (a model) deleted the logs of three retired validators of `441817a2`, and gave them their successors' keys. They made a second final block at a height.

**Cause.** We had counted on a lost log to make the disk blank. It does not if the tip is past its last vote, as a retired validator's is.

**Cost.** Votes that cannot be read for half a second, in the first start after an upgrade, make the disk blank until it has voted again.

**Test.** `a_disk_that_has_voted_and_shows_neither_a_key_nor_a_vote_counts_as_lost` fails without the fix.

## What the fix broke

An independent tester (a model) restored four validators with `--abandon-above` of `441817a2`, and upgraded them before they had voted. All counted as lost, and the chain stayed halted.
That restore leaves a mark of a round, no vote and no key, just as a deleted log does. We keep the fix, since the fork was worse, and the changelog says to let such a chain make a block first.
The expected failure is `a_home_that_an_earlier_release_restored_as_the_whole_chain_has_lost_no_vote`.
