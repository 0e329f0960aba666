# When two thirds restart together, the others lead for a minute

**If f of the f + 1 validators that did not restart are faulty, there may be no block for that minute.** This is open, and ends by itself.

**Who found it.** `SECURITY.md` had it as a limit, and a review listed it as a broken promise (P19). It was shown only on the rule, and not with real nodes.

**The cause.** In a set of over 20, a validator does not lead in its first minute while a third is older.

**Why it is open.** That rule is P22, word for word. We weighed two remedies and built neither: to spare newcomers only while 2f are older, as is done for those that
fill, and to end their rest after a few failed views. Each has a newcomer lead while a third is older. Any remedy must, since only newcomers are left to lead. So one of the two promises has to give way, and neither may be weakened.

**The test** is `half_of_those_who_lead_are_honest_after_two_thirds_have_restarted`, which is expected to fail.
