# A follower counted copies of the state by hearsay

**Two of seven validators could tell a follower that all seven held the state, and its only copy was wiped.** Each validator now speaks only for itself.

**How it showed.** An independent tester (a model) let the only holder reach two liars and one honest validator (K4). An earlier review had thought that it took f + 1 liars.

**Cause.** A follower went by the majority of three validators' reports on the whole set.

**Fix.** It counts the validators that have answered `kept` at their own address in the set. One that lacks the state asks beyond its working set until it has f + 2, which among 300 takes at least 24 s by calculation, and a hundred peers to ask every 3 s while it fills.
On a complete follower, `other_copies` is now at most the 16 validators that it talks to.

**Test.** `a_follower_asks_as_many_validators_for_the_state_as_it_needs_and_each_speaks_for_itself`. In the tester's case the count now stays 0.
