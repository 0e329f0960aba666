# An addition passed while under f + 1 validators were complete

**P34 has `kestrel validator` refuse any change that leaves so few, but it refused only a removal, or an addition that raises f.** It now refuses every addition too.

**How it showed.** An independent tester (a model) added a fifth validator while one of four was complete, in 3 runs of 3, and on `441817a2`.

**Why we had left it.** Such an addition takes no copy away and needs no more of them, and scripts that make one would need `--force`, which also skips the check of the quorum.
But a newcomer takes its state from the others, and with at most f complete validators all of those may be liars that leave it unable to vote.

**Cost.** Beside a scarce state, let the newcomer become complete as a follower first, since it counts, or turn on the fill of another validator.

**Test.** `an_addition_is_refused_if_it_leaves_under_f_plus_1_complete_validators` was the expected failure.
