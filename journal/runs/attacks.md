# A validator under attack, up to `385e602`

Under every flood of its three ports that we tried, a validator on one core cast each vote on time. The limits at the end have the figures of the attacks that worked.

## Under attack

The victim was one validator of seven, on one core, with 1,000 transfers a second and 200,000 accounts.
[`kestrel-lab attack`](../../docs/lab.md#attacks) attacked it over loopback for 20 s, from another core. Each row is one run
on a busy shared machine. [The journal](../network/bounds.md) has the other runs, and the figures from before these bounds.

| Attack, from 16 addresses unless it says more | Votes on time | Share of the core | Peak heap |
|---|--:|--:|--:|
| None | 20 of 20 | 8% | 173 MB |
| Connecting and hanging up | 20 of 20 | 67% | 183 MB |
| 4,000 partial frames | 19 of 19 | 20% | 433 MB |
| Pings; from 4,000 addresses | 20 of 20; 20 of 20 | 21%; 47% | 185 MB; 290 MB |
| Greetings | 20 of 20 | 15% | 205 MB |
| Attestations; from 4,000 addresses | 20 of 20; 20 of 20 | 18%; 31% | 185 MB; 361 MB |
| Witnesses of random keys, said to be urgent | 20 of 20 | 61% | 507 MB |
| Blocks asked for on 4,000 connections and never read; from 4,000 addresses | 20 of 20; 20 of 20 | 22%; 30% | 333 MB; 534 MB |
| A validator that sends votes as long as a block | 20 of 20 | 9% | 192 MB |
| 2,000 idle handshakes at the mesh port for 12 s, while that validator gets in at its first try | 12 of 12 | 36% | 357 MB |

That table is from `7bcfb99`, with an earlier store, and **the heap is now larger**. The next table has the peak heap at
`8471d35`, when one node took the same load and these attacks one after another. So each peak includes what the earlier
attacks left. That node was not pinned to a core, and so it sized its threads and budgets for 32 cores. Every vote was
on time.

| None | Pings | Attestations from 4,000 addresses | Partial frames | Witnesses | Unread blocks from 4,000 addresses | Nodes by hash |
|--:|--:|--:|--:|--:|--:|--:|
| 447 MB | 500 MB | 872 MB | 1,061 MB | 1,063 MB | 1,173 MB | 1,176 MB |

## The most expensive requests

We attacked each service with the most expensive request that we could find. The victim was one validator of four, on
one core, with 3,000 transfers a second and 5 million accounts ([`attacks/target.toml`](../../scenarios/attacks/target.toml)).
With no attack it uses 13 to 16% of that core. Each attack lasted 12 s and came from 16 addresses, on a shared machine
of 32 cores with a load average of 8 to 42. Every vote was on time.

Meanwhile an honest client, the *bystander*, used the same service once a second from another address. For state, it
asked for one key. The column "CPU" is for one call, and includes sending the reply. The last column is how often the
bystander was served before [the fixes](../network/dearest-requests.md).

| State port (`kestrel-lab attack KIND`) | Most expensive form | CPU | What pays for it | Core under attack | Bystander served of 11, and slowest | At `487d791` |
|---|---|--:|---|--:|--:|--:|
| Nodes by hash (`by-hash`) | 4,096 that no version has | See below | The budget for state, step by step | 61% | 11, 1,000 ms | 0 |
| The same (`hang-up`) | The caller leaves after 400 ms | one more step | The same | 20% | 11, 5 ms | |
| Paths (`paths`) at the head | 4,096 keys, each from the root | 45 ms | The same | 66% | 11, 45 ms | 1 |
| A subtree (`chunks`) | 16,000 leaves, under an unknown version | 14 ms | The same | 63% | 11, 9 ms | 11 |
| Remains | 1 MB of cells, read and compared with a digest | not measured | The same | | | |
| Padding | 1 MB of zeros | not measured | The same, by its bytes | | | |
| Waiting for a version (`parked`) | 300 ms, waking 75 times | | The same, at 10 µs each time | 29% | 11, 1 ms | 11 |
| `head` with blocks (`heads`) | 1 MB of them | 2.9 ms | The rate limit on blocks | 24% | 11, 1,141 ms | 0 |
| `blocks` (`history`) | 1 MB from the archive | 3.8 ms | The same, charged by the reading thread | 28% | 11, 141 ms | 5 |
| `headers` | 1,024 headers from the archive | not measured | As for `blocks` | | | |
| `held` | 256 runs of heights, from memory | not measured | The rate limit on calls, at 0.1 ms | | | |
| `head`, signed (`attestations`) | | 0.07 ms | The rate limit on calls, at 0.1 ms | 22% | 11, 1 ms | |
| `peers` (`greetings`) | A new address each time | 0.3 ms | The same, at 0.55 ms | 21% | 11, 1 ms | |
| `participation`, `executed`, the status of `state` | They answer from memory | not measured | The same, at 0.05 ms | | | |
| `twins` | One signature is checked | not measured | The same, at 0.15 ms | | | |
| `census` | At most one signature | not measured | The same, at 0.5 ms | | | |

Those attacks ask for random positions, while the payments are random too. An attacker can also make payments that crowd
one part of the trie, and then ask about that part's old versions. The next table has the most expensive such requests
that we know. It gives the CPU time of the store alone after 120 such blocks, with the time at `db2b322` in brackets.
[The journal](../state/old-versions.md) has the command.

| Accounts; changed keys a block | One unknown node, at the most expensive depth | 4,096 paths at the oldest version | A subtree from a partial node |
|---|--:|--:|--:|
| 200,000; 6,000 at random | 3.5 ms (7,000) | 39 ms (248) | 8 ms (170) |
| 20 million; 6,000 at random | 1.8 ms (73) | 143 ms (229) | 7 ms (105) |
| 20 million; 6,000 that share 7 bits | 3.3 ms (15,500) | 38 ms (291) | 9 ms (139) |
| 20 million; 30,000 that share 7 bits | 4.0 ms | 87 ms | 26 ms |

Whatever the payments, a trie node of an old version takes at most 127 hashes to compute. Searching for a node inside a
cell also costs one read and one hashing of that cell, for each value that the cell has had in the kept versions. With
one payment in each block, that is 121 reads. It took up to 23 ms with cells of 90 leaves, which is twice their size at
1.5 billion accounts.

Once a search has run for 1 ms, it is charged and gives way to others, after finishing the version that it is in. Paths
in a version that is over four blocks old are read 256 keys at a time. We measured none of this at 1.5 billion accounts,
or on an uncached disk. [`attacks/by-hash-crowded.toml`](../../scenarios/attacks/by-hash-crowded.toml) makes this attack with
a validator's key, while another validator joins.

A caller may ask for paths of a block that the server is still reading. The server then reads the batches of 256 keys
that hold those paths, so one request can be charged for a whole block. The node had to do that work anyway, and does it
only once. Nothing that a caller asks for is added to the paths that a node keeps in memory. Only the paths of blocks
and of leaders' hints are, up to a quarter of `memory_mb`.

Every request to the API is charged the CPU time that it really takes, on any thread, against its address's part of half
of the cores.

| API (`kestrel-lab attack get --path PATH`, on 1,000 connections) | CPU | Core under attack | Bystander served of 11, and slowest | At `487d791` |
|---|--:|--:|--:|--:|
| `/v1/blocks/HEIGHT`, of 3,000 transfers, from the archive | 2.9 ms | 69% | 11, 121 ms | 0 |
| `/v1/blocks/HEIGHT/raw` | 1.8 ms | 72% | 11, 51 ms | 11, 1,675 ms |
| `/v1/transfers/RANDOM` | 0.10 ms | 84% | 11, 8 ms | |
| `/v1/overview` | 0.10 ms | 81% | 11, 43 ms | 11, 232 ms |
| `/metrics` | 0.08 ms | 72% | 11, 94 ms | |
| `/v1/accounts/RANDOM?proof=true` | 0.05 ms | 71% | 11, 49 ms | 11, 122 ms |
| `/v1/status`, `/v1/validators`, `/v1/handovers` with none to list, `/openapi.json` | 0.03 to 0.04 ms | 77 to 80% | 11, 149 ms | |

One batch of 4,096 forged transfers took 0.22 s, and the mempool then refused all but a few more. A search for a
transfer that is found in the archive reads one block. That, the status page's files, the health checks, `/v1/events`,
`/v1/poll` and changes of the set are charged in the same way, and were not measured.

At the mesh port, each validator has one budget for its messages, their bytes, and the blocks that it asks for. In
[`attacks/traitors.toml`](../../scenarios/attacks/traitors.toml), seven of 22 validators attacked another for 20 s. With no
attack, that victim uses 5 to 6% of a core. Every vote was on time. For the rows without a figure we read the code, and
measured nothing. [The journal](../network/mesh-rates.md) has the conditions, and a run with 99 attackers.

| Mesh port (`kestrel-lab attack KIND`) | Most expensive form | What pays for it | Core under attack | At `487d791` |
|---|---|---|--:|--:|
| Vote (`votes`) | Small and well formed | One of its 32 messages a second | 9% | 22% |
| The same (`traitor`) | As long as a block | Its rate in bytes | 10% | 10% |
| The same | Badly signed, so that a collector must search its batch | It is shut out for 10 s | | |
| Certificate (`forgeries`) | Badly signed, which takes a pairing to find | The same, and those that it has queued are dropped unchecked | 8% | 19% |
| Request for a block (`fetches`) | The largest recent one | Four times the reply's bytes | 11% | 21% |
| Request for a certificate | It is answered from memory | One message | | |
| Reply to either | Wrong. It is checked only if it was asked for | It is shut out for 10 s | | |
| Piece of a block | From a leader, who asks every validator to send it to everyone | Its turn. Only a drawn relay passes on a piece: one a view, to an audience of the usual size, and to those who then ask for it. Among 300 that is 75 to 110 validators, and at most 86 MB each | | |
| Hint | From a leader, who names random keys and has every member of a group pass them on | Its turn's quota. A relay sends each hint once, to about 17 of 300 | | |
| The same | Forged | It is shut out for 10 s | | |
| Request for a piece | One that it has not been sent | One message. Each peer gets a piece once | | |
| Probe, or question for a sign of life | They are answered from memory | One message | | |
| Handshake | A signature to check, from anyone | **Nothing** but 2,048 a second for each address: see the known limits | | |

In [`attacks/junk-dearest.toml`](../../scenarios/attacks/junk-dearest.toml), 16 addresses sent transfers to nodes of one core
each, at a load average of 47 to 60. With only the 1,000 honest transfers a second, such a node uses 11% of its core.
[The journal](../mempool/mempool-junk.md) has more runs.

| Transfers and changes | Most expensive form | What pays for it | Core under attack | Honest finality, p99 |
|---|---|---|--:|--:|
| Forwarded, with no funds | Five forged ones in a call, which cost four accounts and four signatures | The rate limit on calls, at 0.2 ms | 44% | 1.2 s |
| The same | 4,096 in a call, which cost the same and their hashes | The rate limit on bytes | 13% | 1.1 s |
| Through the API, with no funds | Five forged ones; 4,096 | Its address's part of the API's CPU time | 77%; 20% | 1.9 s; 1.1 s |
| Forwarded changes of the set | 32 old ones, copied from blocks | The rate limit. Those that are used or held are not checked, and a bad one ends the call | | |
| Forwarded, with funds | 16,383 good signatures and a bad one, again and again | **Only in part.** The rate limit counts the bytes and not the signatures. Half of the cores, or two threads, do this work, and give way to votes | | |

## Known limits

### Payments and the mempool

- **Fees are fixed in genesis, and do not rise with demand.** Whoever pays them can fill blocks, and create accounts
  that are kept for ever. On a chain with no fees, an account costs one unit of money. Only the size of blocks limits
  the growth of the state and of the history.
- **Transfers that never apply (*junk*) pay nothing.** The mempool checks a sample of each batch. An attacker can pass
  that check with the funds for one transfer, and a faulty validator can pass it with the honest transfers that it is
  sent. Junk then takes most of one block of each leader, and so slows payments for one round of the leaders. For the
  next hour, each leader divides its blocks mostly by whose transfers applied. Junk then gets a fifth of its candidates,
  and none of its size limit. Under such an attack from four addresses, [4,961 of 5,000 transfers a
  second](../joining/attacking-the-pipeline.md#junk-shrank-the-blocks) became final.
- **Junk still has some effect after that.** It fills the candidates' places that are left, so every validator reads its
  accounts when the leader hints them. And an honest node that had nothing in that leader's last block starts with only
  an eighth of an equal share.
- **New junk that is sent to a node's API** queues ahead of that node's honest transfers until it is parked. Half a
  megabyte a second from one address delayed those by [6 s at the median](../chain/attacking-freshness.md), and 43 MB at
  once delayed one by [7 s](../bugs/mempool/bug-waking-parked-junk.md). This is [a known issue](../../README.md#known-issues). A
  client with at most 16 transfers waiting passes most of the junk of a few addresses. After the first wave, the node
  [forwards little](../bugs/mempool/bug-junk-delays-other-clients.md) for an hour from addresses whose transfers do not become
  final. That also slows a sudden burst of honest ones by two rounds of forwarding. An address that mixes its junk with
  100 valid transfers a second gets past that, and delayed the others by 12 to 17 s, again and again.
  Whoever has the funds for them can also have any node [adopt](../../docs/network.md#the-services-carry-and-adopt) thousands of
  transfers, and turn those into junk for one fee.
  That works once an hour at each node, and with at most 320 transfers meanwhile.
- **Junk can pass for a backlog.** While blocks are 70% full, or hold 1,400 transfers in a follower's view, 16,384
  waiting transfers or four blocks of them make a node look at [only 4,096 more a second](../../docs/api.md). The first wave
  of junk in an hour counts until it is parked, and later ones hardly do unless their address also sends valid
  transfers. Addresses share that rate, so a stranger with
  many of them can have the node's other clients refused.
- **Whoever pays for valid transfers** gets an equal share of a block for each of its addresses. By claiming a long
  backlog, it can halve the share of a busy honest peer.

### Faulty validators

- **Four faulty leaders in a row can shrink blocks.** If they send late blocks, the size limit falls, and takes up to
  ten blocks to recover. Whoever chooses keys can work out [the order of
  leaders](../joining/attacking-the-pipeline.md#what-remains) in advance.
- **One faulty validator can slow a rise of the load.** If it claims that it can vote on nothing, blocks grow by only a
  fifth every 21 blocks, and twice the load is carried after about 64. With two of seven also wasting their turns,
  the median time from sending to final was [6.4 s, against 1.8 s](../consensus/flow-control.md#the-costs) without the lie.
- **Any peer can claim a backlog**, and so raise the limit on blocks by a fifth every 30 blocks, to three times the usual
  load. If a burst then fills them, the slowest validators may vote late.
- **An invalid block is still real work** for a complete node. With two leaders of seven proposing [full blocks of
  forged transfers](../joining/attacking-the-pipeline.md#a-forged-block-filled-a-joiners-link), a node's heap peaked at 2.0
  to 2.5 GB, against 1.2 GB without them.
- **A third of the leaders can keep joiners off duty at full load.** We had 5 of 16 leaders flood hints and propose
  blocks of forged transfers, at 1.5 billion accounts and 15,000 transfers a second (`0abb99d`). The chain made 0.59
  blocks a second. The honest leaders' blocks then held 25,000 to 40,000 transfers, and about one vote in ten was late.
  Three joiners took 48 to 68 s to reach duty, and the fourth had not reached it after 115 s. No answer was wrong. [The
  cause is their wasted turns](../recovery/attacking-upgrades-and-recovery.md#leaders-that-waste-their-turns), and only
  removing those validators ends it. That run was made before flow control, and has not been repeated.
- **Liars can hide finality for the rest of an epoch**, while f honest validators are down or cut off. The other honest
  validators then refuse all queries but those with `stale=true`, and the chain halts. The liars cannot hide the
  end of a set. Views [slow down](../../docs/consensus.md#a-long-halt) meanwhile, but each liar can add a few hundred.
  Each view may keep a whole block on disk.
- **Validators that a switch of protocol leaves behind count as faults.** Wait until all are ready, or f liars among the
  rest can halt the chain.
- **A third of 300 validators can tie up about 1.5 GB** in a node that is slow to read. Each can hold its share of the
  queues, a partial message and two unread blocks. We calculated that, and did not measure it. Messages of up to 1 KiB
  are limited only in number, to about 50,000.
- **When two thirds of the validators restart together, the others lead for a minute.** If most of those others are
  faulty, and stay connected without proposing, blocks are rare for that minute.
- **`quorum_margin` depends on what validators say about themselves.** One that claims to sign and does not makes the
  margin too high by one. A follower asks three validators, and two of those can mislead it. Liars cannot make a signer
  of the newest certificate look missing.

### Floods and slow peers

- **A link can be flooded, and so can the kernel.** Accepting a connection only to close it takes CPU time, and so does
  a forged signature at the mesh port. The API's places for waiting queries go to whoever comes first. So firewall the
  mesh port, serve the public from followers, and put a proxy that buffers request bodies in front of a public API.
- **A flood still delays others by some hundreds of milliseconds.** The tables above were measured before the limiters
  were rebuilt. [A comparison](../network/two-limiters.md#under-attack) found the same votes and CPU time. A bystander now
  waits less under `heads`, and up to 0.6 s under `history` and under requests for `/v1/overview`.
- **Strangers are told apart only by address.** Whoever has thousands of addresses or /64s can crowd followers out of a
  node. All callers behind one proxy get one share between them, unless it keeps them apart as `deploy/nginx.conf` does. And whoever can read the traffic can copy a validator's
  *pass*, the signature by which it proves that it is no stranger. Each of these can slow a join, but cannot mislead it.
- **An address that brings new transfers gets sixteen shares of the API.** While 64 addresses used up the API's half of
  a core, one honest address still [submitted 3,000 transfers a
  second](../mempool/mempool-junk.md#an-equal-part-was-not-enough). But an attacker with one unit of money can earn those
  shares too.
- **Polls for the newest block can be made more expensive.** A stranger that fills a node's places for polls makes it
  send 256 replies twice a second. Each has 8 KB, plus 53 bytes for each validator. With 256 addresses the stranger can
  take all the places, and followers must then use another relay. The API has [as many places of its
  own](../bugs/network/bug-clients-took-followers-places.md), and a flood at both doubles the number and nearly the size of the
  replies. If a proxy gives its clients one address, a flood through it can hold up `kestrel balance`.
  If a third of 300 validators all claim to be
  aggregators, a validator may have to check the signatures of about 35 false replies in each step of its search. We
  reasoned both, and did not run them.
- **Peers that send correct data late can make a joiner's votes late**, if they are many or its link is slow. With
  blocks of 30,000 keys, twenty such peers that were nearer than any honest one made every witness take 1.03 s. On a
  link of 100 Mbit/s, five of them made 4 witnesses of 12 take over a second. Both results are
  [simulated](../joining/luring-peers.md#what-remains). A validator that holds the whole state needs no witness, unless its
  disk is slow. In that case it also reads its disk once peers have taken 400 ms.
- **Socket buffers are limited only by the kernel.** Pings from 4,000 addresses took 740 MB of them, including the
  attacker's own. Linux limits their total to `net.ipv4.tcp_mem`, about a tenth of the memory, and near that limit every
  connection slows down.
- **A stranger can make a node dial a public address.** If the stranger is on the node's private network, it can make it
  dial an address there too. The node sends only requests of this protocol, to four addresses a second,
  and gives up on each after three failures.

### Lost disks and retired keys

- **The state is safe only while an honest validator is complete.** A complete validator does not skip blocks unless f +
  1 others are complete. An incomplete one does, and the accounts that those blocks changed may then be held by nobody.
- **An image of an old disk looks like a good disk.** More than f members of a set can fork the chain, if they are restored from
  images without [saying so](../../docs/disasters.md#restore-a-backup), and are cut off from all who know better. That is outside [the
  assumptions](../../docs/promises.md#what-all-promises-assume). Wiped disks and copied files [can only halt it](../consensus/restored-data.md).
- **A validator that has lost its disk** may, in [one case](../../docs/consensus.md#after-a-restart), sign against a vote that
  it has forgotten. Nobody is punished for signing twice.
- **Two processes with one key count as one faulty validator.** Only one of them signs at a time, unless other validators lie to them or [a partition
  hides a lost connection](../../docs/consensus.md#one-key-in-two-processes). A standby is promoted through a file in its `data/`, and through no port.
- **Retired keys can invent a history** for a node or a client that has not heard of their retirement. A chain's
  trusting period limits that, because no older set is believed unless the operator says so. So destroy retired keys
  well within that period. A running node whose machine is suspended for the whole period may not notice that it has
  passed. Once a node or a client has heard of it, it takes that set's blocks only if headers link them to the newest set.

### Clients and dependencies

- **`kestrel send --no-wait` with copies of one key** can exit with 0 twice for one nonce, since neither command waits
  for a block. The loser's next `send` fails and says so. This cannot happen without `--no-wait`, or with a single key
  file.
- **`kestrel send` pays a second time if it is run again** after it was killed, and the first run had finished its
  payment. A program that retries must pass [`--once`](../../docs/payments.md#make-a-payment).
- **A proof shows that an answer was true, but not that it is recent.** Neither does the block's timestamp, which a
  faulty leader can set up to an hour ahead. So `kestrel balance` also checks [a poll of the
  validators](../../docs/protocol.md#checking-that-an-answer-is-recent) on a nonce of its own. With the libraries, call
  `recent_account` or `recentAccount` for that.
- **Dependencies are trusted.** They include the consensus engine, parts of which are alpha. `cargo xtask test` checks
  their licences and sources. Run `cargo deny check advisories` for known flaws.

## The rule in detail, at `fae65c84`

`kestrel-lab attack` floods one validator of a test network on loopback. It prints that validator's votes on time, CPU
time and heap, and how an honest client fared. `--help` lists the attacks.

    target/release/kestrel-lab run scenarios/attacks/target.toml --out out/target --scratch out &
    sleep 60; net=$(echo out/kestrel-lab-*/net)
    target/release/kestrel-lab attack get --path /v1/overview --home $net/node0 --witness $net/node1

For an attack from inside the mesh, run `traitors.toml` instead, and add `--traitor $net/node15`.
