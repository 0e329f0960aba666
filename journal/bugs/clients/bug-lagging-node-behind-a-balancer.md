# Behind a balancer, a change of the set made honest nodes look like liars

**The answer came from one node, and an empty list of handovers from another that was cut off.** While the answer's set stays unknown, both clients now ask for the handovers again, up to 32 times or for 5 s.

**How it showed.** Two independent testers (models) cut off one node behind a round robin while the set changed. All four commands failed (M4), and so did the exchange's program (I2).

**Fix.** To repeat the whole question instead could stay in step with the round robin for good. The cost is up to 5 s more for a node that does lie in this way.

**Test.** `a_lagging_node_behind_a_url_does_not_make_a_change_of_the_set_fatal`.
