# `validator remove` counted validators that were cut off

**A removal passed its check and halted the chain.** Every member must now be in touch, and near the tip.

**How it showed.** An independent tester (a model) cut two of seven validators off from the rest, but not from the governors' machine, and removed a third (O2).

**Cause.** For a member that stays, the check read only `signing`. That counts blocks and not seconds, so it stays true on a node that hears of none. The count of copies beside it ignored `following` too.

**Fix.** `Health::keeps_up` and `Health::is_a_copy` decide for the signers, for the copies and for `db reset`.

**Test.** `a_validator_that_is_cut_off_or_far_behind_would_not_sign_whatever_it_last_did`. In the tester's case the command now names both and refuses.
