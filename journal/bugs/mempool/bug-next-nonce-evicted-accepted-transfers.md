# A sender's next nonce evicted transfers that had been accepted

> **Replaced** for the pool's bound. See [One order in the outbox](../../mempool/one-order.md).

**In a full pool, or past twice a sender's bound, queued transfers gave way to their sender's next nonce, against P98.** Nothing that is queued is evicted now.

**Who found it.** It was the recorded cost of [the fix that lets the next nonce in](bug-later-nonces-shut-out-the-next.md), and had an expected failure.

**Cause.** We had held that the pool's bound must never be passed, so that either the next nonce stays out or another leaves.

**Fix.** A batch with the next nonce may pass the pool's bound as it already could its sender's, by `max_per_sender`. Beyond that it is refused. The next nonce alone always gets in.
A sender has only one, so that too is bounded. Later nonces that wait are parked after five blocks, and come back only within the plain bounds, so the extra room frees itself. The rule for evicting is deleted.

**Cost.** The pool can hold 16,384 more than its 600,000, and one more for each funded sender whose later nonces wait.

**Tests.** `the_next_nonce_gets_into_a_full_pool_and_all_that_was_accepted_stays` was the expected failure. It replaces three tests that asserted evictions.
