# journal/mempool

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Telling a leader the backlog before sending it](announcing-backlogs.md). A validator tells each coming leader how many transfers it has waiting, some turns before it sends any.
- [Credit, lanes and a queue for each client](credit-and-lanes.md). A node feeds one leader at a time, against that leader's credit, from one queue for each client's address.
- [Fees](fees.md). Genesis fixes two fees: one for every transfer, and one more for a transfer that creates an account.
- [Checking simultaneous payments as one batch](gathering-signatures.md). Clients' batches of under 64 share one check of their signatures, but only while all workers are busy.
- [A leader is sent one block, also behind a backlog](halves.md). Behind a backlog, the leader after next is sent one block's worth from one half of all senders, and the halves alternate by height.
- [A node keeps no payment that it cannot pass on](handing-on.md). A node that is not current and reaches no validator refuses payments.
- [Transfers that never apply](mempool-junk.md). Junk is transfers that will never apply.
- [One order in the outbox](one-order.md). A node serves first the transfers that have no gap before them, by age, and a transfer that fills a gap takes the place of the one that waits for it.
- [Overlapping calls to the next leader](overlapping-calls.md). A node sends the next leader what is new as often as that leader asks, without waiting for its last answer.
- [Sentries: a hidden node feeds one peer, which gives it room as its payments become final](sentries.md). A node that reaches few validators feeds its outbox to one upstream peer.
- [Signatures in the four lanes of AVX2](signatures-in-four-lanes.md). On processors with AVX2 and without AVX-512, batches of 24 or more are checked by arithmetic of our own, which has one point in each lane.
- [Checking transfers](signatures.md). Signatures of transfers are checked in batches, under the rules of ZIP 215.

## Replaced

- [Catching up with a backlog](backlog.md). A leader accepts only a few blocks' worth of forwarded transfers, builds its block early, and sizes a burst by how fast the quorum votes.
- [A transfer keeps its place](keeping-a-place.md). When a leader receives a second copy of a transfer, it keeps that transfer for longer, but leaves it at the same place in its queue.
- [A mempool for 30,000 transfers a second, and a fair backlog](mempool-backlog.md). A leader shares its block among the nodes that forward transfers to it, in proportion to their backlogs.
- [Getting transfers to the leaders](mempool-forwarding.md). The node that accepts a transfer is responsible for it until it is final.
- [Why 300 one-core validators do not drain a backlog](slow-leaders.md). A node no longer offers a leader transfers that the leader has no room for.
