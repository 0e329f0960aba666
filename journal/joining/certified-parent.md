# A joiner votes without executing the parent, and skips what it does not sign

- **Decision.** An incomplete validator executes a block from its parent's certified root if its own work on that parent is not done. Peers send only the
  tops of paths that the parent changed. While a node holds under half of the state, it does not execute a final block for which it signs nothing.
- **Main figure.** On blocks of 16,000 among 1.5 billion accounts, a joiner of one core without AVX-512 voted on time from 1.7 to 2.8 s after its start, in eight joins of 8 s on a busy machine.
- **Status.** Current. It replaced a blank node's extra jumps in its first three seconds.

Code: `crates/sync/src/blocks.rs`, `crates/node/src/state/execute.rs` and `crates/node/src/state/skip.rs`.

## The problem

A vote needed the state after the parent, and the only way to get that was to execute the parent. So one late block made the next one late too. Among 22 machines at `728ee5cb`, four of the joiners' eight late votes
waited for the parent. A joiner that fell four blocks behind jumped, and an independent reviewer (a model) counted three missed votes for each jump: the jump ended all loads, and what had been read ahead was useless under the new root.

A blank node meets the same case at every start. It has missed the slices of the block that is being voted on, and may not vote yet. Still it had to fetch 15 MB for that block, or wait until it was final and jump.

A follower executed every block, although it signs nothing and stores only the range that its fill has reached.

## Why the parent's root may be taken on trust

A review executes a block only once the block or its parent has a quorum's votes. So f + 1 honest validators have computed the parent's root, each from a root that was certified in turn. That is the same trust as after a jump.
The node still computes the root that it signs, from paths that hash to the parent's. If it has executed the parent itself and found it invalid, it abstains as before.

## Getting from the paths that were read ahead to the parent's root

Slices come before the parent is notarized, so their paths are read under an older root. These were the options. Only the last was built.

| Option | Bytes, beside a witness of 15 MB | Why, or why not |
|---|--:|---|
| Fetch the whole witness again under the parent's root | 100% | It takes as long as executing the parent |
| Read ahead under the parent's root in the first place | 0 to 22% | Servers must have executed the parent first, so every request waits, also when the joiner is on time. A half-filled store could not be read |
| The server compares two versions, and sends changed siblings only | 5%, reckoned by the reviewer | Such a reply cannot be verified by itself, and a server that sends too little cannot be told from a stale path |
| **The asker names a depth for each key** | **13%**, reckoned | It is an ordinary fragment, and too short a reply is the server's fault |

The asker has the parent's transfers, and so its keys. A path has changed down to where it leaves the nearest of those, and no further. The reply is the part of the trie that both blocks' keys pass through: about two hashes a key, in place of fifteen.
These bytes are spent only while the node is late, and the request ends if the node's own execution gets there first.

**No new message.** A request for paths already says how many bytes of each key it sends, and askers used 8 or 32. Nine now means that the last is a depth. A server of `728ee5cb` takes it for a part of the key, and sends the whole path, which the asker accepts.
So there is no fallback to write, and no round trip is lost on "not understood".

**If nobody has the parent's state,** as when all validators are incomplete and have restarted, a parent that is not final after a second is executed after all.

## Skipping

The head must still pass the parent. To execute it then would only move the work, so the node fetches the new paths of the keys that it stores, and the new hashes of the holes that hide the others. It jumps with those, and nothing that it held is masked.
A blank node fetches nothing. That costs the held share of a witness, and executing costs the rest, so the rule changes at a half.

A validator first gives its own execution 700 ms from finality, since its vote may still be on time. It then ends that load, which would share the link with the next block's.

We considered applying the transfers to the held accounts, which would need only a few dozen hashes from peers. But whether a sender pays the account fee depends on a recipient that the node does not hold. That would have put a second copy of the ledger's rules here.

**The cost.** Paths that were read ahead for a skipped block are dropped, since the block has overtaken them. A validator that is always over a second late now casts no votes, where it cast late ones, until its vote is needed.
A follower that holds little no longer passes witnesses on to its neighbours, so those that execute ask validators.

## The block that a joiner may not vote on

A validator sits out the view after its start. In traces of five joins it still spent 130 to 280 ms on that block's signatures, and began to fetch its paths, just before the first block that it could vote on.
A filling node now reads only the first 6,000 transfers of such a block, which widens its connections' windows, and executes it only if it is not final within a second. The gain was not timed apart.

That change brought a fault. A node counted as a voter only once an execution had begun, and now none had. So on a slow core its first real block was skipped while the signatures were being checked, and one join of three took 4.2 s. Slices and proposals now count too.

| One core, blocks of 16,000, a busy machine | First vote from which all were on time, s |
|---|---|
| `728ee5cb` without holding, by the reviewer | None, in six joins |
| Flat paths and the certified parent, with every block still stored in cells | 2.1, 4.4 |
| With the log of paths | 1.7, 2.3, and with less memory 3.3, 2.0, 2.2, 1.9, 1.8 |
| With this section's change and its fix, without AVX-512 | 2.3, 2.1, 1.7, 2.5, 2.8, 1.9, 2.5, 2.0 |

Each join lasted 8 to 14 s, so none is a time to duty by the lab's rule. The certified parent was not timed without flat paths.

## What stays open

- **The peak.** On an idle machine, before the change above, one run on six cores took 4.3 s and one on four 2.3 s. Its late votes waited 500 to 700 ms for paths. That was not traced. By calculation the nearest server, which gets nearly all
  requests, reaches its budget and its 32 places for one caller at blocks of 55,000. Counting the keys that a peer still owes as distance would spread them, but a far peer's connection is then cold. We wrote that, and did not measure or keep it.
- **A link that just carries the load.** In `leaders-waste.toml`, with seeds 1 and 2, the joiner was not on duty in 75 s, and 59 and 35% of its votes were on time. With blocks held back it had taken 11 s. The block after two failed turns has 8,000 transfers,
  which with its paths takes that link of 50 Mbit/s over a second, and three more follow in 2.3 s. Two small blocks also give less of the top than the stored paths did. Keeping blocks by their bytes, and not two, would spare about a third of the paths' bytes, by calculation.

## A leader's debt

A node does not read ahead for [a leader whose slices came to nothing](../bugs/joining/bug-leaders-that-waste-their-turns.md). The debt was paid when the node's own review ended, which for a late node is two seconds after the proposal. It is now paid once the block is here and notarized.

The first test of that still failed, and showed a second fault. A leader with two turns in a row, as at an epoch's end, begins the second before the first is notarized. So every node took it for a debtor, and relays held its slices back. The turn under way no longer counts.

## Wrong guesses

- We took a skip to lose nothing because it asks for all that the store holds. An independent tester (a model) showed that chunks of the fill and paths of queries that were on their way got masked. A skip now covers those too.
- A query's path was at first fetched from below any paths in memory. Those that were only read are never stored, so the reply hung from nothing and the store passed it over. A test of rolls noticed, because its fill stood still a little sooner.
- We took the gap between blocks at an epoch's end for the debt above. It had another cause, in the relay.

## The rule in detail, at `fae65c84`

A validator that has just started does not execute the block in [the view that it sits out](../../docs/consensus.md#after-a-restart), unless that is not final within a second.
While a node holds under half of the state, it *skips* each final block that it has not executed: a follower at once, and a validator 700 ms later, when its vote would be late.
It fetches the new paths of the keys that it stores or is filling, and the new hashes of its holes, so all that it held still counts. If no peer has those, or most of its paths are logged, it executes the block.
