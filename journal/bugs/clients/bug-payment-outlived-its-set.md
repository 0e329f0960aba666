# An open payment could not be settled once its set had expired

**Both clients now prove a payment's block by the headers from the newest set, so a payment of any age is settled from today's checkpoint.**

**How it showed.** It was a documented limit, with an expected failure. A `--once` payment that stayed open for a trusting period, in which the set changed,
failed with "no longer trusted". Only `--accept-expired` got on, which trusts retired keys. In the two libraries, any payment from before the checkpoint stayed open.

**Cause.** The search for a payment demanded the certificate of the block's own set. So `send` built a second client from the set in the payment's file, and checked that its handovers led to the checkpoint.
But since [retired sets' blocks need linking](bug-receipt-from-a-retired-set.md), that certificate adds nothing.

**Fix.** The search takes blocks as `watch` does. The second client and its check are deleted, and so is the planted bug for that check. The file still holds its set, so that a command from an older checkpoint believes no retired keys.

**Cost.** None was seen. The second client fetched the same headers.

**Tests.** `an_open_payment_whose_own_set_has_expired_is_settled`, which was the expected failure, and in TypeScript `a payment from before the checkpoint is settled by the block that headers link to that`.
