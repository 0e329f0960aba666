# The error for an abandoned set gave advice that did not work

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**`send` said to pass a later `--checkpoint`, which gave the same error.** It now names `--accept-abandoned`.

**How it showed.** An independent tester (a model) abandoned a change of the set, and followed the advice.

**Cause.** The message described [the remedy that we had tried first](bug-abandoned-set-locked-a-key.md), and no test read it.

**Test.** `a_payment_under_an_abandoned_set_is_in_doubt_until_the_caller_accepts_that`.
