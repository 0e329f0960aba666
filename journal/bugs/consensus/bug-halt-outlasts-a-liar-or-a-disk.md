# A long halt outlasted the liar, the slow disk or the crashes that had caused it

**A resting chain could wait five minutes, or a hundredth of a longer halt, after any of these causes had ended.** Each end is now noticed,
and none adds views while its cause lasts. A cause that ends with no sign at all is still open.

**Who found it.** A review of the journal doubted [our argument](bug-halt-outlasts-congestion.md) that nothing could be done.

**How it showed,** in tests of consensus whose rests last for ever:

| Cause | Before | Fix |
|---|---|---|
| Two of seven are down, and two withhold their `finalize` and then relent | No block in 90 s | In a rest, each validator repeats its last three `finalize` votes every 2 s. Their views are still open, so no new one is needed |
| One of four is down, and another's syncs take eight block times | It used up its wakes by view 152, and no view followed its recovery in 90 s | A late sync wakes nobody. The validator syncs its last block again every 2 s, and wakes the others when that takes under half as long |
| A validator connects again and again, is stopped, and returns | It was ignored | One that has given no sign for ten minutes is heard again |

**The cause.** We had reasoned that only a new view can show whether a halt is over. And a review that ended late was taken for a recovery, though on a slow disk every review does.

**What we did not do.** The review proposed to end every rest after 15 s, since a view no longer takes a file. But a view with a proposal still keeps a
block in `voted/`, and a validator that returns needs each view's certificate. By calculation a month would have over half a million views, where under 4,700 are promised.

**A wrong first test.** With one of seven down, it passed on the old code. By our reading, a liar's own vote then completes a quorum, so it has a certificate to send when it relents.

**What remains.** A liar may time views out, and then stop. A validator may use up its wakes, and recover within ten minutes. Round trips may stay over a second. Honest validators
see the same before and after, so `a_long_halt_whose_cause_ends_without_a_sign_is_over_within_15_seconds` is still expected to fail.

**The cost.** Three more votes to each peer every 2 s, in every eighth view once it has timed out for 4 s. A slow disk writes one block as often during a long halt. No message is new.

**The tests** are `views_come_to_rest_beside_a_liar_that_withholds_finality_and_go_on_when_it_relents`, `views_come_to_rest_beside_a_slow_disk_and_go_on_only_when_it_is_quick_again`
and `a_validator_that_has_used_up_its_wakes_ends_a_rest_when_it_returns_after_a_repair`. Each failed without its fix.
