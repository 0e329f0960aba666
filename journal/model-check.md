# A model check of the signing rule

**Decision.** The fence, the tally and freshness are one crate without I/O, `crates/safety`, and `stateright` drives that real code in every test run.
**Figure.** It finds the fork by timestamps in the old rule, and found five more ways to sign twice. All are mended. The rule now holds in searches of 52 million states in all, 1.9 million of them in every test run.
Code: `crates/safety/tests/model/`.

## Why

The fence had a proof on paper, and two readers had attacked it. It still [forked the chain](current-without-a-clock.md), because the proof assumed
that "caught up" was true, and that was decided in another crate. Tests that wipe nodes at random do not find such schedules. So the three rules had to be checked
together, and as code: a second copy in a modelling language would have had the proof's assumptions and not the program's mistakes.

## The model

Four founders make blocks 1 and 2. Block 2 hands over to a set of five, or to a set of four with one member replaced, which makes block 3.
Each node has a real `Fence` and `Freshness`, and polls with a real `Tally`. An adversary chooses every quorum, and who learns that a block is final. It restarts nodes on
their own disk, an empty one or an old one, perhaps just after a vote. Any block may look recent to any node, which stands for wrong clocks and chosen stamps. One validator may lie.

| Promise | |
|---|---|
| No second vote | No fence admits every vote in a round where its validator has forgotten one |
| No timeout of a final view | The one exception, a `nullify` against a forgotten `finalize`, never meets a view that is final |
| No false freshness | No node becomes or stays current behind a block that over f honest members hold, nor behind any final block unless f + 1 members lie or are as far behind |
| Not vacuous | In some state a validator that forgot a vote has voted again |

Three choices keep it small. Votes are cast a certificate at a time. Blocks have no contents, because without a second vote the engine's own argument gives one chain.
And answers are not messages: every node hears each answer that could mislead it, which is the worst order.

The old rule lives only in the test, as one line that treats a new block that looks recent as evidence. With that line the search meets a second vote after about 11,000 states.
The same set-up without it has none, so the stamp is the cause.

## What it found

| | The schedule | The mend |
|---|---|---|
| 1 | Two founders of four are wiped after they and a third have signed the handover. The third never saw it final, and the fourth slept. The wiped outvote the third's claim | Once a set has made a block, the high water also needs f + 1 claims that are not blank |
| 2 | The same two and the sleeper time out in the handover's view. That is a quorum, so the view looks dead though it is final | Of that quorum too, f + 1 must not be blank |
| 3 | Four grow to five, and two are wiped, which five tolerate. One catches up exactly at the handover. It judges that block by the *founders'* claims, of which two are blank and one slept, concludes that the new epoch began after its start, and signs again from view 1 | Only a block of the epoch in which the node caught up, or a later one, opens later epochs |
| 4 | Three validators get old disks one after another, each after the last has voted again. Their low answers reach the first, whose high water falls below a vote that it forgot | After a vote the high water no longer falls below that round, or below where it stood |
| 5 | A founder knows of the handover but did not vote in its view, so its claim is low. With a liar it opens a wiped founder's fence in the old epoch | A validator whose tip enters an epoch claims that epoch |

Numbers 3 and 4 broke the promises as they were written. The others lie where the documents had excused a set that is cut off from all who know better.
We suspected 3, and half of 4, while writing the model, and saw the search find each with its mend taken out. It found 2, 5 and the rest of 4 unprompted. Each has a unit test. None has been staged on real processes.

It also refused three of our wordings of the assumption about a retired set. Having *voted* in the last view is not enough for a member to count as remembering it: it must have signed the `finalize`.
The allowance for any number of wipes does not cover a disk that was lost while the set was in office. And the count of members that are behind must cover the whole time until the wiped
have voted again, since one that is behind early and another that is behind late can both be asked. `assumptions.rs` is the wording that held.

## The case that was left open

That is number 1, from [blank-disks.md](blank-disks.md#what-is-still-open-and-could-be-closed). The cure was known, and was not built because new members look like wiped ones: four founders
that admit 32 would have waited for all 36. The way out is to ask for f + 1 claims that are not blank only from a set that has made a block. A quorum of such a set has voted, and so is not blank.

A validator is blank for the fence from a start with an empty disk until its first vote above the high water, and a file keeps that across restarts. It then claims
that vote's round for its lost disks too. We first thought of taking a claim of round zero for blank, which needs no new field. But claims speak of the moment when the asker started, so a founder that
started before block 1 and caught up after it would have heard only zeros, for ever.

The price: a member that has never voted now counts as having lost its disk, once its set has made a block. Within the assumptions the high water is no higher than before, so a join takes no longer.

## Figures

`cargo test -p kestrel-safety` has the first five rows. `cargo test --release -p kestrel-safety --test model -- --ignored --nocapture` has the others. Each visits every state within its bounds, on 8 threads
of a machine with a load of 12 to 60 on 32 cores. Nodes 0 to 3 are the founders. The search begins with block 1 final, unless it says "from genesis".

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

With the five mends, these fault scenarios kept every promise, in one run each with `--seed 168afb1e`: `fast-clock`, `skew`, `founders`, `founders-alone`, `wiped-disk`,
`wiped-leader`, `old-disk`, `everyone`, `set-changes`, `saved` and `flipped-blocks`.

## What it does not show

- **Liveness.** It shows only that a validator can come back. That the chain always goes on rests on the argument in [double-signing.md](double-signing.md#why-it-is-live) and on the fault scenarios.
- **The code around the rules.** The model's few lines stand in for the engine, the prober, the history of signatures and the two marks on disk. The mend of number 5 is such code, and is in the model by imitation.
- **Time.** No lease ends, a poll is one step, and a claim is exact for the moment of the asker's start.
- **Larger sets.** With f = 1 only, a mistake that needs two liars cannot show.
- **A second retired set.** A node that catches up in a retired set, and then learns of its successor, asks that one for no claims that are not blank. If the successor is retired and mostly wiped too, number 1 is
  possible there. It needs both sets cut off from all who know better. This is reasoned, and is not mended. The model has always assumed that the successor is within the usual bound on lost disks (`assumptions.rs`).
  The [written assumptions](../docs/promises.md#what-all-promises-assume) could be read as allowing any number of wipes in every retired set, and now say that they allow it in one.
  Asking for claims that are not blank as soon as a block of the successor is seen would not close the case, since the node need not be shown one. Asking for them
  in every later set would stop a set whose members are mostly new, such as 4 founders with 32 newcomers.
