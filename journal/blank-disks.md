# A quorum that has forgotten is no evidence

Code: `crates/chain/src/blank.rs` and `crates/safety/src/tally.rs`.

## The problem

[The fence](double-signing.md) trusts the set that a node believes to be in office, and a node believed that on the signed
word of any f + 1 members. Take four founders of a chain that now has 300 validators. Wiping three is well within what we
promise to survive. If they reached only each other, each said "no block yet", each believed the other two, and they
made a second block 1. Only a peer that answered within 800 ms prevented it. It was the one wrong result that we knew
how to produce without a liar.

## The rule

A node is **blank** if it started with neither blocks nor the state of genesis. It stays so until it has been current, and
signs its word on the head under another namespace. To believe a head, a node needs f + 1 others'
answers as before, and now also **f + 1 members that are not blank**, itself included.

- *Safe.* A set ends by a handover that a quorum signed, and any f + 1 members include one of those. So wiped disks, in
  any number, cannot bring a set back, unless that signer went down before it learnt of its own certificate.
- *Live.* With a quorum up, of which fewer than n - 2f have lost their disks, f + 1 have not. So every case that the
  fence covers still goes on, 100 wiped of 300 among them, with nothing to spare.
- *Birth.* A set that has made no block may be mostly blank by right: a test network with one full node, or four
  validators that admit 32 at once. There, one member that is not blank is enough if **all** members answer.

## What we first thought, and why it was not enough

| Rule (reasoned, not built) | Hole |
|---|---|
| "No block yet" counts only from a holder of the genesis state | A founder that was switched off at height 3 comes back, with a good disk. The wiped three fetch its block, have a head now, and vouch for it |
| A node is blank until its next start | The same, after a restart with that block on disk. Hence a file, `data/chain/blank` |
| A file that says "not blank" | Safer if files get lost, but every existing node would start blank at once, and halt the chain |
| One member that is not blank, at any height | That sleeper again. It was in no quorum, so it proves nothing |
| Wait longer when the head is old | Makes the race rarer and every restart slower, and closes nothing |

The tests `wiped_founders_do_not_...` in `crates/chain/tests/chain/head.rs` stage the first two.

## The price

- With fewer than f + 1 disks left the chain now stays halted, where it used to go on from whatever was left, and might
  have dropped final blocks without a word. Going on is now [an operator's decision](../docs/runbook.md#restart-a-halted-chain).
- A new network in which at most f founders hold the state waits for all founders, and not only for a quorum.
- A blank node on a halted chain asks half as many again (158 of 300, not 108), as a third of the answers may not count.

## What is still open, and could be closed

[The model check](model-check.md#the-case-that-was-left-open) has since shown this case to be real, and it is closed. This is how it looked before.

The fence counts a wiped validator's claim like any other. Suppose that n - 2f or more of one set are wiped, that f + 1
others know of no end to that set, and that one of those went down between its `finalize` for the last block and the
certificate. The tally passes, and the wiped may then outvote its claim. Within the current set that is beyond what we promise;
for an earlier set it also needs all of them cut off from everyone who knows better. The cure would be to want f + 1 claims
that are not blank, for the high water and for the exception. We did not build it: it changes the proof of liveness for
networks that start mostly blank, and should have that proof attacked first.

[A second reading](second-reading.md) did that, on paper, and left it open too. A chain halted by f + 1 wiped validators is not the
obstacle, for the other 2f are enough. Birth is. The mark above ends when a node is current, which is before it makes or
needs a claim, so the fence would want a mark of its own that lasts until the first signature. But every new member bears that one.
Four founders that admit 32 have four such claims and need twelve, and so would wait for all 36 where a quorum does today. Nor
can the highest of the few be believed instead: one liar would fence everyone for ever. A cure has to tell a new member from
a wiped one, say by the epoch in which the set admitted it, and put that on the wire.

## What cannot be closed

A node acts on its disk, its clock and what it hears. If two worlds agree in those, and it must go on in one, it goes on
in both. The clock is no help, because a halt may last any time, and nothing outside `data/` is ever written.

1. **Old disks.** World one: all validators lost power at height h, and a quorum comes back, up to n - 2f - 1 of them
   wiped. They must go on. World two: the chain went on and replaced the set, the same f + 1 were put back to backups from h,
   the rest were wiped, and they reach nobody else. Every byte is the same. It takes f + 1 members of one set that are all
   behind its end; a liar can stand in for any of them.
2. **Birth.** World one: a new network, one founder with the state and all others blank, which must start. World two: every
   founder but one was wiped, and that one lies, never ran, or was given the genesis state again.

One message from any node that knows better ends each of these, if it comes before they have voted. So does a pinned
checkpoint (`[chain] checkpoint`), which lies outside `data/`: no set before it is believed, whatever the disks say.
