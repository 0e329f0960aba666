# A quorum that has forgotten is no evidence

- **Decision.** A validator that has lost its disk says so when it reports the newest block. A node believes such a
  report only if f + 1 of the validators behind it have *not* lost their disks. (Of n validators, f = floor((n - 1) / 3)
  may be faulty.)
- **Main figure.** Three wiped founders of a chain could make a second block 1 final, with no liar among them. They no
  longer can, and a chain with 100 of 300 validators wiped still restarts.
- **Status.** Current. Reports now also need [a quorum](../chain/quorum-polls.md), and the case that this entry left open was
  [closed later](model-check.md#the-case-that-was-left-open). [Two cases cannot be closed](#what-cannot-be-closed).

Code: `crates/chain/src/blank.rs` and `crates/safety/src/tally.rs`.

## The problem

[The fence](double-signing.md) is the rule that keeps a restarted validator from voting twice. It asks the validator set
that the node believes to be the current one, and a node believed that on the signed statements of any f + 1 members.

Take the four founders of a chain that now has 300 validators. Wiping three of them is well within what we promise to
survive. If those three reached only each other, each said "no block yet", each believed the other two, and together
they made a second block 1. Only a peer that answered within 800 ms could prevent it. It was the one wrong result that
we knew how to produce without a liar.

## The rule

A node is **blank** if it started with neither blocks nor the state of genesis. It stays blank until other validators
have once confirmed that it is up to date. Until then it signs its reports of the newest block under another namespace.
To believe that a block is the newest, a node needs answers from f + 1 others as before. It now also needs **f + 1
members that are not blank**, itself included.

- *Why it is safe.* A set ends with a *handover*, a block that a quorum of that set has signed, and any f + 1 members
  include one of those signers. So no number of wiped disks can bring an old set back, unless that signer went down
  before it learnt that the handover was certified.
- *Why it is live.* If a quorum is up, and fewer than n - 2f of them have lost their disks, then f + 1 have not. So the
  chain still goes on in every case that the fence covers. That includes 100 wiped of 300, with none to spare.
- *A new set.* A set that has made no block may rightly be mostly blank. Examples are a test network with one full node,
  and four validators that admit 32 at once. There, one member that is not blank is enough, provided that **all**
  members answer, and that [few members of the old set are blank](../bugs/consensus/bug-wiped-set-began-again.md).

## What we first thought, and why it was not enough

| Rule (reasoned, not built) | Why it fails |
|---|---|
| "No block yet" counts only from a holder of the genesis state | A founder that was switched off at height 3 comes back, with a good disk. The wiped three fetch its block, have a head now, and vouch for it |
| A node is blank until its next start | The same, after a restart with that block on disk. Hence a file, `data/chain/blank` |
| A file that says "not blank" | Safer if files get lost, but every existing node would start blank at once, and halt the chain |
| One member that is not blank, at any height | Again, that can be the founder that was switched off. It was in no later quorum, so it proves nothing |
| Wait longer when the head is old | Makes the race rarer and every restart slower, and closes nothing |

The tests `wiped_founders_do_not_...` in `crates/chain/tests/chain/head.rs` stage the first two.

## The price

- If fewer than f + 1 disks are left, the chain now stays halted. It used to go on from whatever was left, and might
  have dropped final blocks silently. Going on is now [an operator's
  decision](../../docs/disasters.md#restart-a-halted-chain).
- A new network in which at most f founders hold the state waits for all founders, and not only for a quorum.
- A blank node on a halted chain asks half again as many validators (158 of 300, and not 108), since a third of the
  answers may not count.

## What is still open, and could be closed

[The model check](model-check.md#the-case-that-was-left-open) has since shown that this case is real, and it is now
closed. This section describes how it looked before.

The fence asks each validator for a *claim* of the highest view in which it has signed, and counted a wiped validator's
claim like any other. Suppose that n - 2f or more members of one set are wiped, and that f + 1 others do not know that
the set has ended. Suppose also that one of those went down after its `finalize` vote for the last block, but before it
saw the certificate. The rule above is then satisfied, and the wiped validators may outvote that one's claim.

Within the current set, that is beyond what we promise. For an earlier set, all of them must also be cut off from every
node that knows better. The cure would be to require f + 1 claims that are not blank, both for the fence's limit and for
its one exception. We did not build it, because it changes the proof of liveness for networks that start mostly blank,
and we wanted that proof attacked first.

[A second reviewer](second-reading.md) did so on paper, and also left the case open. A chain halted by f + 1 wiped
validators is not the obstacle, because the other 2f are enough. A new set is the obstacle. A node stops being blank
before it makes or needs a claim, so the fence would need a marker of its own that lasts until the first signature. But
every new member would carry that marker. Four founders that admit 32 have four unmarked claims and need twelve, so they
would wait for all 36 where a quorum is enough today. Nor can a node believe the highest of those few claims, since one
liar could then keep everyone from voting for ever. A cure has to tell a new member from a wiped one, perhaps by the
epoch in which it was admitted, and has to send that in its messages.

## What cannot be closed

A node can act only on its disk, its clock and the messages that it receives. If two situations agree in all of those,
and the node must go on in one, then it goes on in both. The clock is no help, because a halt may last any time, and the
node writes nothing outside `data/`. Two pairs of situations cannot be told apart:

1. **Old disks.** In the first, all validators lost power at height h, and a quorum comes back with up to n - 2f - 1 of
   them wiped. They must go on. In the second, the chain went on and replaced the set. The same f + 1 validators were
   then restored to backups from height h, the rest were wiped, and they can reach nobody else. Every byte is the same
   in both. This takes f + 1 members of one set whose disks are all from before its end, and a liar can stand in for any
   of them.
2. **A new network.** In the first, a network is new, one founder has the state, and all others are blank. It must
   start. In the second, every founder but one was wiped, and that one lies, never ran, or was given the genesis state
   again. The same holds for [a new set of mostly newcomers](../bugs/consensus/bug-wiped-set-began-again.md#what-remains).

One message from any node that knows better prevents either fork, if it arrives before those validators have voted. So
does a pinned checkpoint (`[chain] checkpoint`), which lies outside `data/`. No set from before the checkpoint is
believed, whatever the disks say.
