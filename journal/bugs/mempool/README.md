# journal/bugs/mempool

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A stranger could have every validator forward its junk](bug-adopting-junk.md). A node adopts a peer's transfer only if it would apply after its sender's others, with all fees.
- [A bundle above a lowered limit held its nonce for ever](bug-bundle-above-a-lowered-limit-held-its-nonce.md). A bundle that no block had room for any more stayed `pending`, and no cancel passed it at that node.
- [Bug: backlogs that were only claimed held a leader's credit](bug-claimed-backlogs-held-the-credit.md). While a draft runs dry, a peer also gets credit for the part of the block that it has really supplied.
- [Bug: a block that came early ended the turn before its own](bug-early-block-ended-the-turn-before.md). The pool ignores a valid block for a later round than the first whose proposal is still to come.
- [Paying an empty account under protocol 1 needed the fee in hand](bug-empty-account-needed-the-fee.md). A valid payment was parked if its sender did not hold an account fee that it would not be charged, against P23.
- [Idle nodes called their mempools full, to a client that sent final transfers again](bug-final-batches-refused-as-full.md). A batch that is mostly final counts as junk, and beyond 1,024 such transfers a block its address gets `mempool_full`.
- [A peer could have its signatures checked without end](bug-forged-batches-checked-for-free.md). Signatures that a peer makes a node check in vain now count against the allowance for junk, and beyond that the peer is refused until the next final block.
- [Junk from hundreds of addresses, or from a client's own, delays it](bug-junk-from-many-addresses.md). Open, against P42.
- [One stranger's junk kept the room for adoption tiny for every peer](bug-junk-shrank-every-peers-room.md). For one fee an hour, a stranger could hold a follower that depends on a node to 64 transfers in each pass.
- [One stranger's junk kept saved payments from being settled](bug-junk-used-everyones-allowance.md). The allowance for batches that fail the mempool's sample went to whoever came first.
- [Bundles that lapsed together froze a node](bug-lapsing-bundles-froze-a-node.md). Entries now leave the outbox together, and each sender is lined up once.
- [A sender's later nonces kept its next one out](bug-later-nonces-shut-out-the-next.md). Transfers that were sent highest nonce first, again and again, never became final.
- [A sender's next nonce evicted transfers that had been accepted](bug-next-nonce-evicted-accepted-transfers.md). In a full pool, or past twice a sender's bound, queued transfers gave way to their sender's next nonce, against P98.
- [A validator's own block confirmed its fast clock](bug-one-fast-clock-rejected-payments.md). The mempool now ends a deadline only by its own clock and the newest blocks of two different leaders.
- [A paid transfer was later called `dropped`](bug-paid-transfer-called-dropped.md). The note that a transfer was evicted outlived the note that it was final.
- [A later equal payment replaced one that was parked](bug-parked-payment-replaced.md). A parked transfer now keeps its signature if an equal one is sent to the same node.
- [Clients that resent kept the chain below its load](bug-resending-sustains-a-backlog.md). Behind a backlog, a node looks at only 4,096 more transfers a second, and refuses the rest with 429 before it hashes them.
- [A stranger could keep a busy sender out of every block](bug-squatting-on-a-sender.md). A leader drops nothing from one peer because of what another sent.
- [A slow validator checked the signatures of long-final blocks while the chain waited for its vote](bug-stale-signatures-held-up-a-needed-vote.md). Checks of signatures queued without a bound, and none was ever given up.
- [Three ways to block the front of a queue](bug-the-front-of-a-queue-was-blocked.md). A known overdraft counts as a gap.
- [Of two transfers with one nonce, the later won half of the time](bug-the-later-rival-won.md). Transfers of one sender with one nonce, which are called rivals, keep their order of arrival, and a node forwards only the first of them.
- [Junk could pass the sample by using up the reads for it](bug-unread-senders-counted-as-funded.md). A sender whose account was not read counted as funded, also if the junk itself had used up the reads.
- [Valid transfers stayed parked](bug-valid-transfers-stayed-parked.md). A recheck judges a sender's parked rivals too, and wakes the first that applies.
- [Payments that waited for another height counted as junk](bug-waiting-payments-counted-as-junk.md). Under protocol 1, a node whose clients paid empty accounts of genesis lost its turns at the leaders, for all its clients.
- [A few bytes woke all the junk that a node had parked](bug-waking-parked-junk.md). Parked transfers wake a few at a time, and only those that become final wake more.

## Replaced

- [A later transfer replaces an earlier one that lacks funds](bug-correction-replaces-an-overdraft.md). At one node, a transfer that lacks funds loses its nonce to a later one that has them, against P24.
- [One client's junk delayed the others for as long as it was sent](bug-junk-delays-other-clients.md). For an hour after a node has parked much junk, it forwards only a window of each client's transfers.
