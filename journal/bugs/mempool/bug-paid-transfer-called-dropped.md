# A paid transfer was later called `dropped`

**The note that a transfer was evicted outlived the note that it was final.** A final block now removes the first.

**How it showed.** An independent tester (a model) sent an evicted transfer again, saw it final, and 410,000 transfers later got `dropped` for it (I5).

**Fix.** Each final id leaves the list of dropped ones. After skipped blocks, the node forgets all that expired or were evicted, since any may be in those blocks. It then answers as for a transfer that it never had.

**Cost.** Up to two lookups for each final transfer, once the node has dropped any. That was not measured.

**Test.** `a_transfer_that_was_given_up_is_not_called_so_once_it_may_be_final` failed without the fix.
