# A model check of the signing rule

- **Decision.** The rules for when a restarted node may sign and answer are one crate without I/O, `crates/safety`. In
  every test run, the model checker `stateright` drives that real code through all orders of events within set bounds.
- **Main figure.** The check finds the known fork in the old rule, and found five more ways to sign twice. All are
  fixed. The rules now hold in 52 million states, of which every test run visits 1.9 million.
- **Status.** Current. The last case [below](#what-it-does-not-show) is closed, as [a third set](terms.md#a-third-set) has since shown.

Code: `crates/safety/tests/model/`.

## Why

The crate has three rules:

- [The *fence*](double-signing.md). A restarted validator asks a quorum for *claims* of what each had signed, takes the
  *high-water mark* from them, and votes only above it.
- [The *tally*](blank-disks.md). It counts the answers to a *poll* about the newest block, and discounts validators that
  are *blank*, meaning that they have lost their disks.
- [*Freshness*](../chain/current-without-a-clock.md). A node is *current*, and may answer, for a short time after a poll.

The fence had a proof on paper, and two readers had attacked it. It still [forked the
chain](../chain/current-without-a-clock.md), because the proof assumed that "this node has caught up" was true, and another crate
decided that. Tests that wipe nodes at random do not find such orders of events. So the three rules had to be checked
together, and as code. A second copy in a modelling language would have had the proof's assumptions, and not the
program's mistakes.

## The model

Four founders make blocks 1 and 2. Block 2 is a *handover* to a new set, which makes block 3. That set has either five
members, or four of which one is new. Each node has a real `Fence` and `Freshness`, and polls with a real `Tally`. An
adversary chooses every quorum, and who learns that a block is final. It restarts nodes on their own disk, an empty one
or an old one, or with [votes that they find damaged](../bugs/consensus/bug-damaged-votes-in-a-new-set.md), perhaps just after a vote. Any block may look recent to any node, which represents wrong clocks and false
timestamps. One validator may lie.

| Property | What must hold |
|---|---|
| No second vote | No fence admits every vote in a round where its validator has forgotten one |
| No timeout of a final view | The one exception, a `nullify` against a forgotten `finalize`, never meets a view that is final |
| No false freshness | No node becomes or stays current behind any final block, even one of which nobody knows. This was weaker until [a later fix](../bugs/chain/bug-hidden-finality.md) |
| Not vacuous | In some state a validator that forgot a vote has voted again, and its attestations count |

Three choices keep the model small. Votes are cast a whole certificate at a time. Blocks have no contents, because if
nobody votes twice, the consensus protocol's own proof gives one chain. And answers are not messages: every node hears
each answer that could mislead it, which is the worst order.

The old rule exists only in the test, as one line that accepts a new block with a recent timestamp as evidence. With
that line, the search finds a second vote after about 11,000 states. The same setup without it has none, so the
timestamp is the cause.

## What it found

| Number | The order of events | The fix |
|---|---|---|
| 1 | Two founders of four are wiped after they and a third have signed the handover. The third never saw it final, and the fourth slept. The wiped outvote the third's claim | Once a set has made a block, the high water also needs f + 1 claims that are not blank |
| 2 | The same two and the sleeper time out in the handover's view. That is a quorum, so the view looks dead though it is final | Of that quorum too, f + 1 must not be blank |
| 3 | Four grow to five, and two are wiped, which five tolerate. One catches up exactly at the handover. It judges that block by the *founders'* claims, of which two are blank and one slept, concludes that the new epoch began after its start, and signs again from view 1 | Only a block of the epoch in which the node caught up, or a later one, opens later epochs |
| 4 | Three validators get old disks one after another, each after the last has voted again. Their low answers reach the first, whose high water falls below a vote that it forgot | After a vote the high water no longer falls below that round, or below where it stood |
| 5 | A founder knows of the handover but did not vote in its view, so its claim is low. With a liar it opens a wiped founder's fence in the old epoch | A validator whose tip enters an epoch claims that epoch |

Numbers 3 and 4 broke the promises as they were written. The others fall in a case that the documents had excused, which
is a set that is cut off from all who know better. We suspected number 3, and half of number 4, while writing the model,
and saw the search find each when its fix was taken out. It found 2, 5 and the rest of 4 by itself. Each has a unit
test. None has been staged on real processes.

The search also refuted three of our wordings of the assumption about a former set:

- A member remembers the last view only if it signed the `finalize`. Having cast some other vote there is not enough.
- The allowance for any number of wiped disks does not cover a disk that was lost while the set was still in office.
- Members that are behind must be counted over the whole time until the wiped ones have voted again. One that is behind
  early and another that is behind late can both be asked.

`assumptions.rs` has the wording that held.

## The case that was left open

That is number 1, from [the entry on wiped disks](blank-disks.md#what-is-still-open-and-could-be-closed). We knew the
cure, and had not built it because new members look like wiped ones. Four founders that admit 32 would have had to wait
for all 36. The solution is to require f + 1 claims that are not blank only from a set that has made a block. A quorum
of such a set has voted, and so is not blank.

For the fence, a validator is blank from a start with an empty disk until its first vote above the high-water mark. A
file keeps that state across restarts. From then on, it claims the round of that vote for its lost disks too.

We first thought of treating a claim of round zero as blank, which needs no new field. But claims refer to the moment
when the asking node started. A founder that started before block 1, and caught up after it, would have heard only zeros
for ever.

The price is that a member that has never voted now counts as having lost its disk, once its set has made a block.
Within the assumptions, the high-water mark is no higher than before, so a join takes no longer.

## Figures

`cargo test -p kestrel-safety` has the first five rows.
`cargo test --release -p kestrel-safety --test model -- --ignored --nocapture` has the others. Each visits every state
within its bounds, on 8 threads of a machine with a load average of 12 to 60 on 32 cores. Nodes 0 to 3 are the founders.
The search begins with block 1 final, unless it says "from genesis". These figures are from before the model had
[undecided validators](../bugs/chain/bug-hidden-finality.md), with which the tests also gained a sixth search.

| Liar | Who restarts, how often in all | Disks | Last view of each epoch | States | Seconds |
|---|---|---|---|---|---|
| none | 0, 1; twice | empty | 3, 1 | 1,183,968 | 5 |
| none | 0, 1, 2; three times | old | 3, none | 15,479 | under 1 |
| none | 0; once | empty, old | 3, 2 | 302,317 | 1 |
| 3 | 0, 1; twice | empty, old | 3, 1, from genesis | 146,734 | 1 |
| 4 | 0, 1; twice | empty, old | 3, 1 | 250,120 | 1 |
| none | 0, 1; twice | empty, old | 3, 1 | 2,880,390 | 12 |
| none | 0, 1; twice, and node 0 is replaced | empty, old | 3, 1 | 2,757,237 | 6 |
| 3 | 0, 1; three times | any | 3, 1 | 2,280,784 | 9 |
| 3 | 0, 1; twice | any | 3, 1, from genesis | 4,961,726 | 11 |
| 3 | 0, 4; twice | empty, old | 3, 2 | 1,424,618 | 5 |
| 3 | 0; once | empty, old | 4, 3 | 7,372,956 | 37 |
| 3 | 0, 1; twice | empty, old | 4, 2 | 10,946,115 | 56 |
| none | 0, 1, 2; three times | empty | 3, 1 | 17,379,233 | 151 |

With the five mends, these fault scenarios kept every promise, in one run each with `--seed 168afb1e`: `fast-clock`,
`skew`, `founders`, `founders-alone`, `wiped-disk`, `wiped-leader`, `old-disk`, `everyone`, `set-changes`, `saved` and
`flipped-blocks`.

## What it does not show

- **Liveness.** It shows only that a validator can come back. That the chain always goes on rests on [the argument on
  paper](double-signing.md#why-it-is-live), and on the fault scenarios.
- **The code around the rules.** A few lines of the model stand in for the consensus engine, the task that asks for
  claims, the history of signatures and the two marker files. The fix of number 5 is in such code, so the model only
  imitates it.
- **Time.** No node stops being current, a poll is one step, and a claim is exact for the moment when the asking node
  started.
- **Larger sets.** The model has only f = 1, so it cannot show a mistake that needs two liars.
- **A second former set.** A node may catch up in a former set, and then learn of its successor. It does not require
  claims that are not blank from that successor. If the successor has also been replaced and is mostly wiped too, number
  1 is possible there. Both sets must then be cut off from all who know better. We found this by reasoning, and have not
  fixed it.

The model has always assumed that the successor is within the usual bound on lost disks (`assumptions.rs`). The [written
assumptions](../../docs/promises.md#what-all-promises-assume) could be read as allowing any number of wiped disks in every
former set, and now say that they allow it in only one. Requiring claims that are not blank as soon as a block of the
successor is seen would not close the case, since the node need not be shown such a block. Requiring them in every later
set would stop a set whose members are mostly new, such as 4 founders with 32 newcomers.
