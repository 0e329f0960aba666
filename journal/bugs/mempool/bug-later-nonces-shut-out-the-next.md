# A sender's later nonces kept its next one out

**Transfers that were sent highest nonce first, again and again, never became final.** A batch that brings a sender's next
nonce may now exceed that sender's bound. It [no longer evicts](bug-next-nonce-evicted-accepted-transfers.md) as is told here.

**How it showed.** An independent tester (a model) sent 16,385 transfers of one key in that order every 10 s (I4). The batch
with nonce 0 got `sender_full` in all nine rounds.

**Cause.** Only parked transfers gave way, and sending a parked one again puts it back in the queue. The bounds of the whole
pool and of one address had the same flaw.

**Fix.** `crates/mempool/src/pool/outbox/room.rs` has one rule for all three bounds. The nonce must be the one that the node
knows to be next. If any lower nonce would do, a stranger could evict valid transfers with copies of their sender's old ones.

**Cost.** A transfer can be `evicted` without having been parked. Sent again, it applies.

**Test.** `the_next_nonce_takes_the_room_of_its_senders_furthest` fails with the fix taken out. In the tester's case all
16,385 are now final after 10 s.

## A batch was accepted and evicted at once

**How it showed.** An independent tester (a model) let nonces 1 to 16,384 wait, and sent 0 with the next 1,000. The answer was
`accepted: 1001`, but those 1,000 were never paid. It came with the fix above. Before that, the answer was `sender_full`.

**Cause.** The whole batch was let in for its lowest nonce, and the sender's furthest were then evicted, which were the batch's own.
The test asserted just that.

**Fix.** Nothing of the batch gives way, not even what the node held already. Such a batch may bring its sender to twice the bound, so
mostly nothing is evicted at all. Beyond that, or in a full pool, the sender's other transfers give way. If they are too few, the batch is refused.

Two other ways were rejected unbuilt. To refuse every batch that reaches beyond the furthest would shut the next nonce out again
if the batches are shuffled. To take a part of the batch would need a reason for rejection that older clients do not know.

**Cost.** One sender can hold twice `max_per_sender`. The pool's own bound is unchanged. In a full pool, the next nonce may have to come in a smaller batch.

**Tests.** Those in `crates/mempool/src/pool/tests/room.rs`. The one above now asserts that the batch stays.
