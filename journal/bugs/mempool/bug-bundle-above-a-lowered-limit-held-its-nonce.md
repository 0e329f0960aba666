# A bundle above a lowered limit held its nonce for ever

**A bundle that no block had room for any more stayed `pending`, and no cancel passed it at that node.** It is now treated like one that lacks funds: it is parked, a rival passes it, and it expires.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** A node held a split of 17 records. The governors lowered the limit on blocks to 10. `cancel` at that node failed each time, and succeeded at another.

**The cause.** The size was checked only on arrival. The recheck of stuck transfers looked only at nonces and funds, and so found that the bundle would apply.

**The fix.** The recheck knows the limit of the rules, and not the leader's own, which follows its load. If the limit rises again, such a bundle is woken and goes back before its rivals.

**The test** is `a_bundle_that_fits_no_block_any_more_lets_a_rival_pass_until_it_fits_again`.
