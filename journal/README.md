# The journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Each says under what conditions it measured, and marks what was only reasoned. An entry tells how things came to be;
[ARCHITECTURE.md](../ARCHITECTURE.md) and [docs/](../docs) say how they are, and the second [explains the words](../docs/README.md#words).

## The state

| Entry | What was decided |
|---|---|
| [The trie's shape](trie-shape.md) | Binary, with no path compression and no deletes, and one type for all partial state |
| [A store for 1.5 billion accounts](store-cells.md) | Cells in immutable files, their hashes in memory, and a rolling merge: one read a key, and 20 MB written a block |
| [Old versions at a bounded cost](old-versions.md) | Each branch leads to its children's old values, and every seventh level keeps its old hashes: 4 ms for a lookup that took 15 s |
| [A cache of cells, and disks that fail](reading-cells.md) | A state larger than memory keeps 256 MB of recently used cells. A read error is damage, passes, or ends the node |
| [The first store's layout](store-layout.md) | Replaced. Pages under position, hash and stamp in a log of our own, which beat an LSM tree |
| [Beside QMDB and nomt](peers.md) | QMDB commits four times as fast at 160 million accounts; we take the least memory and disk, reopen in 2 s, and copy faster |
| [A cheap block](store-cpu.md) | Replaced but for the hashing. Hash in waves, fetch pages in strides, splice buckets as bytes, and write inner pages as deltas |
| [The filler behind the disk](filler.md) | A test disk keeps the store's hashes and computes its cells: 1.5 billion accounts in 1.8 GB |
| [Upgrading, and opening slowly](upgrading.md) | One command sets an old state aside and keeps the blocks. What real old homes and a held-up disk showed |
| [Making the first accounts](first-accounts.md) | Keys only for those that spend, and sorting by dealing into 256 files |

## Joining

| Entry | What was decided |
|---|---|
| [Executing and catching up](executing-and-catching-up.md) | No modes: every node executes on a proof. The more it holds, the longer the gap that it replays |
| [Witnesses and cold queries](witnesses.md) | Ask by key and depth in one round trip, striped and hedged. Peers are ranked, not banned |
| [A witness by name](witness-by-name.md) | Replaced. Ask for a block's paths at the first sight of its proposal, as far as the link affords. With the first two seconds of a join |
| [Paths in memory](paths-in-memory.md) | Keep what was read for five blocks, and gather proofs and replies from it in one walk. Ask by key alone, on warmed connections |
| [Slow disks](slow-disks.md) | Race a late disk against peers, and use the winner alone for a growing time |
| [Answering before the state is written](write-backlog.md) | The head is the newest executed final state, and up to 16 blocks wait for the writer |
| [The fill](fill.md) | The store is the only record of progress. The window follows delay. Its pauses are replaced |
| [The fill's pace](fill-pace.md) | No fixed rate: the link's queue, the slack of votes and blocks, and the writer's backlog decide. Its ceiling is replaced |
| [Measuring the link's queue with probes](fill-probes.md) | A chunk's own delay is no queue. With probes the fill takes all of a gigabit link, and passes over peers that are late |
| [One way for background work to give way](background-work.md) | Every job takes turns, and is charged its time on a core or the disk. With the fill's time left |
| [The room that a fill needs](room-for-a-fill.md) | Replaced cells are deleted at once, merging rests during a fill, and mended cells take edits |
| [Whole cells ahead of a block](cells-ahead.md) | Built and removed: a joiner fetches only paths |
| [The refill after a jump](refill.md) | Send a digest of the old leaves, and get only those that are not in it |
| [Mending after a short outage](mending.md) | Jump, compare the hashes of cells, and mend only those that differ |
| [Coming back with an old state](returning.md) | Blocks that a crash lost are executed while the store opens, and incomplete peers can mend a state |
| [Keeping all that was verified](keeping-verified-state.md) | Nothing verified is dropped, and only what is synced is reported as held |
| [Serving state](serving.md) | One budget for bytes and CPU. Refuse, do not queue |
| [Paying for work as it is done](paying-for-work.md) | Requests are charged in steps and stopped between them. Strangers have accounts and threads of their own |
| [Peers that lure](luring-peers.md) | A claim of being idle draws no requests, and a slow witness is raced one stripe at a time |
| [A herd of validators](herds.md) | Servers say what they send, and joiners even it out. Its fixed rate is replaced |
| [A crowd of followers](swarm.md) | Validators give a crowd a fixed rate. Followers pass on blocks, witnesses and the state |
| [Kestrel's own size](kestrel-scale.md) | 1.5 billion accounts, mostly computed from a seed. The target at 15,000 transfers a second was missed then, and is met since hints |
| [Finding the head](finding-the-head.md) | The head is verified two round trips after the start |
| [Current without a clock](current-without-a-clock.md) | Only a poll with a nonce makes a node current. A few validators poll on behalf of all |
| [A quorum in every poll](quorum-polls.md) | With f + 1, one liar kept a validator answering from an old chain. A chain without a quorum now answers only as stale |
| [Polls without seats](polls-without-seats.md) | A private lottery picks who polls for others, and a node asks more relays as its lease runs short. No f validators can deny it |
| [Bounds](bounds.md) | Leave a flood unread, share by origin only what has run out, and let each message carry its own charge |
| [The dearest form of every request](dearest-requests.md) | Blocks and the API are paid for from one kind of ration, by origin. CPU time is measured, not estimated |
| [Sockets for state traffic](state-sockets.md) | Plain HTTP/2 apart from the mesh, with a connection for each lane, and BBR |

## Consensus

| Entry | What was decided |
|---|---|
| [One rule for a block's size](block-size-rule.md) | What the best of the last four proposals suggests, so that stalling leaders shrink nothing. The first version collapsed |
| [Draining a backlog at the slowest validator's pace](slow-start.md) | A block holds up to three times the mean, and more only while every vote is early. A leader is sent its share of a backlog once |
| [Flow control for blocks](flow-control.md) | Each validator tells the coming leaders how many transfers it can vote on in time. They keep to the least, but never go under 1.2 times the usual load |
| [How large a block to propose](block-size.md) | Replaced. What the proposer can execute in good time, without its parent's transfers. Two fixes made it worse |
| [The leader reads ahead](reading-ahead.md) | It reads from two turns before, and proposes what is in memory. Alone that gained nothing |
| [Hints](hints.md) | The coming leader names its keys, and all read or fetch them before the block exists |
| [Hints from two blocks ahead](early-hints.md) | The leader after next hints too, so that all read a block ahead and one faulty leader leaves no block without hints |
| [The stages of a vote](vote-stages.md) | A proposal is in one stage at a time, and each vote's event carries their times |
| [Fresh memory](fresh-memory.md) | The slowest votes waited for the kernel to map memory. It is now mapped before the block comes |
| [300 validators at full load](three-hundred-at-full-load.md) | What each sends and computes for a block. A large block goes through 150 relays |
| [A header that names an earlier root](earlier-root.md) | Built and removed. It orders transfers 0.5 s sooner than hints do, but a balance can be proved 1.5 s later, and a vote means less |
| [Catching up with a backlog](backlog.md) | Partly replaced. A leader takes a few blocks' worth, builds early, and sizes a burst by the quorum |
| [One guard for every signature](signing-guard.md) | The rule sits where the key is: no vote for a block that was not executed and synced. Only executing makes the evidence |
| [Blank disks](blank-disks.md) | A wiped validator's word on where the chain ends does not count. With what no rule can close |
| [Never signing twice](double-signing.md) | Every start asks a quorum what had been signed, and stays above that. With the argument and its one exception |
| [A model check](model-check.md) | The real fence, tally and freshness under `stateright`. It found five more ways to sign twice |
| [A slower validator still votes](slow-votes.md) | The engine runs on, and the review sends the late `notarize` itself |
| [One block a second](pacing.md) | Each validator keeps a schedule of its own, and makes up lost time |
| [Timestamps](timestamps.md) | A clock holds back only the first vote, and timestamps need not rise. One leader could halt the chain |
| [Epochs](epochs.md) | The verified tip is the one input for a boundary, a blank start and a return |
| [Collectors and relays](collectors.md) | In a large set votes go to three validators, and a block comes as 25 pieces from drawn relays. The next leader gets it whole |
| [Connecting the mesh](dialing.md) | Two validators take turns to dial, since they refuse each other when both do. Neither ever stops |
| [What one validator may send](mesh-rates.md) | One budget for each peer, of 32 messages a block, that pauses its connection and drops nothing |

## Blocks and transfers

| Entry | What was decided |
|---|---|
| [Headers and set changes](headers-and-set-changes.md) | Every header repeats its epoch's changes, so that a handover stands alone |
| [What an approval binds to](approvals.md) | Governors sign the digest of the validators that a change applies to, and not only its number |
| [Replacing governors and keys](replacing-keys.md) | Each is one numbered change. New governors take over with the next change, and a key is swapped in one step |
| [A trusting period](trusting-period.md) | It runs from when a node was last current, and not from a block's timestamp |
| [Upgrading without a halt](protocol-switch.md) | A switch of protocol names its epoch, and needs a quorum's signed word. The longest gap in a rehearsal was 1.23 s |
| [Knowing who is signing](who-is-signing.md) | One byte in the mesh's keep-alive messages. Certificates alone showed 15 of 60 healthy validators as missing |
| [Replacing every first validator](growth.md) | Every node keeps all handovers and dials its seeds, so genesis outlives its validators |
| [The block archive](archive.md) | A file for each 1,024 heights, and no recovery: damage is a gap to fetch again |
| [Finding a transfer after a restart](transfer-index.md) | A sorted file for each 64 blocks, as a cache of the archive. A miss lists the heights that were searched |
| [Followers relay blocks](follower-relay.md) | One peer feeds a follower and two announce, which forms a tree by itself |
| [Checking transfers](signatures.md) | Batches under ZIP 215. A failed one is searched in groups of 24 |
| [Getting transfers to the leaders](mempool-forwarding.md) | The node that accepted a transfer sends it to the next two live leaders, until it is final |
| [A fair backlog](mempool-backlog.md) | A block is shared in proportion to the nodes' backlogs, and a vote checks signatures on all cores without the pool's lock |
| [Transfers that never apply](mempool-junk.md) | Judge each batch by a sample of four, which nobody without funds can pass. Review what lingers |
| [A transfer keeps its place](keeping-a-place.md) | A second copy gives a transfer more time at a leader, and does not send it to the back |
| [Paid once](paid-once.md) | Each payment has a signature of its own, and a receipt needs those bytes in a final block |
| [Fees](fees.md) | Two fixed fees, paid by the sender and burned. The mempool reads a recipient only for a transfer that lingers |
| [Streams of payments](payment-streams.md) | One event for every block, and never a step over one. Clients verify whole blocks, since only those show that nothing was left out |
| [Clients that get past bad nodes](client-failover.md) | Nodes are ranked by the time that they have wasted, and four lies that verify are met one by one |
| [What hints cost one core](one-core-cost.md) | Idle threads end, and a vote reads for itself what it would wait for. Hints still cost 7 to 19% of the CPU and 140 MB |
| [One core, in the order of urgency](one-core.md) | A runtime for each urgency, and queries in batches. Shedding them did harm |
| [The HTTP server](http-api.md) | An accept loop of our own, with budgets in bytes |

## Testing and operating

| Entry | What was decided |
|---|---|
| [Runs drawn from a seed](drawn-runs.md) | Traffic and overlapping outages are drawn before the run, into a plan that any machine can carry out |
| [Measuring from outside](lab.md) | Links carry packets and not streams, and one judge serves the report and the timeline |
| [Faults on real processes](faults.md) | A checker that shares no code with the node judges each record. With the bugs that it found |
| [A Byzantine validator](byzantine.md) | Honest code behind a seeded filter that holds its key. It found that attackers could hide a timeout from the next leader |
| [Faults in combination](combined-faults.md) | Why 80 runs missed a fork, a halt and lost state. Random scenarios now pile faults on a few nodes, and found six more defects |
| [Planted bugs](planted-bugs.md) | Each promise has a bug that one named check must catch. With the gaps that they showed, and the survivors of `cargo-mutants` |
| [Faults that meet partial state](faults-on-partial-state.md) | Half the validators of a drawn run hold part of the state. With a stricter `fresh`, colluders, and a power cut that undoes names |
| [Running it as an operator would](operating.md) | Under real systemd and Prometheus, a halted chain looked healthy and the unit gave up too soon. A full disk warns, and ends in one clear line |
| [Warnings about the host](host-warnings.md) | The disk and the clock are judged by the last 24 blocks, with no trial. The container files are untried |
| [Mistakes that cannot be undone](irreversible-mistakes.md) | Addresses have a checksum, and input that is well formed but probably wrong is refused |
| [Attacking the mends](attacking-the-mends.md) | A payment that is resumed or retried must be named. With six other defects, and what held |
| [Attacking freshness](attacking-freshness.md) | After a start or a pause a poll needs a quorum. One unit of money could take all of a leader's room. With what held |
| [Attacking the pipeline](attacking-the-pipeline.md) | No wrong answer and no lost data, but eight ways to take the chain's capacity or a joiner's. Four addresses left 28% of payments final |
| [Attacking the store](attacking-the-store.md) | Note the synced frame before deleting files, and recover from every run. With twelve other defects, and what held |
| [A second reading](second-reading.md) | One validator could stop the relays, and a leader could have a made-up chain executed. With what held |
