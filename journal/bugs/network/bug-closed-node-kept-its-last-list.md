# A node said that it admitted no follower, and served one

**A node that has closed itself now empties its list when `admitted` is deleted from its config.**

**How it showed.** An independent tester (a model) listed a follower at such a validator, and later deleted the line. The log said that the node "admits no follower", and the follower got ten more blocks.

**Cause.** One branch wrote that line, and another changed the list.

**Fix.** A missing setting is an empty list, through the same branch. A node that was started with `admitted` still keeps its last list until a restart, and says so.

Test: `a_validator_without_the_setting_closes_itself_for_good_and_then_follows_its_list`.
