# When two thirds restart together, the others lead for a minute

**If f of the f + 1 validators that did not restart are faulty, there may be no block for that minute.** This is open, and ends by itself.

**Who found it.** `SECURITY.md` had it as a limit, and a review listed it as a broken promise (P19). It has been shown on the rule and in the tests' cluster, and not with real nodes.

**The cause.** In a set of over 20, a validator does not lead in its first minute while a third is older.

**The attempts.** In the tests' cluster, six of ten validators restarted, and three of the other four let their turns time out. We counted the final blocks in the next 55 block times, in one run each.

| Rule | Blocks | Led by a newcomer, against P22 |
|---|--:|--:|
| As it is | 9 | 0 |
| Spare newcomers only while 2f are older, as for those that fill | 40 | 34 |
| End their rest after three views have timed out within a minute | 38 | 32 |

The first also fails `an_older_validator_counts_from_its_signature_though_it_is_not_yet_connected`. The second passes the unit tests of routes and pacing, but lets any faulty leader end every newcomer's rest. Neither was kept.

**Why no fix is possible.** That rule is P22, word for word. While it holds, only the f + 1 older validators lead, so as few as one turn in a lap makes a block. Skipping the faulty ones sooner would not do,
since they can propose empty blocks in its place. Any remedy has a newcomer lead while a third is older. So one of the two promises has to give way, and neither may be weakened.

**The test** is `half_of_those_who_lead_are_honest_after_two_thirds_have_restarted`, which is expected to fail. It used to supply the threshold itself, so no change of the node's threshold could have ended it.
It now asks the routes of a set of 22, and the first remedy ends it. The second would need a test with views.
