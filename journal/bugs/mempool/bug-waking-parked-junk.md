# A few bytes woke all the junk that a node had parked

- **Decision.** Parked transfers wake a few at a time, and only those that become final wake more.
- **Main figure.** Under the attack, payments took 8 to 21 s. The first now takes 7 s, and the later ones 1 s.
- **Status.** Fixed for junk that is parked. [A later fix](bug-junk-delays-other-clients.md) holds back new junk too, but
  its first wave still queued ahead of a node's busy clients, which [a queue for each client](../../mempool/credit-and-lanes.md) has since ended.

**How it showed.** In the audit of `59d6e77`, a stranger with 19 units of money sent a node 300,000 transfers that
lacked their first nonce. It then sent one of each account again, twenty times a second, which is 55 KB a second. Honest
payments through that node took 8 to 21 s, and up to 35 of 39 submissions got 429.

**Cause.** The node parks transfers that do not apply. Any transfer from a client woke all of its sender's later ones,
and so did any payment to that sender. They then stood in the outbox for four more blocks.

**Fix.** A parked transfer that is sent again wakes only itself, and a new one wakes one other. A final transfer wakes
eight of its sender's and eight of its receiver's. So a run that applies grows eightfold with each round, and junk does
not grow. The one exception is a sender's missing next nonce, which wakes the whole run behind it. That works once,
since it is parked with that run if they do not apply.

To wake only unbroken runs of nonces would not have been enough: a run can be unbroken and lack funds.

We ran the attack again. One of 56 submissions got 429, and 54 payments were final in 60 s. The first took 7 s, since it
waited for the 43 MB of new junk to be parked.

**New junk.** The outbox is one queue, which each leader is sent from the front. So the transfers of a client that has
at most 16 waiting now also [go out of turn](../../../docs/network.md#the-service-mempool). One address sent a follower 4,000
new junk transfers a second, while another made one payment after another for 32 s. These are the times until final, in
debug builds on four shared cores, from two runs with four validators and one with ten:

| Validators | Before | After |
|---|--:|--:|
| 4 | 5 to 9 s | 2 to 7 s, and 3 s from the fourth payment on |
| 10 | 5 to 6 s | 2 s |

**What remained.** A busier client still waits behind the junk. So does everyone if 16 addresses take all 256 places for
sparse clients, or if all clients come through one proxy. A node's own block still follows the outbox's order. And in a
small set a leader still holds the junk from its last turn, which stands ahead of whatever comes next. To cure those,
both the outbox and each leader's queues would have to be divided by client.

**Cost.** A sender with 16,000 transfers that wait for funds needs five rounds of forwarding once it is paid, where it
needed one.

**Tests.** `crates/mempool/src/pool/tests/waking.rs`. Its last test shows what remains, and is expected to fail. So is
the last of `crates/mempool/src/route/tests.rs`, and the two before that one test the sparse clients.
