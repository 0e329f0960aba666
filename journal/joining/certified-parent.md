# A joiner votes without executing the parent, and skips what it does not sign

- **Decision.** An incomplete validator executes a block from its parent's certified root if its own work on that parent is not done. Peers send only the
  tops of paths that the parent changed. While a node holds under half of the state, it does not execute a final block for which it signs nothing.
- **Main figure.** On blocks of 16,000 among 1.5 billion accounts, a joiner of one core voted on time on the first block that it was allowed to, in 12 of 13 joins on a busy machine.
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
| **The asker names a depth for each key** | **13%** | It is an ordinary fragment, and too short a reply is the server's fault |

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

**The cost.** Paths that were read ahead for a skipped block are dropped, as all paths of a block that never came are. A validator that is always over a second late now casts no votes, where it cast late ones, until its vote is needed.
A follower that holds little no longer passes witnesses on to its neighbours, so those that execute ask validators.

## A leader's debt

A node does not read ahead for [a leader whose slices came to nothing](bug-leaders-that-waste-their-turns.md). The debt was paid when the node's own review ended, which for a late node is two seconds after the proposal. It is now paid once the block is here and notarized.

The first test of that still failed, and showed a second fault. A leader with two turns in a row, as at an epoch's end, begins the second before the first is notarized. So every node took it for a debtor, and relays held its slices back. The turn under way no longer counts.

## Wrong guesses

- A query's path was at first fetched from below any paths in memory. Those that were only read are never stored, so the reply hung from nothing and the store passed it over. A test of rolls noticed, because its fill stood still a little sooner.
- We took the gap between blocks at an epoch's end for the debt above. It had another cause, in the relay.
