# An addition passes while under f + 1 validators are complete

**P34 has `kestrel validator` refuse any change that leaves so few, but it refuses only a removal, or an addition that raises f.** This is open, and no fix was tried.

**How it showed.** An independent tester (a model) added a fifth validator while one of four was complete, in 3 runs of 3, and on `441817a2`.

**Why it stays.** Such an addition takes no copy away and needs no more of them, so a refusal would protect nothing. The manual of `441817a2` states this rule, and its scripts would then need `--force`, which also skips the check of the quorum.

**Test.** `an_addition_is_refused_if_it_leaves_under_f_plus_1_complete_validators` is expected to fail.
