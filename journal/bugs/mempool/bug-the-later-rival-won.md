# Of two transfers with one nonce, the later won half of the time

- **Decision.** Transfers of one sender with one nonce, which are called *rivals*, keep their order of arrival,
  and a node forwards only the first of them.
- **Main figure.** The later of two won in 58 of 100 pairs. After a first fix it still won in 4 of 541 under faults.
- **Status.** Fixed, in three steps. The third removed the cause, and has a model test.

**How it showed.** `docs/api.md` promises that the later does not replace the earlier. The audit of `59d6e77` sent 100
such pairs to one node, with no fault, from senders that had paid lately. No money was lost, since only one of each pair
was paid.

**Cause.** A sender's transfers were sorted by nonce and then by id, which is a hash.

**First fix.** They are sorted by nonce and then by their position in the pool, which only grows. So a rival is still
found by a binary search, however many a sender signs. A rival that is parked wakes when a later one comes, and stays
ahead of it. We ran the same 100 pairs again, and the earlier won each.

**That was not enough.** The check from outside of `5ab6c35` saw the later become final in 4 of 541 checks, during halts
and partitions, when both transfers waited together. Its client also sends the earlier again through other nodes. We did
not trace those cases, but found two ways in the code, and a test shows each.

- The node forwarded both. If the leader was then sent the earlier by a client, that one moved to the leader's own
  queue, and the later had its turn first. A leader cannot make a transfer wait for a rival in another queue, since
  [a stranger could then keep it out](bug-squatting-on-a-sender.md).
- The earlier could be parked for a missing nonce while the later was too young for that. It then woke behind the later.

**Second fix.** A node neither forwards nor hands over a transfer while a rival stands ahead of it in its outbox. The
later goes on once the earlier is parked or dropped. A rival that a peer forwarded holds nothing back. And when a
transfer is parked, so are its later rivals that do not apply either.

The order is that of one node. Rivals that are sent to different nodes have none, since nobody knows which came first.

**That was not enough either.** A tester of the promises parked two rivals at one node of `13e0537`, with no fault, and
sent the earlier again. The later won in 16 of 16 cases. It also won in 6 of 6 when a third rival came instead. The
order of rivals was still their position in a queue, and every move between the outbox and the parked transfers gave a
new position. So whichever rival moved alone went behind the others.

**Third fix.** Each transfer gets a *rank* when it first arrives, and keeps it wherever it moves. Of its clients' rivals,
a node forwards or puts in its own block only the first in rank. That holds while the first is parked too, so it no
longer matters which of them wake, or in what order. The rule that parked later rivals together is gone.

One thing changes the order. If a recheck finds that the sender can pay for a later rival and for none before it, that
rival goes first, and stays first. Otherwise an overdraft would block its own correction, and anyone who had seen the
overdraft could put it back in front. A transfer that has expired or was evicted has lost its rank.

**Cost.** A valid transfer that follows a rival that does not apply, at the same node, waits for a recheck, now also at
a leader. That takes at least four blocks, and the node must be able to read the sender's account. A held transfer
takes eight more bytes. To choose 50,000 candidates took 7.6 ms instead of 6.6 ms, in one run of a test build. A leader
whose own outbox is flooded with 288,000 rivals takes 130 ms instead of 15 ms to pass over them, until they are parked.

**Tests.** These are in `crates/mempool/src/pool/tests/rivals.rs`. `the_earlier_of_two_rivals_comes_first` shows the first
fix. `the_later_of_two_rivals_does_not_win_at_a_leader_that_is_sent_the_earlier_again` and
`a_younger_rival_does_not_pass_one_that_is_parked_for_a_missing_nonce` failed without the second.
`a_parked_rival_stays_first_when_it_is_sent_again_or_a_third_comes` failed without the third.

The model test in `model.rs` beside it runs 1,000 seeded sequences of sends, resends, blocks, jumps and rechecks. Before
the third fix, a later rival won without right in 302 of them. Now none does, nor did any in one run of 60,000.
