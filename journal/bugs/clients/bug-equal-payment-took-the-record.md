# An equal payment replaced the record of an unproven one

> **Replaced.** The key's record gave way to [a folder of named payments](../../clients/every-payment-has-a-name.md).

**The record of a payment whose outcome is unproven now gives way only to a later nonce.** Before, a payment of `--once` with the same nonce replaced it, and
`kestrel send --resume ID` then answered for that one.

**How it showed.** A tester found it on `d95ecf9`, and it was older than that. A `send --once` was killed before it had written the key's record, and an equal plain `send` took the
same nonce. That was paid, but its command failed, and the nodes dropped its block. The first command ran twice more. The `--resume ID` that the error had advised then said `not paid by this command`,
and the receiver ended with 300 where 200 were meant. With a copy of the key, the same cause called an unpaid payment paid.

**The cause.** [Equal payments with one nonce share an id](bug-resume-of-an-equal-payment.md), and the record kept an unproven payment only against earlier nonces.

**The fix.** It is kept against any other payment whose nonce is not later. That other payment needs no record: it has its file, and its nonce is used.

**The cost.** None.

**The test** is `an_equal_payment_does_not_displace_one_whose_outcome_is_unproven`, which failed without the fix.
