# A refounding paid a file that had rightly been refused

**A file of `385e602` that had lost its nonce to an equal payment was refused on its own chain, and made anew on the next.** One rule now guards both ways of signing anew.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** One copy of a file of `--once` had been signed anew by `385e602`, and paid. The other copy refused, since "an earlier release may have made" that payment. After a refounding at the tip, it paid a second time.

**The cause.** That release signed successors at random, so an equal payment may be the file's own. Only the code for a lost nonce knew that. The code for a new chain counted every lost row as unpaid.

**The fix.** Both call `Run::refuse_doubtful_loss`. The refusal now exits with 4, so that a loop of retries ends on it.

**The test** is `a_file_that_an_earlier_release_may_have_paid_is_not_made_anew`.
