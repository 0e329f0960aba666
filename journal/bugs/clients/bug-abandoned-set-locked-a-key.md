# An abandoned change of the set locked a key, and its payment was called paid

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**The command failed on the saved validator set before it looked at the saved block, and its error said `was paid`.** Where the nodes dispute what is saved, it now says that the payment is in doubt.
`--accept-abandoned` lets it go on.

**How it showed.** An independent tester (a model) changed the limit on blocks between a backup and a payment, and abandoned both.

**Why a flag.** Retired keys that deny their retirement show the very same history, and [must be refused](bug-saved-set-was-ignored.md). We first let a checkpoint with a later date decide. Its test failed,
because checkpoints have no date on a chain without a trusting period.

**Test.** `a_payment_under_an_abandoned_set_is_in_doubt_until_the_caller_accepts_that`.
