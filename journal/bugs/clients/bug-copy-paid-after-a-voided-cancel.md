# A copy paid after a refounding had voided its cancel

**A payment is now made anew on a new chain only with `--carry-over`.** Before, any copy of a cancelled payment's file paid it there, since the cancel was in the lost blocks.

**Who found it.** It was a known issue. An independent reviewer (a model) saw what its proof assumed.

**How it showed.** `no_copy_pays_after_a_refounding_that_has_voided_its_cancel` was an expected failure. An exchange that had refunded a cancelled withdrawal would have paid its customer twice.

**The cause.** The copy reads just the same as one that was never cancelled. [The proof that this has no fix](bug-cancel-that-a-refounding-voided.md#why-the-rest-has-no-fix) assumed that such a one must pay unasked.

**The fix.** It exits with 4, and asks. The flag is not saved, so each copy and each refounding needs it. A file or folder that knows of the cancel refuses even with the flag. Each payment is still made at most once, and its payer has one more step.

**The tests** are that one, now a plain test, and `nothing_is_made_anew_without_its_payers_word_nor_left_for_the_next_command`.
