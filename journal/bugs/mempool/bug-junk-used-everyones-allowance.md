# One stranger's junk kept saved payments from being settled

**The allowance for batches that fail the mempool's sample went to whoever came first.** It is now shared by origin, and a
batch whose nonces the sample shows to be used needs none of it.

**How it showed.** An independent tester (a model) restarted a node and sent two saved payments again, while another address
posted junk (I12). They got "the mempool is full" for 30 s, in place of a receipt and a conflict.

**Cause.** A used nonce fails the sample as junk does. Such batches had one counter of 1,024 transfers a block for all callers.
And a refusal threw away the nonces that had just been read, so each retry began anew.

**Fix.** The counter is now an `Allowance`, for clients and for peers. That is a `FairShare` with room for pieces that take
seconds of the rate: one batch is four blocks' worth, which overruns the ceiling of a `RateLimiter` for everyone. A refusal keeps
the sampled nonces, and a batch that they settle is answered. That also holds behind a proxy, where payer and stranger have one address.

**Cost.** The rate is the same. Several addresses can get ten blocks' worth ahead of it at the API, where five was the most, and 34
at the state port, where it was 17. Beside junk from its own address, a batch of many senders needs about one try for every four.

**Tests.** `a_strangers_junk_leaves_room_for_anothers_batch_whose_funds_are_yet_to_come` and
`a_used_nonce_is_told_even_beside_junk_from_the_same_address` in `crates/mempool/tests/network.rs` fail with the fix taken out.
The tester's case passes.
