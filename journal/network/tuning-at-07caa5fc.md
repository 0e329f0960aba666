# The tuning of consensus, the state port and the sync at `07caa5fc`

Every threshold of these heuristics at that commit, of which the manual keeps only the outline.

## Who is sent what

In a set of up to 20 validators, every validator sends its votes, and its erasure-coded shard of the block, to every
other. A larger set sends fewer messages:

- **Votes go to three collectors**, who send the certificate to all. Collectors are chosen anew for each view and kind
  of vote. If no certificate has come after 0.5 s, the vote goes to ten validators. After 1.25 s, or 1 s for a
  `nullify`, it goes to everyone.
- **Some votes go to everyone at once**: a leader's own `notarize` or `nullify`, and one vote of each validator that
  will lead within three views.
- **A block goes through about 60 relays at most**, or 150 if it is large. Each relay passes on one *piece* of several
  shards. A validator is sent a quarter more pieces than it needs. If it is still short after 0.2 s, it asks other
  relays, and in the end everyone. A validator relays only if it is among the first 75 in its own computation of the
  relays' order. It sends its piece to no more than 42% of the set, which is what an honest leader asks for.
- **The next leader is also sent the whole block**, so that it need not wait for the relays. This holds in sets of any
  size.
- **A validator does not lead in the first minute after its start**, as long as a third of the set has run for longer.
  The others also give it no work as a collector or relay. It counts the older validators that it is connected to, or
  has lately seen sign a certificate. With barely a third older, no new validator led in [seven
  runs](../runs/fault-runs.md#figures). It votes as usual. If the others do not skip its turn, it gives the turn up with a
  `nullify`.
- **Nor does it lead while its state is incomplete**, as long as 2f others are there and complete. Its blocks would be
  half empty, and the next ones too large. It says so in its keepalives. [The
  journal](../joining/resting-while-filling.md) has the figures.

A connection that has been quiet for 2 s (7.5 s among 300 validators) is pinged, and is dropped if no answer has come
3 s later. Both sides keep dialing a missing link. So a validator that cannot be dialed gets its links too, though more
slowly. A peer that sends more than 32 messages in one block time is not read until it is back within that rate.

Collectors and relays are trusted with nothing: bad ones cost time. A vote's event is reported when it first leaves,
whoever it goes to. [journal/consensus/collectors.md](../consensus/collectors.md) has the reasons.

## Hints

The next leader begins its block when the parent arrives. It looks into its mempool at least every 0.25 s, and reads the
accounts that are new. It proposes only transfers whose accounts it has read. With each read it sends a *hint*, which
has the first 8 bytes of up to 8,192 keys, signed with its mesh key. The other validators read those paths from their
disks, or fetch them from peers, before the proposal exists.

The leader after next does the same for the transfers of both coming blocks. If the next leader sends no hints, these
*early hints* take their place.

- **A hint binds nobody.** No vote depends on one, and a validator loads whatever else a block needs when the block
  arrives.
- **A validator takes hints** for its own view and the next eight, each only from that view's leader. A view may have 32
  hints. Together they may name four times the keys of the largest recent valid block, and always 8,192. The rest are
  dropped. A peer that sends a malformed or forged hint is shut out for 10 s.
- **It reads a view's hints from the opening of the turn before**, three at a time, and only until the view's block is
  here. Reading stops while a block is being hashed. A read that is under way is dropped if the block lacks most of its
  keys.
- **In a set of over 20** the validators form groups of about the square root of their number, by the remainders of
  their indices. The leader sends a hint to one member of each group, who checks it and passes it on to the others.

A leader whose turn comes without notice, as after a timeout, reads for up to 0.2 s. Reads that are under way hold up
any block by at most 0.15 s more. [journal/joining/hints.md](../joining/hints.md) has the reasons and the figures.

## Timing

A block is due every second, and lost time is made up with blocks 0.7 s apart, for up to 8 s lost. A view
times out after 1.5 s without a proposal, or 3 s without a notarization. A leader that for 4.5 s has neither been heard
nor signed a certificate is skipped at once.

A block holds at most 40,000 transfers, and no more than the best of the last four proposals suggests:

- Each proposal of at least 2,000 transfers suggests its own size plus 2,000, scaled by how well it met three deadlines.
  It has 1.2 s to follow its parent, 0.45 s for this validator to execute it, and 0.75 s for a quorum to vote for it. In
  a set of over 20, the last deadline rises to 0.9 s as more validators are absent.
- The scale is at most 1.5, and at most 1.1 while any of the four was late. So a faulty leader can slow the growth of
  blocks, but cannot shrink them below the other leaders' recent ones.
- A leader that sends no block suggests nothing, and neither does a halt.
- A new chain may make full blocks until one is late, or until it has made four.
- From the fourth leader in a row whose view times out with no block, each such leader halves the size of the next block
  only.

Within that size, **flow control** keeps a backlog from making the slower validators late.

- **Windows.** Each validator fits the delay of its recent votes to the size of their blocks. Its *window* is the number
  of transfers that it could vote on in 0.35 block times, and is zero before its first vote. After each view it sends
  that number, as 4 bytes on a channel of its own, to the next three leaders. A leader keeps to the least window that it
  has heard in the last four blocks, and to 1.5 times the mean of those blocks.
- **The floor.** No window counts below 1.2 times the *usual load*, which rises once 21 of the last 60 blocks with
  transfers have exceeded it, and falls only if none has reached it. A leader that has heard no quorum's windows keeps
  to the floor. So against any one validator's will, blocks grow by a fifth every 21 blocks, however large the
  backlog. If they are too short for that, a backlog raises the floor by a fifth every 30 blocks, to at most three times
  the usual load.
- **Early blocks.** While lost time is made up, blocks come down to 0.7 s apart, and the limit shrinks in the same
  proportion.
- **The assured load.** The floor is never under the leader's setting `assured_load`, by default 2,000 transfers. A load
  above it that rose within the last 21 blocks is not yet the usual one, so a validator that joins then can hold blocks
  below it.
- **Starts.** The first four blocks with transfers on a new chain may be full. A validator that restarts later takes
  the newest final block for the usual load.

[The journal](../consensus/flow-control.md) has the reasons.

A block's timestamp is its leader's clock, and has no effect on the timestamp or the timing of any other block. A
validator holds back its `notarize` for a block stamped over an hour ahead until a quorum has notarized it. No clock
holds back a `finalize`.

Validators' clocks may differ by up to an hour. The engine's timers run on the monotonic clock, so no step of the wall clock moves them.

The timeouts are in [`params.rs`](../../crates/consensus/src/params.rs), with what each follows from.

## Calls

A call is one HTTP/2 exchange over plain TCP, with prior knowledge: `POST /SERVICE` with a binary body, answered by 200
and a binary body. Resetting the stream cancels the call. A caller keeps up to three connections to a peer, one for each
*lane*, so that the fill never queues ahead of a witness, nor a witness ahead of a query. Every request has four
headers:

| Header | Value | Otherwise |
|---|---|---|
| `kestrel-version` | the release, the oldest and the newest protocol that it speaks, and the one that it knows to be in force: `0.2.0 1 1 1` | 426, with the same header, unless both sides speak the newer of their two protocols in force |
| `kestrel-network` | the chain id, in hex | 421 |
| `kestrel-instance` | a number that the process drew at its start | 508 if it is the server's own |
| `kestrel-lane` | `urgent` or `bulk` | 400 |

A validator adds `kestrel-pass`: in hex, its mesh key and that key's signature, under `kestrel/pass/v1`, of the chain id
and the `host:port` that it is calling. The first pass on a connection is checked, and counts while its key is in the
newest set. Every other caller is a *stranger*. At a validator, a stranger's request for a witness is served as a query.

404 is an unknown service, 413 a request that is too large, and 429 a caller for which too much is buffered.

| Limit | |
|---|---|
| Request; reply | 4 MiB; 32 MiB, and less for most services |
| Calls at once on a connection | 128 |
| Bytes buffered for one inbound connection; for all | 48 MiB; 256 MiB |
| Inbound connections; a frame on one | 4,096, or a quarter of the limit on open files; 32 KiB |
| Frames of settings on a connection, from either end | 8 |
| Work for all strangers; for all validators | 3,000; 8,000 units a second for each core, up to eight |

An *origin* is a validator's key, or else an IPv4 address or an IPv6 /64. No origin has a fixed quota, so a whole
network may sit behind one address.

When the connections or the bytes run out, the origin that has the most loses a connection. A validator's connections
count only a sixteenth in that comparison.

One unit of work is a read, a call, 64 frames, or 2 KiB received. A new connection counts 2 units. A call to `head`
counts 1 more, one to `mempool` 2 more, one to `peers` 10 more, and one to `adopt` 52 more. Calls that arrive together
pass the limit one at a time. Work is added to its origin's *backlog*, and all backlogs together drain at the rate in
the table, in equal parts:

- Once their total passes one second, the origins that have the most are left unread. An origin whose own backlog would
  take 1.25 s to drain gets no new connection.
- Once the total passes 1.5 s, every caller waits in one queue. The first 512 bytes of a connection are read out of
  turn, so that a pass is seen, but the call in them waits.
- A connection that has waited 2 s is closed.

A caller pings every 5 s, and after 1.2 s of silence while a call waits. With no byte back in 1.8 s (5 s on the
bulk lane) the connection is dead. A dial starts a fresh attempt every 500 ms, so a healed link is noticed that
soon. A connection outside the working set is closed after 30 s without a call.

A peer that was dialled may send only what it was asked for: the largest reply of each call, and a few frames for each
call and ping. Beyond that it is hung up on.

**For operators.** Kestrel asks for BBR on both ports, and for a 4 MiB receive buffer on the state port. It
[warns](../../docs/runbook.md#check-the-host) if the kernel refuses. [deploy/90-kestrel.conf](../../deploy/90-kestrel.conf) has the
settings.

## Slow links and odd hosts

These rules hold for the mesh too.

- **A full link.** An overdue reply is neither asked of another peer nor given up while its connection *keeps pace*. It does
  if a reply is arriving on it at a quarter of the fastest connection's rate, and such connections together have a quarter of the link's
  *capacity*. The capacity is the highest rate over 200 ms, and 100 Mbit/s at first. It is halved whenever two
  connections are late together, or a reply that was arriving is given up. So a peer that is silent or drips gains no time, and several that drip
  [a little](keeping-pace.md#what-liars-gain).
- **A jammed link** is one on which most pings of the last 6 s took over 50 ms longer than their connections' best. Any share
  of it counts as keeping pace, and while blocks are arriving, consensus asks for a missing one only every 5 s. A reply
  that does not keep pace gets a grace of eight times that wait beyond 25 ms, and 2 s at most.
- **Late replies.** Consensus takes a block or a certificate however late it comes, and keeps a connection for as long as any
  bytes arrive on it.
- **Names.** Each dial starts a lookup, unless one is under way. If that fails or takes over 100 ms, the name's last addresses
  are used. A first lookup may take any time. Failures are logged once, and the addresses are not kept across a restart.
- **Addresses.** By default both ports listen on `[::]`, which is every address of IPv4 and, if the machine has it, of IPv6.
- **Lost large packets.** If a connection falls silent after only short messages, and its replacement does so too within
  12 s, the node logs a warning. For an hour, connections that it dials to that address then use segments of 1,200 bytes.

## A crowd of followers

A node is *crowded* once six callers without a pass have called it within 6 s. From then on:

- All validators together have 24 slots. In a larger set one of them moves to another validator with every second block.
- All validators together give such callers 170 times the size of a block each second, and at least 75 MB, each an equal
  part. That is 370 MB a second at 15,000 transfers. Every reply counts. Beyond it the bulk lane is refused: the fill is
  `busy` for 100 ms for each caller present, and `blocks` is empty.
- Origins share that rate equally, and urgent replies take at most three quarters of it. An origin that is refused
  though it has had nothing lately gets a turn of half a second. Turns come in order, one every 2 s.
- A follower has no such rate. Each asker times a probe, and leaves a follower that serves others too alone while the
  queue on its link is over 80 ms.

A follower prefers other followers for its fill and its history, and in a crowd it divides what it asks of validators
among as many as it can. If it is incomplete and got a block from a follower, it calls the service `executed` of each
follower in its working set. The request is the height (8 bytes). The reply is `1` once the server has executed that
block, to one caller every 60 ms, or `0` if it has skipped it, is three blocks past it, or 2 s have gone by. The
follower asks the first that says `1` for the whole witness. After 1.2 s, or 0.3 s if it is behind, it asks validators.

A node starts consensus only once it is a validator, or a final block adds it. Until then it only holds its mesh port
open, so that governors can test it.

## Being current

A node answers queries only while it is *current*, and a validator signs nothing before a poll has held for it. The
only evidence is a **poll**. The node draws a random nonce, and a quorum of validators attests that they know
of nothing final above some height.

A poll gives a *lease* of 3.5 s, counted on the monotonic clock from the drawing of the nonce. The lease takes effect
once the node's tip has reached the attested height, and every header that the node had verified by the end of the poll.
No timestamp and no wall clock plays a part.

- A validator's own attestation counts like any other. Fewer than a quorum never suffice, even to renew a lease: f liars
  and f honest validators that are cut off would agree on an old head for ever.
- Also f + 1 of those that attested, itself included, must not be blank. A [newcomer](../consensus/newcomers.md) is not, until its set has made a block.
- An attestation for a height that no certificate proves does not count.
- A validator is *undecided* while a block above its tip may be final on its vote. Its attestations are then
  *provisional*, and make nobody current. Every quorum has an honest voter of each final block, so nobody can be kept
  current behind one. It is undecided:
  - from 1 s after each `finalize`, until its tip has that height;
  - from its start, until its tip is at the [high water](../../docs/consensus.md#after-a-restart), above which no earlier process
    can have signed a `finalize`. That holds also after an old or an empty disk;
  - from before any vote for the last block of its set, until its tip has that height. This is marked on disk.
- A validator that has restarted may begin to vote on provisional attestations, and is then no longer blank. No relay
  passes those on, so until it may vote it asks directly, at least every 3.5 s.
- The state that answers may trail the tip by three blocks, but must have reached the height of a poll from the last
  4.5 s.

While less than a quorum is in touch and decided, nodes answer only with `?stale=true`. So after a restart of over f
validators, answers may have to wait for the next block.

About 12 validators are **aggregators**, and ask the others directly. In a set of up to 12, all are. Each validator
draws for that in private, with a chance of 12 in n, so no key or block decides it. The others learn of an aggregator
because it asks for their attestation, and forget it after 2.25 s of silence. A validator draws again after 30 to 90 s.
That term is a tenth as long while it knows of over 24 aggregators, and 2 s if it lost and knows of fewer than 6. The
metric `kestrel_poll_aggregator` shows the outcome.

Every other node polls through a *relay*, by calling its service `poll`. A validator prefers aggregators, and a follower
the validators in its working set. A relay that took over 1 s comes after the others for the next 5 minutes, and one
that failed comes last. Blocks play no part, so a late block ends no lease. A node acts on the lease that it has left:

| Left | The node |
|---|---|
| 2.25 s | asks a relay that was on time before. If it has none, it hedges at once |
| 1.25 s | *hedges*, every 500 ms: it asks a further third of the aggregators, and 4 other peers. A validator of a set of up to 32 also asks directly |
| 0.75 s | if it is a validator that lost its draw, also draws again: every 2 s at first, and in the end every 8 s |

A node whose polls have had no success for 1 s hedges too, whatever its lease, and after 1.5 s draws again, once a
second while its lease lasts. Its first poll is a hedge to 16 peers, and any node then also asks a set of up to 32
directly. It never has two calls open to one relay, and the first answer cancels the other calls.

So an answer is never from a height that had been overtaken for 5.5 s: the second after a vote, the lease, and the
second by which the state may trail.

## The service `mempool`

A node sends the transfers that it accepted to the coming leaders. The request is the `epoch` and `view` of a leader's
turn (8 bytes each), how many transfers wait in the caller's outbox (4), up to 32 changes of the set, and up to 16,384
transfers; each list has its count before it, in LEB128. The reply is the turn's status (1 byte. 0: coming, 1: over, 2:
this leader is not voting), how many transfers from the front need not be sent again (2), how many the leader wants for
this turn in all (4) and at once (4), and for how many milliseconds to gather the next batch (2).

A leader draws four of a call's new transfers. If fewer than half are funded and signed, it keeps only those that have
funds, and during a flood none. It still counts them as not to be sent again, since the next leader gets them anyway. A
transfer that a leader holds already keeps its place in line.

A leader has room for three of its largest blocks. A node's *outbox* holds the transfers that it has accepted and that
are not yet final. A leader divides its room, and its block, among the callers' addresses in proportion to their
outboxes, but gives none less than an equal part. So behind a backlog, the clients of all nodes wait about equally long.
A caller that lies about its outbox still leaves every other caller at least half of an equal share of the block. A
caller whose whole outbox fits in an equal share is served first.

A node greets a leader with an empty call four turns ahead, and again three turns ahead if its outbox holds over 64
transfers. The leader remembers such a validator's outbox for four blocks, so the shares are known before any is sent.
A call carries at most twice the outbox that the node last reported, or 64 transfers if that is more, so a sudden backlog
is also announced first. Beyond its share, a node sends a leader that is short only replacements for transfers that
have left its outbox.

Of a sender's transfers with one nonce, only the one that came first is sent. A later one takes its place once it is
dropped, or once the node has read that the sender can pay for the later one and for none before it. A leader takes from
a peer even what it has parked itself, under the same checks as a transfer that it has never seen.

The outbox is sent from its front. While it holds over 1,024 transfers, those of *sparse* clients also go out of turn.
Such a client is an address with at most 16 transfers waiting. Only a sender's earliest transfer goes so, for at most
eight blocks. They are 256 at most, and take at most every second place in a call.

For 3,600 blocks after about 1,024 transfers were parked within four, a node with several clients forwards only a
*window* of each address's transfers. That is an equal part of 256, and eight times the most that one recent block made
final of that address's. The rest [wait in the outbox](../bugs/mempool/bug-junk-delays-other-clients.md), and count as no
backlog. While they fill half of the pool, a batch that exceeds its window gets 429.

## What an asker does

### Getting the paths of a block or a query

A *load* gets the paths of a set of keys. It takes each path from the first source that has it: memory, another load
that is under way, the store, or peers.

- The paths of loads and of blocks stay in memory for 5 blocks.
- Paths that were loaded ahead of a block are stored only if a block uses them. Reading them pauses while a block is
  gathered, hashed or built.
- A block waits for another load only if it needs at least half of that load's keys. It then reads that load's unread
  keys on its own threads. If the store has them all, it waits no longer.
- Every 200 ms, a load checks whether the disk will take over 600 ms. If so, it also asks peers for what is still
  unread. If the peers win, loads go to peers first for 2 s, and after further wins for 8, 32 and 128 s. If the disk
  wins, no peer is asked for 2 s, and then for 8 s. Queries do the same.
- Queries that wait together share one read of the store, and one request. After a batch that needed a peer, the next is
  collected for 5 to 20 ms. Beyond 4,000 cold keys a second, queries are refused. Loads of many keys, such as a
  mempool's, have a limit of their own.

### Asking peers

The paths that come from peers are a *witness*. Each is requested by key, from where the asker's knowledge ends.

- A witness goes to up to 12 peers, those that are expected to deliver soonest. Each peer's part is cut into up to four
  *stripes* of about 1,024 neighbouring keys, or into more if a stripe would have over 4,096. Each stripe is one
  request, and is verified as it arrives.
- A late stripe is also requested from a second peer. It is late after two round trips, plus 50 ms, plus 30 µs for each
  key of the witness. It is also late once it has taken one and a half times as long as half of the stripes did.
- A stripe whose connection [keeps pace](ordinary-hosts.md#the-rule-in-detail-at-fae65c84) is not late, and a load goes on past its deadline
  for it, unless it is a query. Any other is given up a second after it is late.
- A witness of over 8,192 keys goes to at least three peers. After 250 ms, and then every 125 ms, one random missing
  stripe is also requested from a peer that has none. If that peer takes less time than the first one has already had,
  all the first requests count as late at once.
- After a refusal, a lie or a short reply, the rest of the stripe goes to another peer at once. Peers that do not know
  the root are asked by hash when nobody else is left.
- A peer that has failed is asked last, until it passes a trial request that nothing waits for. The wait before that
  trial doubles with each failure, from 0.5 s to 64 s. No peer is banned.
- At its start, a node that lacks state asks its first 12 complete peers for padding, to warm up the connections. A
  follower asks no validator for it.

### The fill

The *fill* downloads the rest of the state, under the newest final root. It takes the top of the trie first, and then
*chunks*, which are subtrees of about 4,000 leaves, starting from a random position.

- It runs freely once three votes in a row have taken under 700 ms, or 20 s have passed. Until then, it waits for 3 s,
  and stops at 40 MB.
- When two peers set flag `2`, other nodes are joining too. The fill then counts a peer as 150 ms farther away for
  each MB a second of its demand, and twice that if the peer is incomplete. For a witness the figure is 20 ms. A demand
  below the median counts as the median. A follower counts a validator as a second farther away for its fill.
- While its complete peers are busy, the fill stays at its position. Meanwhile it takes whatever parts incomplete peers
  hold, under the root of two blocks ago.
- After a jump, it repairs a subtree whose hash has changed in two round trips. It sends fingerprints of its cells, and
  then a digest of the old leaves of the cells that differ. The fewer cells differ, the larger the subtrees are, up to
  16 times the usual size.
- It gives up repairing a subtree, and fetches it whole, if two rebuilt versions fail to match the hash. With an
  incomplete peer it gives up after one, and asks for its holes. A rebuilt subtree that would have over 64 nodes for each
  leaf counts as one that fails to match.
- A peer that says that it lacks some of a part, and has failed at its last chunk, is also asked only for the *holes* of a
  chunk: one path into each of 128 of them and, for as long as that brings anything, into up to 4,096, for at most 2 s.
  If it does not have the asker's newest root, it is asked for the whole chunk. An asker with under an eighth of the chunk
  does this before any failure, and begins with its 8 largest holes. If the peer has something for half of those or of
  the 128, it takes the whole chunk. But within 30 s of its start, or of a whole chunk from a peer that holds all of that
  part, it asks for only 4 paths, and goes on only if 3 of them come in full.
- It asks for a chunk as for a repair if it holds a quarter of it, or if the peer says that it lacks some of that part.

Witnesses use one connection to a peer, queries and probes a second, and the fill a third. A complete node asks for
nothing, unless its disk is slow.

## The fill's pace

The fill has no fixed rate, alone or in a herd. It takes what these measurements leave, and
`RUST_LOG=kestrel_sync::fill=debug` prints them once a second.

| Measured | Effect |
|---|---|
| **The link's queue**: the time of a probe on the connection that queries use, less the best that its peer has done. Peers are probed in turn, at most every 10 ms | A window of bytes in flight moves to keep the median of seven probes near 15 ms, but keeps an eighth of what the node receives, or up to a third to reach 0.85 MB a second. It grows only on replies that have at least half of their expected size. A chunk of over half the window is split into up to 16 parts |
| **A source's queue**: the same for a peer that serves others too | That peer is left alone for eight times the queue beyond 80 ms, and for 2 s at most |
| **Late chunks**: those that a peer has kept for 300 ms and four usual latencies | They leave the window. The peer gets one chunk at a time until it has delivered eleven in time |
| **Pressure**: the part of its second that a vote took, the part of 750 ms that a load ahead of a block took, the part of 2 s that a final block took until it could be answered from, and the blocks whose state is unwritten, over 4 | The fill begins with an eighth of its threads' time. Above 0.7 its share is cut, by half for each 0.2 more. Below, it grows in proportion to the slack. It keeps a sixteenth, unless more than 4 blocks are unwritten |
| **A block is being executed or built** | No further chunk is verified or stored, for at most half of the time. Up to 128 chunks for each core wait in memory |

The last two rows also apply to merging, to scrubbing the store for damage, and to the fetching of old blocks ([the
journal](../joining/background-work.md)).

## What a server does

A server's budget is 40% of its cores (counting at most 8), and 50 MB a second for each core. Witnesses come first, then
queries, and then the fill, which also runs at a low priority. Each of these purposes has an *account*. More urgent work
takes at most three quarters of a purpose's budget, so none is starved. Validators and strangers have separate accounts,
threads and caches. What validators spend counts against strangers, but not the other way round.

- **Admission.** Anyone is served until an account is ahead of its budget by its *burst*. That is 1 s for witnesses,
  0.5 s for queries and 0.3 s for the fill. Beyond it, the callers that have had the most are refused. Those that ask
  for little are served up to four times the burst.
- **Charging.** A request pays a deposit, and is then charged step by step. Paths or a subtree are one step. A search
  for nodes by hash runs for 1 ms at a time, or for one node if that takes longer ([at most about
  23 ms](../runs/attacks.md#the-most-expensive-requests)). A stranger's paths that are not in memory are read 256 at a time,
  and four times the wait for the disk is charged too.
- **Stopping.** No further step is begun for a caller that has hung up. Nor is one begun for a caller that is over its
  share, while the account is one and a half bursts ahead. That caller gets the nodes found so far, or `busy`.
- **Pressure.** The budget shrinks with the [pressure](#the-fills-pace) on the server's own votes and blocks, as a fill
  would. Witnesses always keep half of theirs.
- **Open requests.** A caller may have 32 requests open for each purpose. Once all 512 places are taken, the caller that
  has the most gives one up.
- **Sharing.** If several validators ask the same thing within a second, the reply is built once, and likewise for
  strangers. Paths that the node has in memory, or is reading for a block of its own, are not read again for any caller.
- **A slow disk.** A node that takes its own paths from peers answers `busy` to a request for paths that needs its disk,
  unless it is [a few keys for a joiner](../joining/attacking-the-pipeline.md#false-hints-silenced-the-honest-servers).
  A node whose disk was late in the last 10 s answers `busy` only to callers that hold the whole state.

The reasons and the measurements are in the journal: [witnesses](../joining/witnesses.md), [paths in
memory](../state/paths-in-memory.md), [slow disks](../joining/slow-disks.md), [peers that
lure](../joining/luring-peers.md), [the fill](../joining/fill.md), [its pace](../joining/fill-pace.md), [its
window](../joining/window-in-bytes.md), [mending after an outage](../recovery/mending.md),
[serving](../joining/serving.md) and [paying for work](paying-for-work.md).
