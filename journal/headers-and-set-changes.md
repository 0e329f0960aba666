# Headers, and changes of the validator set

**Problem.** A blank node has a genesis file and wants to vote within seconds. First it must learn who the validators
are now, at a cost that does not grow with the chain's age. Then it must judge the next block, including any change of
the set in it, with no history and almost no state.

Times are the least of seven runs on one core of a shared, busy AMD EPYC (load about 50 on 32 cores), from
`cargo run --release -p kestrel-ledger --example costs trust`.

## Where a change lives

Only the last option was built. The others were reasoned.

| Option | Why not |
|---|---|
| In the state trie | Learning the set would take a state fetch, under a root that cannot be trusted before the set is known. Peers also prune the roots of old boundaries |
| In the body of the block that accepts it | A joiner in mid-epoch would need the epoch's earlier blocks, up to 60 of 430 KB, before it could check a change or the boundary |
| The whole next set in an epoch's last header | It is 46,490 bytes at 300 validators, so 46 MB for 1,000 changes, and it does not help a joiner in mid-epoch either |
| **Every header repeats its epoch's changes so far** | |

A header without changes is 302 bytes. With the most, 32 changes of 16 approvals and the longest names, it is 56 KB, for
the rest of one epoch. In return a block is checked from its parent's header and the current set alone, and an epoch's
last header with its certificate is a whole proof of the next set.

An epoch without changes needs no proof, because the set is then the very same. That raises the question of a withheld
handover. A set's digest covers its first epoch and the count of changes so far, so no two sets share one even when they
have the same members, and every header names its set. A verifier that lacks a handover sees that at once.

## What 1,000 changes cost

300 validators; additions and removals by turns; two approvals each; decoding included.

| | Bytes | Time |
|---|---|---|
| One change an epoch: 1,000 handovers | 758,456 | 1.20 s |
| 25 an epoch: 40 handovers | 278,544 | 0.12 s |
| Decoding one whole set of 300, for comparison | 46,490 | 21.6 ms |

Decompressing a key and checking its subgroup takes about 70 µs, so rebuilding the set at each handover would add 21 s
to the first row (worked out, not run). So a key is decompressed once, when it enters, and successive sets share their
members. What remains is mostly one pairing check a handover. Checking all of them in one product of pairings should
halve that. It was not built: a checkpoint removes the cost altogether.

A verifier does not check approvals or proofs of possession in a handover, since the quorum did. Checking approvals looks
like a defence against old validator keys, but those can also sign a false state with no change at all. Only a checkpoint
helps there, and a test shows both the forgery and the cure.

## Replays

Governors sign the chain id, the action and the number of changes before it. Signing an epoch instead would make a change
expire while it goes from one offline governor to the next. Keeping the hashes of old changes would be state that a joiner
lacks. The price of a counter is that two changes prepared side by side collide, and that a signed change never expires.

## Smaller decisions

- **An epoch's last five blocks take no new changes.** Otherwise a validator could be needed for the quorum one block after
  anyone has heard of it, with no connection made yet. Reasoned.
- **Proofs of possession in genesis are checked by `init` and `genesis`, not at each start.** For 300 they take 373 ms, all
  of it before a joiner's first request, against 22 ms to read the file. The chain id covers them, so a file that was
  checked once cannot have changed. For the same reason they cannot cover the chain id. They cover the mesh key instead,
  so that nobody can enrol another's vote key.
- **A certificate is matched by digest and epoch, never by view.** The engine proposes an epoch's last block again until it
  is final, so just the certificates that handovers are made of may carry a later view than their header.
- **Headers have fixed offsets**, and not the engine's varints, so that a client reads a root with one slice. Certificates
  keep the engine's bytes, since those are what is signed. Tests hold our verifier, our order of validators and our choice
  of leader against the engine's own.

## Removing a validator

`remove` has to know how many of the rest hold the whole state. The API says so, but the chain does not record API
addresses, and by default they listen on loopback. So the command asks each validator's state port. A count kept on the
chain would be the same hearsay, only older.

Following the runbook by hand showed a mistake here. Its recipe for a halted chain began with `validator list --ask`, which
failed: a node that is out of touch refuses to name the current set. The command now falls back on the newest set that
handovers prove.
