# A race took a peer out of the fill for good

If a chunk failed just after the store had been complete, the fill counted a request against a peer and never sent it. A
peer on trial has one place, so it was not asked again until a restart. The fill now chooses no peer while it has no
plan.

**How it showed.** The audit of `59d6e77` found it by reading, and showed it in a unit test. It needs a store that
completes while a chunk is out and is incomplete again before that chunk fails, as after a jump or damage.

**The cause.** Choosing a peer takes one of its places. The chunk was then dropped for lack of a plan, which is made
anew when the size of the state is known again, and nothing gave the place back.

**The fix** looks for the plan before it chooses. It costs nothing.

**The test** is `a_chunk_that_fails_between_two_plans_does_not_cost_its_peer_a_place_for_good`, which fails without
that check.
