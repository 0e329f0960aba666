# A sender's later nonces kept its next one out

**Transfers that were sent highest nonce first, again and again, never became final.** A batch that brings a sender's next
nonce now takes the room of that sender's furthest.

**How it showed.** An independent tester (a model) sent 16,385 transfers of one key in that order every 10 s (I4). The batch
with nonce 0 got `sender_full` in all nine rounds.

**Cause.** Only parked transfers gave way, and sending a parked one again puts it back in the queue. The bounds of the whole
pool and of one address had the same flaw.

**Fix.** `crates/mempool/src/pool/outbox/room.rs` has one rule for all three bounds. The nonce must be the one that the node
knows to be next. If any lower nonce would do, a stranger could evict valid transfers with copies of their sender's old ones.

**Cost.** A transfer can be `evicted` without having been parked. Sent again, it applies.

**Test.** `the_next_nonce_takes_the_room_of_its_senders_furthest` fails with the fix taken out. In the tester's case all
16,385 are now final after 10 s.
