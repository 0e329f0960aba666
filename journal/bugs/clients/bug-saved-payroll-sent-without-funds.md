# A saved payroll was sent without the funds for all rows

**Funds were checked only when rows were signed.** They are now also checked whenever saved rows are about to be sent, by their own command or the next.

**How it showed.** An independent tester (a model) let a payroll fail on a full disk, spent half of the key's money, and ran it again (M2). It paid 62 of 100 rows, and the key could pay nothing more.

**Fix.** `admit` first settles the rows whose nonces are used, since a row that has lost its nonce is still due. It then compares all that is due with the balance. If the nonce
has moved meanwhile, rows are being paid and would count twice, so it looks again.

**Cost.** Two more queries for a run that is taken up again. A run that is in the record still holds up its key until it is funded, and the error now says so.

**Test.** `a_saved_payroll_is_not_sent_once_the_funds_no_longer_suffice` failed without the fix.
