# An addition left too few complete validators

**`kestrel validator add` counted the complete validators only if one was leaving.** It now also counts them if the addition raises f.

**How it showed.** Two of six validators were complete. A seventh that was not was added without `--force` or a warning, in both of two runs. Two liars could then have been the only holders of the state.

**Who found it.** A tester who checked the promises, on `c9fa989`.

**The cost.** Such an addition waits for more complete validators, or needs `--force`. One that leaves f as it is makes nothing worse, and is not refused.

**The test** is `an_addition_that_would_leave_too_few_complete_validators_is_refused`, which failed without the fix.

A tester then found that the first fix compared with the set in office, and so missed an addition that followed a removal in the same epoch. It now compares with the
set just before the change. The test is `an_addition_with_too_few_complete_validators_is_refused_after_a_removal_in_the_same_epoch`.
