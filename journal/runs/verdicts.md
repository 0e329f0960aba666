# The verdicts on each promise, from `59d6e77` to `385e602`

The 46 promises as they were first listed, and every check of them up to `385e602`. [The manual](../../docs/promises.md) has the promises as they stand.

This is everything that Kestrel's goals and documents promised at `59d6e77`: 46 promises, what they assume, how each is
checked, and [each one's newest verdict](#verdicts). Someone who wrote none of the node drew it up, without reading the
node's source. [promises.md](../../docs/promises.md) says how the checker judges most of them.

**No promise, assumption or limit on this page may be weakened.** Only the verdicts change. The one amendment is in
P19, where it conflicted with P14. A promise that is broken is
still broken if the documents admit it. A run counts once: it is not repeated until it passes, and no excuse is added
after it.

A row's source is a document, a promise's name in [promises.md](../../docs/promises.md), a *goal* that Kestrel was built to meet,
or the *rule* that killing, pausing, cutting off or restarting a node may cost time, but never a right answer or data
that cannot be replaced. Where a goal or the rule promises more than the documents did at `59d6e77`, the row has the
stronger form. *Given up then* names what those documents left out, and is no exception to the promise.

## Assumptions

These are all. With n validators, f = floor((n - 1) / 3), and a quorum is n - f.

- **A1.** At most f validators lie in votes, heads or claims to be complete. Any number of nodes may crash, or lie about
  state.
- **A2.** Fewer than n - 2f validators at a time lie or have lost their disks (empty, old, or with damaged consensus
  files). A disk counts as lost until its validator votes again. The goals have no such bound. It was tightened for
  retired sets after forks were found (`0506641`, `2480392`), and the three points on that in `docs/promises.md` at
  `59d6e77` are part of A2.
- **A3.** A synced write survives, a key that runs twice at once counts among the f, and SHA-256, Ed25519 and BLS12-381 hold.
- **A4.** Genesis or the checkpoint is true, fewer than a threshold of the governors are hostile, and retired keys sign
  no false history.
- **A5.** Monotonic clocks run within 5% of each other.
- **A6, only for rows marked *progress*.** A quorum is up and connected, the node reaches it and one honest peer with
  the state, f + 1 of it kept their disks or caught up, wall clocks differ by at most an hour, and nobody floods a link
  or has thousands of addresses.

## The checks

| | Is |
|---|---|
| **F** | `cargo xtask faults --seed NEW --random 12`, of which every failure and every excuse is read. F `NAME` is one scenario |
| **L** `NAME` | `kestrel-lab run scenarios/NAME.toml` |
| **T** | `cargo xtask test`, by the tests that [promises.md](fault-runs.md#promised-but-not-in-a-record) names for that promise |
| **X** | Testers who wrote none of the code read it for ways to break a promise, and try those on the real programs, with scripts of their own that are not in this repository |
| **O** | The audit's check from outside, with a new seed. O `NAME` is one of its episodes of faults |

The check from outside is a program that is not in this repository, and shares no code with the node, the lab or the
checker. It runs each node as a process with its own network namespace and file system. Clients send transfers and
queries, read streams and run the commands, and record all that they send and get back. Meanwhile it kills, pauses and
cuts off nodes, and fills, wipes, damages and sets back their disks, within the assumptions. It then replays the ledger,
computes every state root, and judges 29 of the promises. It verifies no BLS signature, cuts no power and adds no delay.
It has three forms: ten minutes, 25 minutes, which fill a file of 1,024 blocks, and four validators with liars among
them.

## The goals and the rule

| | Promise | Source | Checked by |
|---|---|---|---|
| P1 | A node never signs or votes for a state root that it did not compute itself from verified nodes, and abstains when data is missing. | Goal; `own-root` | F, F `starved-joiner`, O |
| P2 | Every answer for an account, over HTTP/1.1 or HTTP/2 and also with `stale=true`, names a height that is final and is right for it, honours `min_height`, never reads missing as absent, and has a valid proof exactly if one was asked for. | Goal; `right-answer`, `final-height`; api.md | O, F |
| P3 | Any other reply to a well-formed query is a 503 `not_yet_available`, retryable and with `Retry-After`. | Goal; `refusal` | O, F |
| P4 | No block is final before a quorum has synced it to disk, and a validator syncs a block before it votes for it. | Goal; `synced-first` | F, F `slow-disk`, L `power-loss` |
| P5 | A block that any node has called final survives the crash of all validators and the loss of f disks, whatever f liars do. *Given up then:* a block that only liars saw become final. | Goal; rule; `saved` | O, F, F `hidden-blocks` |
| P6 | A restarted joiner keeps every node that it had verified, through any number of restarts and jumps, and its pruning takes nothing live or not yet filled. *Given up then:* after a crash, all but what the status had reported as held, and paths that were read ahead. The checker also cannot see a loss of under a sixth in a jump. | Goal; `keeps-state` | O `restart_alone`, F `joiner-jumps`, F `power-cuts` |
| P7 | A node never treats unverified data as present, and one that says `complete` can answer for every account while cut off from all peers. *Given up then:* damage that the node has not yet met. | Goal; `true-complete` | O, F |
| P8 | With the fill on, a joiner reaches the full state while any one honest peer that holds it is reachable, however often it restarts and whatever peers have pruned. *Given up then:* a joiner with no live quorum in reach, or without the rest of A6. | Goal; README; `completes` | O `lone_peer`, F `one-peer` |
| P9 | With 300 validators, 1.5 billion accounts in 2 TB, a block a second and 15,000 transfers a second, a blank validator votes and answers within five minutes; the stand-in is 20 million accounts, 3,000 a second and up to 1,000 small machines. The README says "about two seconds", and the scenarios 5 s. *Progress.* *Given up then:* the 2 TB, since that state takes 70 GB. | Goal; README | L `join`, L `herd-300-real-size` |
| P10 | A joiner meets its one-second vote deadline on 99% of blocks of 20,000 keys of which 30% are cold, also with the fill off. *Progress.* | Goal; lab.md, gate 3 | L `join-no-fill`, at the real size |
| P11 | When 100 of 300 validators rejoin at once, the chain still makes 0.98 blocks a second once they are on duty. *Progress.* | Goal; lab.md, gate 5 | L `herd-300-real-size`, L `each-300` |
| P12 | A node that comes back, with any disk, catches up before it signs or answers: nothing is for a height that had been overtaken for 5.5 s at its return, and wiped founders never begin the chain again. *Given up then:* the same as under P13. | Rule; `catch-up` | O, F |
| P13 | Killing, pausing, cutting off or restarting never costs a right answer: without `stale=true` no node answers from a height that has been overtaken for 5.5 s, or says `ready` there for 7.5 s, beside up to f liars. *Given up then:* up to an epoch for a block of which at most f honest validators know, and 3.5 s more for a machine woken from suspension. | Rule; `fresh`, `true-ready` | O, O `hidden_finality`, F |
| P14 | Data that cannot be replaced is never lost: no crash, pause, restart or jump, and no step of the runbook, makes the nodes together lose an account or a block that they held. *Given up then:* the state, if an incomplete validator jumps while no honest one is complete. | Rule; the runbook's third rule | O `complete_nodes_down`, O `wipe_in_turn`, F `last-complete-node-returns`, F `rolling-replacement`, L `replacing/*` |

## The chain

| | Promise | Source | Checked by |
|---|---|---|---|
| P15 | There is one chain, in which each block follows its parent, comes from its view's leader and has a quorum's certificate, and whose set and protocol change only as the governors in office approved, each change once. | `one-chain` | F, O |
| P16 | A block holds at most 40,000 transfers, each valid, sent and applied once, whose fees are burned, and names the root that [protocol.md](../../docs/protocol.md) gives. | `valid-blocks`; protocol.md | O, F |
| P17 | Every `vote` event is a real vote, and no validator signs against its earlier votes, even after an empty or old disk. The one exception is a `nullify` after a forgotten `finalize`, in a view in which a quorum has timed out. | `real-votes`, `no-double-vote` | F, O |
| P18 | The chain goes on by itself after every fault, also if it needs a validator that lost its disk or whose clock was set back, no f validators can halt it, and a node that was away comes back by itself, however long that was. *Progress.* | `recovers`; SECURITY.md; runbook | O, O `long_absence`, F |
| P19 | When faults end, every honest node is on duty (the first of 30 votes in a row within 1 s each, and of 30 s with 99% good answers) within 10 s, or 15 s after a halt or among liars, on a machine that is not overloaded, and also behind a backlog. P14 outranks this in one case: with its fill on, a blank validator [holds its first vote](../../docs/promises.md#when-a-first-vote-waits) while it is incomplete, its fill is advancing, fewer than f + 1 validators are complete, and the chain advances without it. The time for its votes counts from when that ends, and that for its answers is unchanged. *Progress.* *Given up then:* the blocks of Byzantine leaders, times when another node is away, and nodes with no complete disk in reach. | `duty` | F, O `backlog` |
| P20 | No peer, client, input or damaged file makes a node or a command end, panic or hang, and a node that is told to stop ends with 0. | `no-crash`; SECURITY.md | O, O `damage_identity`, F, T |
| P21 | From 18 s after the last fault (28 s among 100 or more), `quorum_margin` counts every validator that signs and none that is down, and a halt shows in `block_age_ms`. | `true-margin` | O, F |
| P22 | In a set of over 20, a validator does not lead in its first minute while a third is older, nor while incomplete if 2f others are complete. | `settles` | F `elders`, F `filling-leaders` |

## The API

| | Promise | Source | Checked by |
|---|---|---|---|
| P23 | A valid transfer is never rejected, and becomes final if it is sent until it is, to any node and in any order; sending again is harmless; and a parked one goes on by itself if its nonce or funds come within 600 blocks. *Progress.* | `transfers`; api.md | O, F |
| P24 | Of two transfers with one nonce at most one becomes final, and at one node the later does not replace the earlier. | api.md | O |
| P25 | A request that gets an error has changed nothing, every error has its documented status, `code` and `retryable`, none is a 500, and an unknown parameter or an address with a wrong character is refused. | api.md | O, `cargo xtask api` |
| P26 | `GET /v1/transfers/ID` is true: it finds every transfer of the newest `indexed_blocks` blocks that the node had, from 5 s after a restart or crash; `searched` never covers the block that holds it; 404 needs a current node and its whole window; and `conflict` means that another took the nonce. | `fates`; api.md | O, F |
| P27 | Every node serves each final block unchanged, fetches all the history that it is set to keep once its state is complete, has it when `history_blocks_left` is 0, and says `gone` only beyond `history_blocks`. | `saved`; api.md; runbook | O for 25 minutes |
| P28 | `/v1/payments` gives every final block from the height asked, in turn and once, with exactly its transfers for the addresses, resumes by `Last-Event-ID`, and refuses rather than steps over a block. | `payments` | O, F |
| P29 | `/v1/events` never drops or repeats an event, and ends the stream of a reader that is 1,024 behind. | api.md | O (order only), T |
| P30 | A clean stop keeps every block and state that the node had shown as final. | promises.md; runbook | O |

## Commands and clients

| | Promise | Source | Checked by |
|---|---|---|---|
| P31 | `kestrel send` succeeds only on a verified block with this very payment. With `--once` it pays once however often it is run or killed; two equal commands are two payments or one fails and says why; and after a kill the runbook's steps (`--resume ID`, or run it again if it printed no id) pay exactly once. | `--help`; runbook; exchange.md | O |
| P32 | `kestrel watch`, `transfer` and `balance` print only what they verified, add, hide and repeat no payment, and get on while one of their nodes is honest and has the blocks. | runbook; SECURITY.md | O, T |
| P33 | The TypeScript and Rust clients do the same, never go back to an older height, believe no set that they know is retired, and give one receipt for each payment; [the guide for an exchange](../../docs/exchange.md) credits each deposit once. | Their READMEs | T |
| P34 | `kestrel validator` says `final` only for a verified block and prints the height at which the change takes effect, refuses without `--force` a change that leaves no live quorum or under f + 1 complete validators, and the node takes its new role by itself; the mesh admits a key only from its addition to its last epoch. | runbook | O `set_change`, T |

## Operation

| | Promise | Source | Checked by |
|---|---|---|---|
| P35 | A node warns before its disk is full, then exits with 1 and signs nothing that it could not store, and is back by itself once there is room, however often it was started; `history_blocks` frees room at a start even on a full disk. | `no-crash`, `recovers`; runbook | O `full_disk`, F `still-full-disk` |
| P36 | Damage to the files of the state, the chain or consensus is never taken for data, and costs only what is then fetched again, with no operator; `db verify` finds it in the state; a read error that lasts 10 s stops the node. | SECURITY.md; store-files.md; network.md | O `damage`, F `flipped-*` |
| P37 | A snapshot starts another node complete and goes its own way, a state of another format is refused untouched, and `db reset` keeps blocks and votes. | runbook | T |
| P38 | Neighbouring releases work together one node at a time, a build can be rolled back until the switch, a switch needs a quorum's signed word, and a node that is too old says so and stops. | CHANGELOG; runbook | F `switch`, L `upgrade` |
| P39 | A genesis or checkpoint older than the trusting period is refused, and a node's own recent state never is; a node that sees two contradicting certificates exits with 3. | runbook; network.md | T |
| P40 | No log shows a secret, a key file that others can read is refused, and nobody on the network can forge or read the mesh's messages. | SECURITY.md | T |
| P41 | Every queue, request and reply stays within the bounds of [SECURITY.md](../../SECURITY.md), [api.md](../../docs/api.md), [network.md](../../docs/network.md) and [sync.md](../../docs/sync.md), the state within `memory_mb`; and no stranger with few addresses and no f validators make an honest vote late or keep a node from being current. | Those pages | `kestrel-lab attack`, L `attacks/*` |
| P42 | A stranger with no funds cannot delay payments, junk takes at most one block of each leader, no peer keeps another's transfer out of an honest block, and a backlog is served fairly. | promises.md | L `attacks/junk-*`, L `backlog` |
| P43 | After a short burst blocks grow no faster than the slowest validator can follow, a long backlog takes them beyond that only up to three times the usual load, and no liar or under four bad leaders in a row lower the load that is carried. | promises.md; consensus.md | L `halt-under-load`, O `backlog` |
| P44 | A complete node that was stopped for a minute is on duty within 3 s and fetches only what changed; one with a slow disk stays on duty through peers; the time left is right within a fifth at the real size; and a node warns of a host that makes it late. | promises.md | L `outage`, L `slow-reads`, T |
| P45 | The crates `trie`, `store`, `sync` and `limit` stand alone and keep what their READMEs say: every change is atomic and survives the process at once, every node of a kept version is found by position and hash, and no reply is used unverified. | Their READMEs | T |
| P46 | The system is written in Rust, and `cargo xtask demo`, `cargo xtask test` and the commands of the runbook work as printed. | Goal; README | Those commands |


## Verdicts

*Held* means that the named check found nothing, and not that nothing is there. *Broken* takes in every known bug, also
if no run of that check met it. The open ones are [in the README](../../README.md#known-issues), and the fixed ones [in the
journal](../README.md). *Not checked* means not by someone who wrote none of the
node. A verdict stands until its check is repeated, even if the bugs behind it have been fixed.

After a check, add it to [the runs](#the-runs), and change the second and third column of each promise that it covers.

| | Newest verdict | At | The audit of `59d6e77` found |
|---|---|---|---|
| P1 | Held in O | `0c8cf6a` | Held |
| P2 | Held in O | `0c8cf6a` | Broken: another chain's snapshot was served |
| P3 | Held in O | `0c8cf6a` | Held |
| P4 | Held in F `slow-disk` and F `power-cuts`, with no real power cut | `d659a5b` | Held, with no real power cut |
| P5 | Held in O | `0c8cf6a` | Broken: voters deleted their copies, unwritten blocks counted as held, and the archive lost blocks unnoticed |
| P6 | **Broken**: some rot on every disk loses a range. Held in O | `d659a5b` | Broken: one rotten byte on each disk lost the whole state |
| P7 | **Broken** in X: a state that was copied by hand said `complete`, and alone refused queries. Held in O | `d659a5b` | Held |
| P8 | Held in O | `0c8cf6a` | Broken: near liars, one stranger, a halted chain or a short history stopped a fill |
| P9 | **Broken** | `59d6e77` | Broken: 3 of 99 joiners never came on duty among 300. Lost packets and a leak of memory also broke it |
| P10 | Not checked | `59d6e77` | Not checked. The README reports misses |
| P11 | **Broken** | `59d6e77` | Broken: 0.94 blocks a second |
| P12 | Held in O | `0c8cf6a` | Held |
| P13 | Held in O | `0c8cf6a` | Broken: one liar and one crash gave old answers as current |
| P14 | **Broken** in X, by wiping the validators in turn, and by opening a rotten log that is partly cached. Held in O | `0c8cf6a` | Broken: jumps and rot lost the state, and a recipe of the runbook the last copy of a block |
| P15 | Held in O | `0c8cf6a` | Held |
| P16 | Held in O | `0c8cf6a` | Held |
| P17 | Held in O | `0c8cf6a` | Held |
| P18 | **Broken**: a long halt can outlast its cause, and damaged votes, a checkpoint or an unwritable archive can keep a chain halted. Held in O | `d659a5b` | Broken: one liar, one power cut, a long halt or a short history stopped the chain or a node for good |
| P19 | **Broken** by leaders that waste their turns. Held in O | `d659a5b` | Broken: by lost packets, a backlog, wasteful leaders, an undecided validator and an old chain |
| P20 | **Broken** in X: by a bad inode, and by slow syncs, which is fixed since. A fourth damage within a minute breaks it too. Held in O | `d659a5b` | Broken: strangers, memory, a long halt and damaged files ended nodes, and one reply froze a client |
| P21 | Held in O | `0c8cf6a` | Broken: once, among 22 validators |
| P22 | Held in F `elders` and F `filling-leaders`, with 22 validators | `d659a5b` | Not checked |
| P23 | Held in O | `0c8cf6a` | Broken: a stranger, resending clients and a follower behind a follower kept transfers out |
| P24 | Held in O | `0c8cf6a` | Broken: the later won half of the time |
| P25 | Held in O | `0c8cf6a` | Held |
| P26 | Held in O | `0c8cf6a` | Broken: the index came back late, and 404s came from an old height |
| P27 | **Broken**: below two lost blocks of a retired set, unless f + 1 validators hold the older ones. Held in O for 25 minutes | `d659a5b` | Broken: rot, holes and strangers made history unservable |
| P28 | Held in O | `0c8cf6a` | Held |
| P29 | Held in O and X. Slow readers' streams ended with no gap, but the bound of 1,024 was not checked | `d659a5b` | Held for the order |
| P30 | Held in O | `0c8cf6a` | Held |
| P31 | **Broken** in X: `--resume` could answer for an equal payment, which is fixed since. `--once` fails with a link to a removed file. Held in O | `0c8cf6a` | Held |
| P32 | **Broken** in X: `balance --stale` believed a retired set, which is fixed since. Held in O | `d659a5b` | Broken: a retired set could forge a payment, and old balances passed |
| P33 | **Broken** in X: both clients believed a retired set, which is fixed since. TypeScript's `block` and `sync` time out beside three hung nodes. No payment was made twice, and the guide's books were exact | `d659a5b` | Broken: the same forgery, and the guide failed after 14 days |
| P34 | **Broken** in X: rotations of keys could halt the chain, which is fixed since. A move to a dead address is only warned of while a quorum is left. Held in O | `0c8cf6a` | Broken: a candidate's seat could be stolen |
| P35 | Held in O | `0c8cf6a` | Held, but the warning was only seen in logs |
| P36 | **Broken**: some rot on every disk loses accounts, and some unreadable files end every start. Held in O | `d659a5b` | Broken: rot lost state and blocks, and ended starts |
| P37 | Held in X | `d659a5b` | Not checked |
| P38 | Held in X, for rollbacks and for the switch | `d659a5b` | Held for the switch. Rollback not checked |
| P39 | Held in X | `d659a5b` | Not checked |
| P40 | Held in X. Altered traffic was last tried at `c9fa989` | `d659a5b` | Not checked |
| P41 | Held in X for the bounds of sync.md. `memory_mb` was not checked | `d659a5b` | Broken: by connections, memory and files |
| P42 | **Broken** in X: one client's junk delays the other clients of its node | `d659a5b` | Broken: a stranger could delay payments, and keep out a sender |
| P43 | **Broken**: a backlog can drain slowly. L `backlog` met its limits | `d659a5b` | Broken: blocks grew to 22 times the load |
| P44 | **Broken** in X: slow syncs make votes late. The return held, and the time left was within 8% at 20 million accounts | `d659a5b` | Not checked |
| P45 | Held in X, without power cuts | `13e0537` | Not checked |
| P46 | **Broken** in X: `init`, `db verify` and the recipe for a new key could mislead, and are fixed since. The other recipes that were tried held | `d659a5b` | Broken: three recipes failed, and a test failed once |

## The runs

The commits before `de616d2` in this table cannot be checked out, since [their history was
lost](../README.md). That commit holds all of their changes.

They ran on a few cores of a shared machine, often beside other runs. F with 50 drawn runs, and most of L, have not been
repeated since the audit.

| Commit | Check | Result |
|---|---|---|
| `75ab540` | O with four validators and liars, seed `e9377efd`: 635 blocks, 205,374 transfers, 66,985 queries and 97 starts | 24 of 29 held. P13 and P26 broke by hidden finality, P20 and P36 by a damaged `identity.json`, and P24 by the later of two rivals. All three were known, and not yet fixed |
| `83f3c86` | F `damage-N`, short, seed `first`, with single bytes only | 6 of 6 passed. On `59d6e77`, 5 of the 6 failed |
| `c25b510` | O with four validators and liars, seed `1542cdb9`: 581 blocks, 199,513 transfers, 61,641 queries and 94 starts | All 29 held |
| `c25b510` | F `damage-N`, short, seed `second` | 10 of 10 passed, after a first attempt in which the lab stopped all ten since the machine's disk was full. On `59d6e77`, 2 of the first 3 failed |
| `2832eea` | L `opening-slow-disk` | Passed, with a heap of 1,365 MB. On `59d6e77` it failed, with 3,362 MB |
| `2832eea` | F `damage-N`, short, seed `third` | 11 of 12 passed, and **one lost accounts**. That seed passed when it was run a second time to study it, since the places of the rot vary with the files |
| `2832eea` | F `damage-N`, in full and timed, seed `fourth` | The one run passed |
| `5ab6c35` | O for 25 minutes, seed `963db3a1`: 1,390 blocks, 463,299 transfers, 137,338 queries and 182 starts | 28 of 29 held. P24 broke in 4 of 541 trials |
| `3eac12f` | O, seed `5495d051`: 508 blocks, 178,948 transfers, 57,198 queries and 86 starts | 28 of 29 held. P24 broke in 3 of 192 trials |
| `3eac12f` | O with four validators and liars, seed `20007f36`: 519 blocks, 201,921 transfers, 55,439 queries and 91 starts | 28 of 29 held. P24 broke in 1 of 193 trials |
| `3eac12f` | F with 12 drawn runs, seed `fd7f3395`: 3,210 blocks, 3,372,820 transfers, 973,147 answers and 632 faults | 11 passed. **`random-0` broke `duty`** twice, with up to 18.6 s, while a node waited 4.4 s for a core. In eight, `duty` was not asked for a time in which the scenario has nobody serve the state |
| `3eac12f` | F, timed, eight named scenarios | Seven passed. **`short-history` broke `keeps-state`**, with 21.6 MB against 21.0 |
| `a78c02c` | L `join`, three times | All [met their limits](benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit) |
| `13e0537` | O, seed `e3492d8d`: 548 blocks, 213,472 transfers, 61,047 queries and 84 starts | All 29 held |
| `13e0537` | O for 25 minutes, seed `ddbad79e`: 1,551 blocks, 540,121 transfers, 177,965 queries and 206 starts | All 29 held |
| `13e0537` | O with four validators and liars, seed `cf9fb951`: 590 blocks, 201,826 transfers, 62,172 queries and 94 starts | All 29 held |
| `13e0537` | F `short-history`, `peers-dropped` and `stranded-vote-filling`, short, seed `ci` | **The last two broke `keeps-state`** |
| `13e0537` | X of the core, the clients, the operator's tools and the promises | **24 bugs**, among them a fork and two losses of the state after disk errors that passed, and a payment made twice. Their own random runs, with 7,426 blocks and 1.67 million transfers, showed no wrong answer |
| `efdef54` | X of the fixes for those | **Six bugs.** On a real file system, the fixes for disk errors still let the chain fork or halt |
| `bea0cef` | F `short-history`, `peers-dropped` and `stranded-vote-filling`, short, with four seeds | All 12 passed |
| `bea0cef` | X of the pooling of accounts, the trial of an anchor and the warning of slow syncs | **Three bugs**, of which one left accounts lost. 15 runs with rot in every log ended whole |
| `e69ea2a` | X of the second fixes for disk errors, the commands and the mempool | **Seven bugs**, among them a fork on a model of a device with a write cache, and an old balance at a handover. None was in the mempool |
| `bea0cef` | L `steady` for an hour, with four validators: 3,727 blocks and 11,171,886 transfers | It [met its limits](sizing.md#what-to-buy) |
| `bafd05f` | X of the third fixes for disk errors, the vote journals, the rewind and the clients | **Two bugs.** One fix lost the state, and was undone. A final change can still be reported as failed |
| `bafd05f` | O, seed `6d5886f5`: 514 blocks, 185,576 transfers, 67,883 queries and 94 starts | All 29 held |
| `bafd05f` | O with four validators and liars, seed `5a96b16a`: 498 blocks, 199,847 transfers, 54,589 queries and 90 starts | All 29 held |
| `015288e` | O for 25 minutes, seed `509483b4`: 1,373 blocks, 524,039 transfers, 138,345 queries and 223 starts | All 29 held. O reads no logs, and they show a panic after damage, which breaks P20 |
| `015288e` | O, seed `cdd01c60`: 547 blocks, 191,974 transfers, 87,970 queries and 115 starts | All 29 held |
| `015288e` | O with four validators and liars, seed `25e543eb`: 588 blocks, 200,404 transfers, 62,293 queries and 85 starts | All 29 held, with one such panic |
| `015288e` | F with 12 drawn runs, seed `7c41e0d3`, of which six had failed at `59d6e77`: 3,073 blocks, 3,242,212 transfers and 491 faults | All passed. In four, `duty` was not asked for a time in which nobody in reach had the state |
| `015288e` | X of the core, the clients, the operator's tools and the promises | **14 new bugs**, among them two double payments and two losses of final blocks. Their own random runs showed no wrong answer |
| `015288e` | F, the first 37 of the 50 drawn runs of seed `9b224616`, of which six had failed at `2335ff0` | All 37 passed. Three more were stopped to free their cores, and the last ten have not been run |
| `42aeb19` | X of the fixes for the clients, the votes, unreadable files and lost blocks | **14 bugs**, among them three forks after damage to the votes of two validators, and a loss of the state after read errors that passed |
| `fcf615d` | X of the mending, the undoing of a rewind, and the second fixes for the clients | **Seven bugs.** One let a liar keep the chain halted |
| `f8f446e` | X of the second fixes for the votes, unreadable files and forged histories | **Eight bugs**, six of them new with those fixes. No fork or wrong balance was seen |
| `56c2ebe` | O, seed `124aa82b`: 571 blocks, 186,865 transfers, 87,932 queries and 126 starts | All 29 held |
| `56c2ebe` | O with four validators and liars, seed `f97fa14c`: 564 blocks, 199,423 transfers, 57,660 queries and 92 starts | All 29 held. A first start of it was stopped after 108 s to save memory |
| `f82b641` | F, short, seed `ci` | **23 runs failed** with blocks "stamped in the future". The machine's clock had jumped ahead by 20 to 27 s three times, in all runs at the same moments, and the checker [did not allow for that](../bugs/testing/bug-machine-clock-jumps.md) |
| `de616d2` | O, seed `1d07c3d8`: 694 blocks, 174,117 transfers, 73,872 queries and 88 starts | All 29 held |
| `de616d2` | O with four validators and liars, seed `e9c333e0`: 589 blocks, 162,121 transfers, 55,825 queries and 90 starts | All 29 held |
| `de616d2` | O for 25 minutes, seed `e72cf670` | **The script itself failed** after 324 s, as it shrank a disk. Nothing had broken by then |
| `de616d2` | The same with that step retried, seed `c4263322`: 1,342 blocks, 473,610 transfers, 133,659 queries and 194 starts | 28 of 29 held. **P35 broke once** |
| `de616d2` | A join from outside, with 3,000 transfers a second, on an overloaded machine | **It failed**, with 2,608 final transfers a second of the 2,850 needed. At a lower load, a run that was to find the cause reached 2,948 |
| `de616d2` | X of the core, the clients, the operator's tools and the promises | **14 new bugs**, among them three halts after a crash, a loss of the state, and two forks beyond A2. Their own random runs showed no wrong answer |
| `de616d2` | L `join`, three times | All [met their limits](benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit) |
| `ce78fb7` | X of the fixes for the votes, and for forged histories | **Two bugs**, both new with the first. One forked the chain |
| `08149a3` | X of the fixes for rotten logs, rewinds and kept states | **Three bugs** that left accounts unavailable, one of them new with those fixes |
| `08149a3` | F, short, seed `ci`, on an overloaded machine | 82 of 84 passed. **[`halted-after-a-crash`](../bugs/testing/bug-one-peer-stopped-too-early.md) and [`silent-census`](../bugs/testing/bug-scenario-ended-before-the-fill.md) failed**, each by a race in its scenario |
| `d5b8ab2` | F, runs 37 to 41 of seed `9b224616`, on four cores beside compilers | Four passed. **`random-40` broke `duty`** six times, with up to 10.4 s, while a node's threads waited 12 s for cores in one second. Run 42 was stopped to free its cores, and the rest have not been run |
| `d5b8ab2` | X of the fixes for the clients | **Three bugs**, one of them new with those fixes. No payment was made twice |
| `5dba363` | X of the fixes for crashes that left disks blank | **One bug**, after a rollback. 54 new chains with kills and power cuts at their first block all went on |
| `effca55` | X of the fixes for the operator's tools | **One bug**, a fork beyond A2 |
| `1e087c9` | X of the second fixes for the clients and for forged handovers | **One bug**, a false receipt with retired keys, new with those fixes |
| `2421a22` | O, seed `504efc5f`: 542 blocks, 190,120 transfers, 56,490 queries and 89 starts | All 29 held |
| `2421a22` | O with four validators and liars, seed `7a9b70c8`: 533 blocks, 172,645 transfers, 56,592 queries and 88 starts | All 29 held |
| `2421a22` | X of the second fixes for kept states and rotten logs | **It lost accounts** when a state that was put back had rotted, which is [fixed since](../bugs/recovery/bug-put-back-state-passed-for-whole.md) |
| `f233dd6` | X of that fix, and of the last for the clients | **Two bugs.** One [lost accounts after a rewind](../bugs/recovery/bug-rewound-state-passed-for-whole.md), which is fixed since |
| `c9fa989` | O, seed `65505e41`: 535 blocks, 185,147 transfers, 56,216 queries and 100 starts | All 29 held |
| `c9fa989` | O with four validators and liars, seed `08697bd1`: 609 blocks, 187,474 transfers, 61,378 queries and 87 starts | All 29 held |
| `c9fa989` | O for 25 minutes, seed `6a193cb4`: 1,377 blocks, 463,086 transfers, 132,942 queries and 178 starts | 28 of 29 held. **P19 broke** at one block, with votes of up to 2.9 s. The check itself, and another network on the same cores, stalled in the same seconds |
| `c9fa989` | X of the core, the clients, the operator's tools and the promises | **Nine new bugs**, among them a fork by a step of the runbook and three halts. Their own random runs showed no wrong answer |
| `c9fa989` | F, runs 42 to 49 of seed `9b224616`, on six cores of a busy machine | Seven passed. **`random-44` broke `duty`** 12 times, with up to 48 s, while a node's threads waited 18 s for cores in one second. **It also broke `keeps-state`**: after five validators were wiped, one fetched 11.2 MB where 10.1 were enough. [A salvage beside the fill](../bugs/recovery/bug-salvage-beside-the-fill.md) fits that, which we did not confirm |
| `c9fa989` | F `long-halt` and `silent-census`, timed, on two cores | The second passed. **The first broke `duty`**: one vote of the joiner was 1.5 s late, while a node's threads waited 8 s for cores in one second |
| `c9fa989` | L, six attacks, on two cores | Five met their limits. **`cold-paths` did not**, with 0.80 blocks a second, while each of its four nodes used up to 0.45 s of CPU a block |
| `5266189` | X of the fixes for kept states, for blank disks and for the clients | **Three bugs.** One fix cost accounts, and [was undone](../bugs/recovery/bug-bad-inode-in-the-state.md) |
| `c599bf9` | X of the fixes for rotten logs and for the archive | **Two bugs**, and nothing was lost. One return to duty in a random run took 21 s, for no reason that we found |
| `58598fc` | L `join`, three times | All [met their limits](benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit) |
| `58598fc` | F, short, seed `ci`, on an overloaded machine | 82 of 84 passed. **`halted-one-peer` broke `keeps-state`**, since [a salvage ran beside the fill](../bugs/recovery/bug-salvage-beside-the-fill.md). **In `stranded-vote-filling` a starved node did not end its fill in 70 s** |
| `edfa07b` | 68 of the planted bugs | 65 were caught. The other three now have tests |
| `1da3104` | X of the fixes for holes in the state, and for the archive | **Two bugs**, and nothing was lost |
| `3a19989` | X of the last of those fixes | **One bug**, which kept a validator off duty |
| `3a19989` | O, seed `81d6b5ea`: 546 blocks, 186,687 transfers, 59,138 queries and 105 starts | All 29 held |
| `3a19989` | O with four validators and liars, seed `672d8de2`: 627 blocks, 193,845 transfers, 62,533 queries and 90 starts | All 29 held |
| `3a19989` | F `long-halt`, `forged-census` and `teased-long`, the first drawn run of seed `5be71d04`, and L `cold-paths` | All passed. The results of the further runs of that batch were lost unread |
| `d659a5b` | O, seed `3dcbd250`: 544 blocks, 184,734 transfers, 86,071 queries and 113 starts | All 29 held |
| `d659a5b` | O with four validators and liars, seed `c8307bf9`: 665 blocks, 230,102 transfers, 70,345 queries and 92 starts | All 29 held |
| `d659a5b` | O for 25 minutes, seed `7d0a5583`: 1,393 blocks, 519,709 transfers, 167,003 queries and 253 starts | All 29 held |
| `d659a5b` | Twelve scenarios of F and L, most of them made smaller, on three shared cores | Ten passed. **`join-storm` failed**, with 78.8% of votes on time, and **`polls-hung`**, with 3% of queries refused. They are written for 29 and 9 cores |
| `d659a5b` | X of the core, the clients, the operator's tools and the promises | **Eight new bugs**, among them a panic and two false answers with retired keys. Their own random runs showed no wrong answer |
| `5a405c8` | T, whole, with the 84 short runs of F | It passed |
| `5a405c8` | X of the fixes for the clients, the archive, consensus and kept states | **Three small bugs**, all new with those fixes and fixed since, and two more cases that a kept state does not mend. The fix for two jumps after rot could not be confirmed |
| `5b51f56` | X of the second fixes for `send` and `status` | **Three small bugs**, one of them new with those fixes. No payment was made twice |
| `4fe157e` | X of the third fixes for `send` | **Two bugs**, both new with those fixes, of which one paid twice. They [were undone](../bugs/clients/bug-lost-payment-stayed-in-doubt.md#what-remains) |
| `4fe157e` | F with 12 drawn runs, seed `b6401545`: 3,054 blocks, 2,988,355 transfers, 906,098 answers and 627 faults | All passed. In six, `duty` was not asked for a time in which nobody in reach had the state |
| `5671afa` | O, seed `d474217c`: 536 blocks, 180,750 transfers, 57,498 queries and 97 starts | All 29 held |
| `5671afa` | O with four validators and liars, seed `e9f6fb74`: 579 blocks, 195,289 transfers, 59,399 queries and 86 starts | All 29 held |
| `5671afa` | A join from outside, with 3,000 transfers a second | It passed, and the joiner was on duty in 1.9 s |
| `5671afa` | X of the second fix for empty slots | **One small bug**, which [is open](../bugs/chain/bug-rot-in-an-empty-slot.md) |
| `5671afa` | O for 25 minutes, seed `8d0ff69e`: 1,362 blocks, 483,660 transfers, 158,162 queries and 218 starts | All 29 held |
| `5671afa` | L, ten of the smaller attacks, seed `06519ad2` | All met their limits |
| `5671afa` | The audit's burst of transfers, on two cores | **It failed** at 3,600 transfers a second, which those cores did not carry even before the burst. Its rate is meant to be fitted to the cores, and a second run, at 1,900, passed |
| `ae96608` | T, whole, with the 84 short runs of F | It passed |
| `ae96608` | O with four validators and liars, seed `59cb08d2`: 626 blocks | All 29 held |
| `ae96608` | O, seed `2f96fa6e` | **The script itself failed** after 169 s, as it shrank a disk. With only that step retried, all 29 held over 641 blocks |
| `ae96608` | X of the core, the clients, the operator's tools, the promises and the last fixes | **Eight new bugs.** Their own random runs showed no wrong answer |
| `ae96608` | The large model check, and the demo in a fresh clone | Both passed |
| `ae96608` | 76 of the planted bugs | 75 were caught. **`forged-handover-stays` survived**, since [a later fix covered for it](../bugs/chain/bug-forged-handovers-with-the-fill-off.md) |
| `76cbef9` | X of the fixes for the clients, the operator's tools and kept states | **Two bugs**, both new with those fixes and fixed since |
| `76cbef9` | L `rough`, with 13 validators | Its results were lost unread |
| `b36ccc5` | L `join`, three times | All [met their limits](benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit) |
| `69bfe69` | O in its three forms, seeds `df339b21`, `b24126b9` and `4a50de78`: 499, 1,382 and 610 blocks | All 29 held in each. Three known issues were shown again beside them |
| `69bfe69` | F, timed, six named scenarios and one drawn run | All passed |
| `69bfe69` | X of the core, the clients, the operator's tools, the mending and the scrub | **Seven bugs.** One was new with the scrub's fix, and is fixed since. The others are fixed since, in part or whole |
| `cf9b86c` | X of the five fixes since `69bfe69` | No bug |
| `a284931` | T | **It failed.** Of the 84 short runs of F, **`only-complete-node-jumps` and `short-history` broke `keeps-state`**, with 209.7 MB against 201.0, and 23.4 against 21.0. [A salvage fetched each account up to four times](../bugs/recovery/bug-salvage-fetched-accounts-many-times.md), which is fixed since |
| `3c7d676` | F with 12 drawn runs, seed `3995da38`, beside other work | Ten passed. **`random-3` broke `duty`** twice, with up to 17.9 s. **`random-4` broke `keeps-state`**: a node went from 4.8% of the state to none. In the first, no honest node's present disk had ever held the whole state, so [the checker was wrong to ask for `duty`](../bugs/testing/bug-rotten-disk-counted-as-whole.md), and the same record now passes. The second was [a jump over one block](../bugs/joining/bug-jump-over-one-block.md), which lost nothing on the disk, and is fixed |
| `3480557` | T | **It failed.** Of the 84 short runs of F, **`power-cut-and-rot` broke `true-complete`**, since [its audit came before a node had met its damage](../bugs/testing/bug-audit-before-the-damage-was-met.md) |
| `3c7d676`, `efaab81` | X of the fixes for the page cache, `send`, the operator's tools and rot after a jump | **Eight bugs.** One was new with the fix for the cache, and lost every account. They are fixed since, in part or whole |
| `bfc7f81` | O in its three forms, seeds `0f890e0b`, `762108b5` and `a0335b66`: 569, 1,369 and 538 blocks | All 29 held in each. So they did in six more runs with power cuts, frozen disks, rot and a halt of 11 minutes, whose signatures were verified too |
| `bfc7f81` | X of the core, the clients, the operator's tools and the promises | **Four new bugs**: three losses of accounts after rot in a log that was partly cached, and a halt after rotations of keys. **Five known ones showed again**, among them a wrong receipt and `short-history`'s surplus, which are both fixed since |
| `d95ecf9` | X of the fixes for `send` | **Two bugs**, one of them new with those fixes. In each, following an error's advice paid twice. Both are fixed since |
| `8c2b4f2` | X of the fixes for `send`, `db verify`, a jump over one block and the rotation of keys | **One bug**, a second case of that rotation, which is fixed since |
| `e9088f0` | X of the fixes for the salvage and for a log that is partly cached | **One bug**, which [lost every account](../bugs/recovery/bug-start-built-on-a-cached-end.md) after rot and a reboot, and is fixed since. 45 pairs of runs with damaged disks ended as they did before the salvage's fix |
| `c1ba498` | The audit's burst of transfers, at 3,600 a second | It passed, with 1.14 times the load carried afterwards |
| `e9088f0` | T, whole, with the 84 short runs of F | It passed |
| `c1ba498` | L `rough`, with 13 validators, seeds `7108ff7a`, `ad1b300a`, `e02990e6`, `e8bd5085` and `d626e988` | All five met their limit, with duty within 2.9 s of a quorum |
| `0c8cf6a` | O, seed `4fc17d65`: 559 blocks, 201,641 transfers, 61,958 queries and 108 starts | All 29 held |
| `0c8cf6a` | O with four validators and liars, seed `d12371a7`: 552 blocks, 209,394 transfers, 58,600 queries and 90 starts | All 29 held |
| `0c8cf6a` | O for 25 minutes, seed `07958303` | **The script itself failed** after 725 s, as it shrank a disk. Nothing had broken in the 670 blocks by then |
| `0c8cf6a` | F with 12 drawn runs, seed `b7e96c86` | All passed. In six, `duty` was not asked for a time in which nobody in reach had the state |
| `0c8cf6a` | X of the last fixes for the log's end and for the rotation of keys | **Two bugs**, neither new with those fixes, of which one [lost accounts](../bugs/recovery/bug-cached-frames-vouched-for-a-torn-one.md) after a kill and rot. Both are fixed since. In 1 of 718 random trials, with two damaged segments, an opening left fewer accounts than a reboot, and we did not find out why |
| `0c8cf6a` | L `join`, three times | All [met their limits](benchmarks-until-385e602.md#one-joiner-before-and-after-the-fixes-for-the-audit) |
| `0c8cf6a` | 58 of the planted bugs, among them all that are new since `ae96608` | 57 were caught. **`start-skips-without-asking` survived**, since its scenario catches it only by chance. It now has a test of its own |
| `5468028` | X of the last two fixes | **Two bugs**: a second case of that loss after a kill and rot, and a lesser one that was new with its fix. Both are fixed since |
| `5468028` | O in its three forms, seeds `304c8e9b`, `51742985` and `f5bb07ea`: 568, 1,257 and 607 blocks | All 29 held in each |
| `906ffbe`, `3cab3d7` | X of the fixes for those two bugs | **Three more cases**, which [are open](../bugs/recovery/bug-cached-frames-vouched-for-a-torn-one.md#what-remains). In 15 of about 1,390 random trials of rot, an opening left fewer accounts than a reboot |

**What `damage-0` of the seed `third` showed.** Four validators, with no liar among them, lost power, and then each lost
4 to 12 KB of its cells and of its log at a place of its own. That cost one of them its only run. The second lacked 1%
of the state at height 24. The other two had fallen back to height 20, and could not confirm eight of the 256 ranges of
keys there. The chain halted for 62 s. Those two then jumped, and all four stayed at 99.98% until the run ended 85 s
later. We infer that the missing cells had changed in blocks 21 to 24, so that the disks together could still have
rebuilt them. [A node now does that](../bugs/recovery/bug-changed-cells-lost-after-a-jump.md).

## How the promises have changed since

Some statements of [promises.md](../../docs/promises.md) differ from this list. A3 used to assume that no key runs twice at
once. P19 now lets a first vote wait, since it conflicted with P14. P36 used to have a read error of 10 s stop the node.
P35 used to free room on an incomplete node too, which could delete blocks that P14 protects. P16 and P43 follow [the limit on blocks](../../docs/consensus.md#timing): the cap was 40,000, and
blocks grew only as fast as the slowest validator could follow. A leader's word can make a joiner fetch for one full block a view, where it was twice a recent block.
