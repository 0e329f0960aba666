# A wrong clock cost a validator its passes for a minute

**A pass is signed anew when the clock jumps, and one that does not fit the clock is looked at again.**

An independent tester (a model) started a validator with its clock two hours slow, and put that right after 5 s. A halt that needed a promoted standby then lasted 59 s more, where it had lasted 5.6 s before passes were dated.

The receiver dropped a pass whose date did not fit, and checked no header twice. The sender showed the same one until its minute was over. So all were strangers to that node, which takes offers only from validators.

The test is `a_pass_counts_as_soon_as_a_wrong_clock_at_either_end_is_put_right`.
