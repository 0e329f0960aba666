# The journal

The journal says why Kestrel is built as it is. Each entry covers one design decision: the problem, the options with
their measurements, the choice, and what we got wrong on the way. It opens with the decision, its main figure, and
whether a later entry has replaced it.

An entry describes the code as it was when the decision was made. [ARCHITECTURE.md](../ARCHITECTURE.md) and
[the documents](../docs/README.md) describe it as it is now, and [the glossary](../docs/README.md#words) defines the
terms. Each entry gives the conditions of its measurements. A claim that is marked *reasoned* was worked out and not
measured. Many runs shared a machine with other work, and then the entry gives that machine's load average.

## Ten entries to read first

In this order, they explain how a node can vote with an empty disk, and why that is safe.

1. [One way to execute](executing-and-catching-up.md): a node has no syncing mode, and executes every block on a proof.
2. [The trie's shape](trie-shape.md): why a binary trie makes that proof a third of the size.
3. [Witnesses and cold queries](witnesses.md): how a node fetches the proof in one round trip, from peers that may lie.
4. [The fill](fill.md): how it downloads the rest of a state that changes every second.
5. [A store for 1.5 billion accounts](store-cells.md): three layouts that we measured, and the one that won.
6. [Hints](hints.md): how reading before the block exists lets the chain carry 15,000 transfers a second.
7. [A header that names an earlier root](earlier-root.md): the rival design, which was faster, and why we removed it.
8. [Never signing twice](double-signing.md): how a validator that has lost its disk can vote again in under 2 s.
9. [Current without a clock](current-without-a-clock.md): how one fast clock forked the chain, and the fix.
10. [Faults in combination](combined-faults.md): why 80 fault runs had missed that fork, and how we test now.

## The state

| Entry | What was decided |
|---|---|
| [The trie's shape](trie-shape.md) | The trie is binary, with no path compression and no deletes. One type represents all partial state |
| [A store for 1.5 billion accounts](store-cells.md) | Small subtrees in immutable files, with the hashes above them in memory. A key costs one read, and a block writes 20 MB |
| [Old versions at a bounded cost](old-versions.md) | Any node of an old version takes at most 127 hashes. A lookup that an attacker had driven to 15 s takes 4 ms |
| [A cache of cells, and disks that fail](reading-cells.md) | A state larger than memory has a cache of 256 MB. A read error counts as damage, passes, or ends the node |
| [Making the store readable](store-walks.md) | Plain names, worked examples, and a test against import cycles. More seeds of the race test found a deadlock |
| [The state layer as crates that stand alone](standalone-state.md) | The trie has its own kernel for sixteen hashes at once, and brings in 18 crates where it brought 129 |
| [The first store's layout](store-layout.md) | *Replaced.* A log of pages of our own, which beat an LSM tree |
| [Beside QMDB and nomt](peers.md) | QMDB commits four times as fast at 160 million accounts. Kestrel takes the least memory and disk, reopens in 2 s, and copies faster |
| [A cheap block](store-cpu.md) | *Replaced, except for the hashing.* Doing each step for many items at once cut a block's CPU time by a third |
| [The filler behind the disk](filler.md) | For tests, a special disk computes invented accounts on demand, so 1.5 billion take 1.8 GB |
| [Upgrading, and opening slowly](upgrading.md) | One command sets a state in the old layout aside, and keeps the blocks |
| [Making the first accounts](first-accounts.md) | Only accounts that spend get a key, and accounts are sorted by dealing them into 256 files |

## Joining

| Entry | What was decided |
|---|---|
| [Executing and catching up](executing-and-catching-up.md) | There is no syncing mode. Every node executes every block on a proof of its accounts |
| [Witnesses and cold queries](witnesses.md) | A joiner fetches all that a block needs in one round trip, from several peers. Bad peers are asked last, and not banned |
| [A witness by name](witness-by-name.md) | *Removed.* Asking for a block's state before the block had arrived. It also explains the first two seconds of a join |
| [Paths in memory](paths-in-memory.md) | What a node has read stays in memory for five blocks, and proofs and replies are put together from that |
| [Slow disks](slow-disks.md) | A node whose disk is late also asks its peers, and then uses the faster source |
| [Answering before the state is written](write-backlog.md) | A node answers from a final block before its state is written. Up to 16 blocks may wait for the disk |
| [The fill](fill.md) | The background download keeps no record of its progress, and asks the store what is missing |
| [The fill's pace](fill-pace.md) | *Partly replaced.* The download has no fixed rate. It slows down when votes, blocks or the disk come near their limits |
| [Measuring the link's queue with probes](fill-probes.md) | Small probes measure the link's queue, so the download can use all of a gigabit link |
| [One way for background work to give way](background-work.md) | All background jobs take turns from one scheduler, and are charged for their CPU and disk time |
| [The room that a fill needs](room-for-a-fill.md) | A joiner's disk peaks at 1.16 times its state |
| [Whole cells ahead of a block](cells-ahead.md) | *Removed.* Fetching the whole subtree around each of a block's keys made votes late |
| [The refill after a jump](refill.md) | A node repairs an old state by sending a digest of its leaves, and gets only the leaves that differ |
| [Mending after a short outage](mending.md) | A node that was away skips to the newest root, and repairs only the subtrees whose hashes differ |
| [The fill's window in bytes](window-in-bytes.md) | The download limits the bytes that it has asked for, so small replies cannot make it flood the link later |
| [Three ways to catch up, on real processes](three-ways-back.md) | Fetching the changed paths costs more than comparing hashes, and is kept only for blocks that a crash lost |
| [A connection for queries, and the time left](query-lane.md) | Queries no longer wait behind witnesses. No formula made the time left right within a fifth on one core |
| [Coming back with an old state](returning.md) | Nothing that a returning node does for its old state may delay its votes |
| [Keeping all that was verified](keeping-verified-state.md) | Verified state is never dropped, and only what is synced is reported as held |
| [Serving state](serving.md) | *Partly replaced.* A server has one budget for bytes and CPU time, and refuses a request where it could queue it |
| [Paying for work as it is done](paying-for-work.md) | Requests are charged step by step, and can be stopped. Before, one request cost a server 16 s |
| [Peers that lure](luring-peers.md) | A peer cannot attract a joiner's requests by claiming to be idle, and then answer slowly |
| [A herd of validators](herds.md) | *Partly replaced.* Servers report how busy they are, so many joiners spread their requests evenly |
| [A crowd of followers](swarm.md) | Hundreds of joining followers get blocks and state mostly from each other |
| [Kestrel's own size](kestrel-scale.md) | *Superseded.* The first runs at 1.5 billion accounts, which missed their target |
| [Finding the head](finding-the-head.md) | *Partly replaced.* A starting node verifies the newest block within two round trips |
| [Current without a clock](current-without-a-clock.md) | Only fresh signatures from validators show that a node is up to date. Trusting timestamps had forked the chain |
| [A quorum in every poll](quorum-polls.md) | Those signatures must come from a quorum. With fewer, one liar kept a validator answering from an old chain |
| [Polls without seats](polls-without-seats.md) | A private lottery picks the validators that collect those signatures for other nodes |
| [Bounds](bounds.md) | A node leaves a flood unread, and shares its capacity by address only once it has run out |
| [The most expensive form of every request](dearest-requests.md) | Blocks and the API are limited by address, and their CPU time is measured |
| [Two limiters for every port](two-limiters.md) | One fair rate limiter and one concurrency limiter replaced twelve hand-made mechanisms |
| [Paying for the disk](paying-for-the-disk.md) | A stranger is charged for the time that its reads take. Before, one could slow a chain to 0.86 blocks a second |
| [Sockets for state traffic](state-sockets.md) | State travels over plain HTTP/2 with BBR, on separate connections for urgent and bulk traffic |

## Consensus

| Entry | What was decided |
|---|---|
| [One rule for a block's size](block-size-rule.md) | The best of the last four proposals sets a block's size, so a stalling leader cannot shrink the others' blocks |
| [Draining a backlog at the slowest validator's pace](slow-start.md) | A block holds up to three times the recent mean, and more only while every vote is early |
| [Flow control for blocks](flow-control.md) | Each validator tells the coming leaders how many transfers it can vote on in time. They keep to the least, above a floor that rises with the backlog |
| [A flood of queries costs packets](query-floods.md) | Queries can go over HTTP/2, which takes a quarter of the packets, and few new connections may wait |
| [How large a block to propose](block-size.md) | *Replaced.* The first rules for a block's size. Two of four fixes made things worse |
| [The leader reads ahead](reading-ahead.md) | A leader reads accounts from two turns before its own, and proposes what is in memory |
| [Hints](hints.md) | The next leader announces its keys, and all validators read or fetch them before the block exists |
| [Hints from two blocks ahead](early-hints.md) | The leader after next sends hints too, so one faulty leader leaves no block without them |
| [The stages of a vote](vote-stages.md) | Each vote reports where its time went |
| [Fresh memory](fresh-memory.md) | The slowest votes waited for the kernel to map memory, which is now done in advance |
| [Mapping the memory of every block ahead](mapping-every-block.md) | While a joiner's heap grew, every block touched fresh memory on the way to its vote. Now a quarter as much |
| [300 validators at full load](three-hundred-at-full-load.md) | What each of 300 validators sends and computes for a block of 15,000 transfers |
| [A header that names an earlier root](earlier-root.md) | *Removed.* Deferred execution orders transfers 0.5 s sooner, but proves a balance 1.5 s later, and a vote means less |
| [Catching up with a backlog](backlog.md) | *Partly replaced.* Leaders that were sent a whole backlog caused a congestion collapse |
| [Consensus, laid out by job](consensus-layout.md) | One folder for each job, no import cycle, and the whole signing rule in one crate. A new validator still does not lead in its first minute |
| [One guard for every signature](signing-guard.md) | No vote is signed without evidence that the block was executed and synced |
| [Blank disks](blank-disks.md) | Validators that have lost their disks cannot decide where the chain ends. Two cases remain that no rule can close |
| [Never signing twice](double-signing.md) | Every start asks a quorum what had been signed, and votes only above that. It has the proof, and its one exception |
| [A model check](model-check.md) | A model checker drives the real signing rules. It found five more ways to sign twice |
| [A slower validator still votes](slow-votes.md) | A validator that is slower than the quorum still casts its vote |
| [One block a second](pacing.md) | Each validator keeps its own schedule of a block a second, and makes up lost time |
| [Timestamps](timestamps.md) | A clock can delay only a validator's first vote on a block. Before, one timestamp could halt the chain |
| [Epochs](epochs.md) | One input, the newest verified block, drives a new epoch, a first start and a return from an outage |
| [Collectors and relays](collectors.md) | In a large set, votes go to three validators, and a block arrives as pieces through random relays |
| [A validator does not lead while it fills](resting-while-filling.md) | A joiner's blocks are half empty, and make the next ones too large. In a large set it now rests until it is complete |
| [Connecting the mesh](dialing.md) | Two validators take turns to dial, because they refuse each other when both dial at once |
| [What one validator may send](mesh-rates.md) | Each validator may send a peer 32 messages a block. Beyond that its connection is paused, and nothing is dropped |

## Blocks and transfers

| Entry | What was decided |
|---|---|
| [Headers and set changes](headers-and-set-changes.md) | Every header repeats its epoch's changes of the set, so one header proves the next set |
| [What an approval binds to](approvals.md) | An approval names the set that it changes, and not only a serial number |
| [Replacing governors and keys](replacing-keys.md) | Governors, and a validator's key, are each replaced by one numbered change |
| [A trusting period](trusting-period.md) | Nodes and clients refuse a validator set that was last confirmed over 14 days ago |
| [Upgrading without a halt](protocol-switch.md) | A new protocol begins at an approved epoch, once a quorum is ready. The longest gap in a rehearsal was 1.23 s |
| [Knowing who is signing](who-is-signing.md) | Validators report whether they vote, so every node knows how near the chain is to a halt |
| [Replacing every first validator](growth.md) | A new node can join after every validator of genesis is gone |
| [The block archive](archive.md) | Blocks are kept in one file for each 1,024 heights. A damaged block is simply fetched again |
| [Finding a transfer after a restart](transfer-index.md) | An index of the last hour's transfers, which can be rebuilt from the blocks |
| [Followers relay blocks](follower-relay.md) | Followers pass blocks to each other, along a tree that forms by itself |
| [Checking transfers](signatures.md) | Signatures are checked in batches, and a failed batch is searched in groups of 24 |
| [Getting transfers to the leaders](mempool-forwarding.md) | The node that accepts a transfer sends it to the next two live leaders, until it is final |
| [A fair backlog](mempool-backlog.md) | A block is shared among forwarding nodes in proportion to their backlogs |
| [Announcing backlogs](announcing-backlogs.md) | A leader learns every backlog before it is sent any. Before, 300 nodes each sent it all that they had |
| [Slow leaders behind a backlog](slow-leaders.md) | Why 300 one-core validators do not drain a backlog. Leaders are sent half as much, but slow ones still make small blocks |
| [Transfers that never apply](mempool-junk.md) | Each batch of transfers is judged by a sample of four, which nobody without funds can pass |
| [A transfer keeps its place](keeping-a-place.md) | Sending a transfer again does not move it to the back of the queue |
| [Paid once](paid-once.md) | Each payment has its own signature, and a receipt requires those very bytes in a final block |
| [Fees](fees.md) | Two fixed fees, which the sender pays and which are burned |
| [Streams of payments](payment-streams.md) | Clients verify whole blocks, since nothing less shows that no payment was left out |
| [Clients that get past bad nodes](client-failover.md) | Clients rank nodes by the time that they have wasted, and handle four lies that pass verification |
| [What hints cost one core](one-core-cost.md) | On one core, hints cost 7 to 19% more CPU and 140 MB more memory |
| [One core, in the order of urgency](one-core.md) | Work runs on separate threads by urgency, and queries go in batches. Refusing queries did harm |
| [The HTTP server](http-api.md) | The API has its own accept loop, and limits clients by bytes |

## Testing and operating

| Entry | What was decided |
|---|---|
| [Runs drawn from a seed](drawn-runs.md) | Random traffic and outages become a plan that any machine can carry out |
| [Measuring from outside](lab.md) | The lab measures real nodes from outside, over links that carry real packets |
| [Faults on real processes](faults.md) | A checker that shares no code with the node judges each run. It found seven bugs at first |
| [A Byzantine validator](byzantine.md) | A malicious validator for tests is the honest node behind a filter that holds its key |
| [Faults in combination](combined-faults.md) | Why 80 fault runs missed a fork, a halt and lost state, and how combining faults found six more defects |
| [Planted bugs](planted-bugs.md) | Each promise has a planted bug that one named check must catch |
| [Faults that meet partial state](faults-on-partial-state.md) | Half of the validators in a random run hold only part of the state |
| [Running it as an operator would](operating.md) | Under real systemd and Prometheus, a halted chain looked healthy, and the unit gave up too soon |
| [Warnings about the host](host-warnings.md) | A node warns of a slow disk, a wrong clock and poor kernel settings |
| [Mistakes that cannot be undone](irreversible-mistakes.md) | Addresses have a checksum, and input that is well formed but probably wrong is refused |
| [Attacking the fixes to payments](attacking-the-mends.md) | A payment that is resumed or retried must be named. The review found six other defects |
| [Attacking freshness](attacking-freshness.md) | *Partly replaced.* One old disk could give stale answers, and one unit of money could fill a leader's mempool |
| [Attacking the pipeline](attacking-the-pipeline.md) | Eight ways to take capacity from the chain or a joiner. In the worst, only 28% of payments became final |
| [Attacking the store](attacking-the-store.md) | Thirteen defects of the new store, most of them in recovery |
| [Attacking upgrades and recovery](attacking-upgrades-and-recovery.md) | A lost state, a lost block, a retired set that stayed current, and a peer that held up a fill |
| [A second reading](second-reading.md) | One validator could halt the chain through the relays, and a leader could have an invented chain executed |
