# An earlier release's home without its votes vouched for any key

**[Its signatures tell whose it is](bug-earlier-home-took-any-key.md), and with none it was believed.** A disk that has voted, and shows neither a key nor a vote, now counts as lost.

**How it showed.** An independent tester (a model) deleted the logs of three retired validators of `441817a2`, and gave them their successors' keys. They made a second final block at a height.

**Cause.** We had counted on a lost log to make the disk blank. It does not if the tip is past its last vote, as a retired validator's is.

**Cost.** Votes that cannot be read for half a second, in the first start after an upgrade, make the disk blank until it has voted again.

**Test.** `a_disk_that_has_voted_and_shows_neither_a_key_nor_a_vote_counts_as_lost` fails without the fix.
