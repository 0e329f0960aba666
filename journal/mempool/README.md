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

## Bugs

- [A stranger could have every validator forward its junk](bug-adopting-junk.md). A node adopts a peer's transfer only if it would apply after its sender's others, with all fees.
- [Bug: backlogs that were only claimed held a leader's credit](bug-claimed-backlogs-held-the-credit.md). While a draft runs dry, a peer also gets credit for the part of the block that it has really supplied.
- [Bug: a block that came early ended the turn before its own](bug-early-block-ended-the-turn-before.md). The pool ignores a valid block for a later round than the first whose proposal is still to come.
- [Paying an empty account under protocol 1 needed the fee in hand](bug-empty-account-needed-the-fee.md). A valid payment was parked if its sender did not hold an account fee that it would not be charged, against P23.
- [Idle nodes called their mempools full, to a client that sent final transfers again](bug-final-batches-refused-as-full.md). A batch that is mostly final counts as junk, and beyond 1,024 such transfers a block its address gets `mempool_full`.
- [A peer could have its signatures checked without end](bug-forged-batches-checked-for-free.md). Signatures that a peer makes a node check in vain now count against the allowance for junk, and beyond that the peer is refused until the next final block.
- [Junk from hundreds of addresses, or from a client's own, delays it](bug-junk-from-many-addresses.md). Open, against P42.
- [One stranger's junk kept the room for adoption tiny for every peer](bug-junk-shrank-every-peers-room.md). For one fee an hour, a stranger could hold a follower that depends on a node to 64 transfers in each pass.
- [One stranger's junk kept saved payments from being settled](bug-junk-used-everyones-allowance.md). The allowance for batches that fail the mempool's sample went to whoever came first.
- [A sender's later nonces kept its next one out](bug-later-nonces-shut-out-the-next.md). Transfers that were sent highest nonce first, again and again, never became final.
- [A sender's next nonce evicted transfers that had been accepted](bug-next-nonce-evicted-accepted-transfers.md). In a full pool, or past twice a sender's bound, queued transfers gave way to their sender's next nonce, against P98.
- [A paid transfer was later called `dropped`](bug-paid-transfer-called-dropped.md). The note that a transfer was evicted outlived the note that it was final.
- [A later equal payment replaced one that was parked](bug-parked-payment-replaced.md). A parked transfer now keeps its signature if an equal one is sent to the same node.
- [Clients that resent kept the chain below its load](bug-resending-sustains-a-backlog.md). Behind a backlog, a node looks at only 4,096 more transfers a second, and refuses the rest with 429 before it hashes them.
- [A stranger could keep a busy sender out of every block](bug-squatting-on-a-sender.md). A leader drops nothing from one peer because of what another sent.
- [Three ways to block the front of a queue](bug-the-front-of-a-queue-was-blocked.md). A known overdraft counts as a gap.
- [Of two transfers with one nonce, the later won half of the time](bug-the-later-rival-won.md). Transfers of one sender with one nonce, which are called rivals, keep their order of arrival, and a node forwards only the first of them.
- [Junk could pass the sample by using up the reads for it](bug-unread-senders-counted-as-funded.md). A sender whose account was not read counted as funded, also if the junk itself had used up the reads.
- [Valid transfers stayed parked](bug-valid-transfers-stayed-parked.md). A recheck judges a sender's parked rivals too, and wakes the first that applies.
- [Payments that waited for another height counted as junk](bug-waiting-payments-counted-as-junk.md). Under protocol 1, a node whose clients paid empty accounts of genesis lost its turns at the leaders, for all its clients.
- [A few bytes woke all the junk that a node had parked](bug-waking-parked-junk.md). Parked transfers wake a few at a time, and only those that become final wake more.

## Replaced

- [Catching up with a backlog](backlog.md). A leader accepts only a few blocks' worth of forwarded transfers, builds its block early, and sizes a burst by how fast the quorum votes.
- [A later transfer replaces an earlier one that lacks funds](bug-correction-replaces-an-overdraft.md). At one node, a transfer that lacks funds loses its nonce to a later one that has them, against P24.
- [One client's junk delayed the others for as long as it was sent](bug-junk-delays-other-clients.md). For an hour after a node has parked much junk, it forwards only a window of each client's transfers.
- [A transfer keeps its place](keeping-a-place.md). When a leader receives a second copy of a transfer, it keeps that transfer for longer, but leaves it at the same place in its queue.
- [A mempool for 30,000 transfers a second, and a fair backlog](mempool-backlog.md). A leader shares its block among the nodes that forward transfers to it, in proportion to their backlogs.
- [Getting transfers to the leaders](mempool-forwarding.md). The node that accepts a transfer is responsible for it until it is final.
- [Why 300 one-core validators do not drain a backlog](slow-leaders.md). A node no longer offers a leader transfers that the leader has no room for.
