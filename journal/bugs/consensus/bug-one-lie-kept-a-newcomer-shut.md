# One lie kept a newcomer from ever voting

**A validator now asks the others again whenever claims from before its set would open its fence,** and not only when too few others remember.

**How it showed.** An independent tester (a model) tried to break [the rule for disks](../../consensus/what-a-disk-vouches-for.md) just after it was written. A newcomer started shortly before its handover, one validator claimed a far round and left, and the new set made no block until the newcomer was restarted. `d595354a` went on.

**Cause.** That rule lets a claim from before the newest set vouch for nothing. The honest answers spoke of the newcomer's start, and were dropped. Its own claim and the liar's then made the f + 1 that it needs, so it was not too blank, and only a node that was too blank asked again. The models drop no claims, and so could not find it.

**Fix.** `Fence::should_begin_again` compares the high water with and without the dropped claims. It asks again only if they decide the present round, or a liar's old claim could shut an open fence again and again.

Test: `a_newcomer_asks_again_if_a_liar_vouches_in_place_of_honest_claims_from_before_the_set`.
