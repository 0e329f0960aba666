# A payment that was signed at an abandoned height locked its key

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**An open payment kept a height of the abandoned history, so the search for it began above its block.** That height is now lowered if a poll shows a shorter chain, or if the search finds the nonce used before it.

**How it showed.** An independent tester (a model) tried [the first fix](bug-abandoned-payment-called-final.md) with a command under which the validators died. The payment was paid, each run called it invalid, and the key could pay no more.

**Cause.** That fix looked only at rows with an outcome. The cost of this one is a search from the oldest kept block, in this case alone.

**Test.** `a_payment_that_was_signed_at_an_abandoned_height_is_settled`.
