# A liar's terms held up a promotion

One liar of seven raised its own term 28 times a second. A standby whose syncs took 200 ms did not vote for 60 s after its promotion.

**Who found it.** An independent tester (a model), with a patched liar.

**The cause.** A promotion waited until all that the home knew was saved, and the liar always had something newer.

**The fix.** It waits for a saving that has its own term. That also has every term which it knew by then.

**The test** is `a_liar_that_keeps_raising_its_term_holds_up_no_promotion`.
