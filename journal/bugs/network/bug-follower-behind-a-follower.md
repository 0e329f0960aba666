# A follower behind a follower swallowed transfers

- **Decision.** A node that cannot reach the leaders hands its outbox to its peers, one after another. They *adopt* what
  would apply, and forward it as their own.
- **Main figure.** A payment through such a follower never became final. It now does.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, a firewall let a follower reach only one other follower. It was ready and
complete, accepted a transfer and warned of nothing. That broke the promise `transfers`, which allows a quorum to be
reached through an honest peer.

**Cause.** Transfers went only straight to the coming leaders.

**Fix.** [The service `adopt`](../../../docs/network.md#the-services-carry-and-adopt), which also carries changes of the set. We ran the
audit's script again, and its payment was final.

To relay the calls to the leaders would have needed no state. But a leader shares its block by its callers' addresses,
so any stranger could then have sent junk under the address and the pass of every validator. With adoption, the peer
answers for what it sends:

- **Junk.** It reads the account of every sender, and takes a transfer only if that would apply. The first rule for
  this [was too weak](../mempool/bug-adopting-junk.md).
- **Fairness.** Adopted transfers have a small room in the outbox, in equal parts by address. A node's own clients are
  not held back for them.
- **Loops.** A transfer that is in the outbox or parked is not adopted again, so it goes round a loop once.
- **Amplification.** The caller sends to one peer at a time. The peer forwards a transfer as it would a client's.
- **Liars.** The caller goes on to its next peer every 3 s, and starts again from the front of its outbox.

**Cost.** A new service on the state port. Such a follower passes on 128 transfers for each round trip to its peer, and
has at most 4,096 there at a time. Each peer that passes nothing on delays them by 3 s. Whoever has funds can add 4,096
transfers to any node's outbox, or 20,480 with many addresses.

**Tests.** `a_follower_that_reaches_only_followers_gets_its_transfers_and_changes_to_a_leader` and the test after it, in
`crates/mempool/tests/network.rs`; `crates/mempool/src/pool/tests/adoption.rs`; and the last two tests of
`crates/mempool/src/route/tests.rs`.
