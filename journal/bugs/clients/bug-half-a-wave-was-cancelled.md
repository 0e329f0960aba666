# A cancel missed rows after a signer had failed

**A payroll's file held only a part of a wave of successors, so its cancel took too few nonces, and a copy paid the other rows.** No such file is written any more, and one that `d595354a` wrote is completed first.

**Who found it.** An independent tester (a model), on `d595354a`. A second one showed that the files which that build had left still did it.

**How it showed.** Three rows had lost their nonces. The program of `--signer` failed at the second successor. `cancel` then succeeded with every row `never`, and a copy of the file paid two.

**The cause.** A cancel relies on all copies having the same waves. The rows that were signed before the failure were saved, and the next command took them for the whole wave.

**The fix.** [Taking back what was not allowed to be sent](bug-refused-successor-was-saved-as-open.md) already ended the writing of such files. They can be recognised, since within a wave the nonces rise with the rows:
a lost row that comes after a higher nonce is missing from it. Paying and cancelling first sign those rows, with the nonces that every other copy gives them.

**The tests** are `a_signer_that_fails_amid_successors_leaves_no_row_that_a_cancel_misses` and `a_cancel_ends_the_whole_wave_of_which_an_earlier_release_has_saved_a_part`.
