# Bundles that lapsed together froze a node

**Entries now leave the outbox together, and each sender is lined up once.** A full pool lapses in under 50 steps for each bundle, where it took thousands.

**How it showed.** An independent tester (a model) had four funded accounts post more bundles than the next blocks could hold, all with one deadline. Two validators then froze for 7 to 41 s, and the chain with them.
It also took no funds: about 22,000 rivals of one nonce, from two keys without an account, froze a validator for 22 to 37 s.

**Cause.** `drop_lapsed` lined a sender up anew after each bundle that it removed, and that walks the sender's whole line. With 16,384 bundles it is 134 million steps. It ran under the pool's lock, on the task that applies final blocks.

**The obvious fix was not enough.** Lining up once leaves two more quadratic costs in the same call, which we found by reading. Each removal searched the nonce's rivals one by one, and then moved up to half of the sender's list.

**Fix.** We went through every loop under that lock whose length a client controls.

| Walk | Now |
|---|---|
| Lining up after each lapse | Once for each sender, and anew only if a lapse has cut the line. So one lapse a block costs no walk either |
| Finding an entry among its rivals | A binary search. An entry notes when it passed its rivals, which keeps the list sorted |
| Moving the list for each entry that lapses, expires or is evicted | One pass for each sender (`outbox/leaving.rs`) |
| A rival that passes | Moves past its own rivals, and not through the list |
| The recipients of all rivals, for a recheck | 2,048 at most. A bound by the caller's own limit failed `a_stranger_cannot_keep_a_correction_back_with_the_overdrafts_before_it`, which asks for nine |
| Summing all clients' queues for each request, and for each saved transfer at a start | Running sums (`outbox/queues.rs`) |
| Finding the client with the most early transfers, for each eviction | An ordered set |
| A sender's parked transfers, for each request of one transfer | Only when the pool or the sender is full, and only up to that nonce |
| Every sender's list after a jump | Only those of senders with something parked |

**What stays.** All of these are linear, and *reasoned*:

- Each tick of forwarding still visits every client's queue. That needs an order of the queues that outlasts a turn, as does the bug that a backlog is served in the order of addresses.
- A gap that opens or closes moves the later nonces of its sender, 16,384 at most.
- A jump marks every sender as unread, and wakes all that is parked. Clients cannot cause a jump.

Tests: `mempool/src/pool/tests/steps.rs` counts lookups, moves and visits, and so does not depend on the machine's speed.
