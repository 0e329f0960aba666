# Headers, and changes of the validator set

- **Decision.** Every block header repeats all changes of the validator set that its epoch has accepted so far. An
  epoch's last header with its certificate, which we call a *handover*, is then a complete proof of the next set.
- **Main figure.** A new node verifies 1,000 changes of a set of 300 validators in 1.20 s, from 758 KB. A header without
  changes is 302 bytes.
- **Status.** Current. Approvals [now also name the set](approvals.md) that they apply to.

## The problem

A new node has only a genesis file, and must vote within seconds. First it must learn who the validators are now, at a
cost that does not grow with the chain's age. Then it must judge the next block, including any change of the set in it,
with no history and almost no state.

Times are the least of seven runs on one core of a shared, busy AMD EPYC (load about 50 on 32 cores), from
`cargo run --release -p kestrel-ledger --example costs trust`.

## Where a change lives

Only the last option was built. The others were reasoned.

| Option | Why not |
|---|---|
| In the state trie | Learning the set would take a state fetch, under a root that cannot be trusted before the set is known. Peers also prune the roots of old boundaries |
| In the body of the block that accepts it | A joiner in mid-epoch would need the epoch's earlier blocks, up to 60 of 430 KB, before it could check a change or the boundary |
| The whole next set in an epoch's last header | It is 46,490 bytes at 300 validators, so 46 MB for 1,000 changes, and it does not help a joiner in mid-epoch either |
| **Every header repeats its epoch's changes so far** | Chosen |

A header without changes is 302 bytes. The largest possible header has 32 changes with 16 approvals each and the longest
names. It takes 56 KB, for the rest of one epoch. In return, a block can be checked from its parent's header and the
current set alone.

An epoch without changes needs no proof, because the next set is then the same. So a peer might try to withhold a
handover. That fails, because every header names the digest of its set. The digest covers the set's first epoch and the
count of changes so far, so no two sets share one, even if they have the same members. A verifier that lacks a handover
sees that at once.

## What 1,000 changes cost

The set has 300 validators, and additions alternate with removals. Each change has two approvals. The times include
decoding.

| | Bytes | Time |
|---|---|---|
| One change an epoch: 1,000 handovers | 758,456 | 1.20 s |
| 25 an epoch: 40 handovers | 278,544 | 0.12 s |
| Decoding one whole set of 300, for comparison | 46,490 | 21.6 ms |

Decompressing a key and checking its subgroup takes about 70 µs. Rebuilding the set at each handover would therefore add
21 s to the first row (calculated, not run). So a key is decompressed once, when it enters the set, and successive sets
share their members. What remains is mostly one pairing check for each handover. Checking all of them in one product of
pairings should halve that. We did not build it, because starting from a checkpoint removes the cost altogether.

A verifier does not check the approvals or the proofs of possession in a handover, since the quorum has done so.
Checking approvals looks like a defence against the keys of former validators. But those keys can also sign a false
state with no change of the set at all. Only a checkpoint helps there, and a test shows both the forgery and the cure.

## Replays

The *governors*, who approve changes, sign the chain id, the action and the number of changes before it. If they signed
an epoch instead, a change could expire while it travels from one offline governor to the next. Keeping the hashes of
old changes would be state that a joiner lacks. The price of a counter is that two changes that are prepared at the same
time collide, and that a signed change never expires.

## Smaller decisions

- **An epoch's last five blocks accept no new changes.** Otherwise a validator could be needed for the quorum one block
  after anyone first heard of it, before any connection to it exists. This is reasoned.
- **The proofs of possession in genesis are checked by `init` and `genesis`, and not at each start.** For 300 validators
  they take 373 ms, all before a joiner's first request, against 22 ms to read the file. The chain id covers them, so a
  file that was checked once cannot have changed. For the same reason they cannot sign the chain id. They sign the
  validator's network key instead, so that nobody can enrol another's vote key.
- **A certificate is matched to its block by digest and epoch, never by view.** The consensus engine proposes an epoch's
  last block again until it is final. So the very certificates that make handovers may carry a later view than their
  header does.
- **A header's fields have fixed offsets**, and are not the engine's variable-length integers. A client can then read a
  root with one slice. Certificates keep the engine's bytes, since those are what is signed. Tests compare our verifier,
  our order of validators and our choice of leader with the engine's own.

## Removing a validator

`remove` has to know how many of the remaining validators hold the whole state. The API says so, but the chain does not
record API addresses, and by default the API listens on loopback. So the command asks each validator's state port. A
count kept on the chain would be just as unproven, and older.

Following the runbook by hand showed a mistake here. Its recipe for a halted chain began with `validator list --ask`.
That failed, because a node that cannot confirm the newest block refuses to name the current set. The command now falls
back on the newest set that the handovers prove.
