# A withdrawal to an address of small order was retried for ever

**The guide's loop could not tell a hopeless withdrawal from one that may yet be paid.** `send` now exits with 2 for it, and the
loop ends.

**How it showed.** A review of the code found it.

**Cause.** Every failure of `send` had the status 1. A mistyped address already had 2, but the loop ignored that too.

**Fix.** The status is 2 when no payment is signed because anyone can spend from the recipient. A check in the parser would have
been simpler, but would also have refused to settle a file that an earlier release had signed for such an address.

**Test.** `no_command_pays_or_appoints_an_address_for_which_anyone_can_sign` asserts the status, and the guide's test runs the
loop.

The loop in `docs/payments.md` had the same fault, with only a sentence below it that said to stop. It now stops too, and the same test runs it.
