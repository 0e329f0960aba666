# A payment stayed in doubt although the block that used its nonce was kept

**Past a dropped block, the clients read only the newest 256.** They now read all that are kept.

**How it showed.** It was [left open](bug-payment-that-outwaited-the-history.md#what-stays-open) for its cost, with an expected failure.

**Fix.** The search finds the oldest kept block by doubling and then halving its step, and reads upwards. It stops at the sender's first transfer with that nonce or a later one, so a key
that is in use ends it soon. An index by sender and nonce would spare the reading, but only within the blocks that a node indexes.

**Cost.** If the payment's own block is gone and its key has been idle since, each run of its command downloads the whole kept history in vain, and holds the key's lock meanwhile.
The key's next `send` still reads only the newest 256 for an earlier command's payment, so an old `--no-wait` does not hold up a new payment.

**Test.** `a_rival_is_found_in_any_block_that_is_kept` was the expected failure.
