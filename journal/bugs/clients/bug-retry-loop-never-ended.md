# The manual's loop retried errors that no retry can mend

**A wrong total or a wrong PIN exited with 1, "run it again".** Such errors now exit with 2, or with 4 if only the payer can decide, and the loop ends on both.

**Who found it.** Two independent testers (models), on `d595354a`.

**How it showed.** The loop ran a payroll with a wrong total for ever, also after its deadline. A signer that failed exited with 1 too, so the loop would try a wrong PIN each second until the device locked (*reasoned*).

**The cause.** Every error that had no type of its own exited with 1.

**The fix.** A payroll or a key that cannot be taken in, a signer that fails and a `--nonce` that is used exit with 2. An error of the system that may pass, such as a failed read, stays 1, and so does a lack of funds.
A payment that needs an earlier chain's blocks, or whose cancel a refounding has voided, exits with 4. The command cannot tell a wrong PIN from a device that is away for a moment, so that ends the loop too. Exit code 2 does not say that a payment is unpaid.

**The test** is `the_manuals_loop_ends_on_what_no_retry_can_mend`. The tests of bad payrolls asked for 1, and now ask for 2.
