# Terms: a home that was replaced does not sign again

- **Decision.** Each home signs under a *term*. A home that takes a key over takes a higher one, and validators refuse the lower. A promotion signs only once n - f *other* validators have synced its term, so ending a halt takes `promote --force`.
- **Main figure.** Three primaries of four that returned after their standbys had signed replaced 14 final blocks, with no disk lost or copied. They now make no block. A promotion took 6.0 s, against 5.2 s in `728ee5cb`.
- **Status.** Current within one set. [Another rule](what-a-disk-vouches-for.md) covers changes of the set. [A takeover that is not yet on record](#what-is-left) still counts as a lost disk.

Code: `crates/safety/src/terms.rs` is the rule, `crates/consensus/src/terms/` has its disk, `signing/terms.rs` its messages, and `crates/safety/tests/terms/` is the model check.

## The problem

[Tenure](one-key-twice.md) keeps two processes from signing at once, and [the fence](double-signing.md) trusts f + 1 disks that are not blank. A primary that was down while its standby signed has a sound disk that lacks
those votes. An independent reviewer (a model) failed three validators of four over by the runbook, cut the second site off, and let the service manager start the primaries as they were. They forked the chain.

We had [proved that no rule could stop this](../bugs/consensus/bug-primary-that-was-away.md). That proof assumed that a failover may end a halt: its standby was promoted while the other two were down, so that neither could know. The reviewer
saw that giving this up is enough, and searched a small model of four honest validators for the rule. Its first design counted the promoted home among the n - f, and forked. Its second held in 71,889 states, and we built that one.

## The rule

[The manual](../../docs/consensus.md#terms) has it. It works because a promotion's witnesses leave only f - 1 other keys. With f liars that is too few to answer the old home, unless an earlier home of a witness does, and the old home or
one of those who answer it has witnessed that one's replacement. These choices were ours:

| Question | Choice | Why not otherwise |
|---|---|---|
| When does a blank home take its term? | With its first vote | If it took one as soon as a quorum answered, three wiped validators that can never vote would depose the old disks that alone can end the halt |
| When does a promotion? | Once its fence is known, and n - f others have answered | A promotion that cannot finish would otherwise depose the primary. For the same reason one that waits gives way to a twin that starts |
| Who is a witness? | Only a home that is not blank | A blank one may never vote, and its predecessor may return knowing nothing. So a promotion needs exactly that the chain could go on without its key |
| Under four validators? | All others | There are no n - f others, and no liars |
| How do terms spread? | A question has a digest of all that its sender knows. An answer has all that *its* sender knows, if that differs | Asking for them would cost a blank join a round trip. The model forks if terms are not passed on: two wipes in turn forget a promotion |
| Where are they kept? | As names in the folder of the marks | A file can rot, and would need a second copy and a rule for losing both. Names share the fate of the marks, whose loss is handled, and the syncs that end blankness take them along |
| What names a home? | A random draw in the term | An id of the home would need a sync of its own before the first vote, and a rule for copies. A copy simply forgets which term was its own |
| When are terms enforced? | Always. An answer of `728ee5cb` counts as a witness, and its questions are answered | A switch of protocol would have delayed the fix. A liar that poses as that release can do no more than one that says that it has synced |
| How does `728ee5cb` bear the new messages? | It ignores unknown kinds on the channel of the fence. A peer is asked in both ways until it has spoken of terms | A new channel would get the sender blocked. Waiting for the peer to speak first would slow a join by up to a lease's renewal |

A primary whose twin holds all the connections of their key never reaches the mesh. So the notes between twins carry the term too. A founder that votes before the first block keeps the term zero, so a new network has no terms to send.

A home that is blank only [after a reboot](../../docs/consensus.md#after-a-restart) shows its old term, and is deposed like any other. If it is not, it takes the next, which deposes the original of a cloned image.

## The model check

It drives the real `Terms` and `Fence`. Keys have two homes, which an adversary promotes, forces and wipes, choosing who answers each. Liars vouch for everything and pass nothing on, and all clocks show zero. A key counts as
lost while a blank home of it is on the mesh, and after a takeover until that is on record. It checks that no key which signed a block can sign against it.

| Rule | Result |
|---|---|
| No terms | A fork |
| The promoted home counts itself | A fork, after four promotions |
| Terms are not passed on | A second vote, after one promotion and two wipes |
| Two forced promotions or two blank takeovers among four, which is beyond the assumptions | A fork |
| The real rule: 3, 4, 5 and 7 validators, a liar among 5 and 7, forced promotions, wipes, a change of the set | None, in nine searches of a million states together, which take about 10 s |
| The real rule, with three promotions among four in any overlap, and no bound on faults | None |

Eight larger searches, which are run by hand, visited 10.7 million states in 220 s and found nothing. The largest has three promotions among seven, beside a liar. The model has two homes for each key, one liar and no time, and leaves tenure to its own model.

**It found a hole in our first version,** where a term was one number. A blank home takes its term without waiting, so for a moment nobody knows it. If it then died, a promotion could take a lower term, have it synced by all,
and depose nobody. A clock that runs forward hides that, but safety may not rest on clocks. A term now begins with a count that only a promotion without `--force` raises.
One such case is left: a promotion that is forced after it has taken its term, and before anybody has synced it. That takeover is not on record, and counts as such.

### A third set

The [older model](model-check.md) had two validator sets, and so could not show whether [a fork through two former sets](model-check.md#what-it-does-not-show) was really gone. It now has an optional third. With the old rule put back, under
which blank claims counted in any set after the one in which a node had caught up, it finds that second vote with three sets and none with two. The real rule has none in 466,077 states. Four more searches ran once and found none: with a liar, with old disks too (991,705 states), with a view in the third set (12.4 million), and from before the first handover (6.3 million).

## On real processes

Each ran once, in a debug build, on four cores of a busy machine.

| Run | `728ee5cb` | With terms |
|---|---|---|
| Three failovers, and the primaries return among themselves | 14 heights final twice | No block in 45 s |
| A promotion after a kill, while the other nodes are upgraded one at a time | | 5.0 s beside three peers without terms, 5.2 s in the old build, and 5.9 to 6.1 s once peers sync |

Nearly all of a promotion is the wait for the primary's leases. The rest is one more question, repeated after 0.4 s since the first answer comes before the sync. The second run is
`checker/findings/failovers_beside_the_release_without_terms.py`, which also wipes a node and rolls one back.

[A blank join takes as long as before](../runs/joins-with-terms.md). By reading, it has no more round trips, and the syncs that end blankness take the terms along. The exception is a first vote in a view that the joiner had to mark before, as when it times out a halted
chain's view. That syncs the folder once more, since the removal of the mark `blank` must not reach the disk before the terms.

### Replaced primaries answered from the past

Terms travel on the mesh, and polls on the state ports. We cut three primaries off one after another, left them running, and promoted their standbys. When they met again on their state ports alone, their attestations made them current at
height 42, while the chain was at 60. A restarted primary could not do that, since it needs the fence first. Now a validator that has lost its tenure attests only provisionally, from the moment at which another process could sign.
`checker/findings/replaced_primaries_answer_from_the_past.py` showed the fault with terms alone, and passes with this. The cost is that a quorum whose mesh is down refuses queries, where it used to answer from the halted chain.

### Tests that terms made wrong

Two tests had a home sign again by itself after its twin had, or expected a warning where there is now a standby. One had a failover end a halt unforced. They keep their triggers, and now take the key over anew, expect the standby, or force the promotion.

A fourth, `a_wiped_validator_or_one_with_an_old_disk_votes_again`, passed by a race, and failed in the second full run. It puts an old disk back after a wipe, and used to kill the wiped validator before the others had recorded its term.
With 15 blocks in between, the old disk had not voted after 75 s in two of two runs, since it is deposed. The test now waits for those blocks, and marks that disk as restored, as the node does when it notices one. Its first restore is still undeclared.
An old disk that the node cannot notice, as after a reboot, stays a standby in that case (KI69).

## What it replaced

Very little code. We had hoped to delete the rule that [the disk of a home which stands aside counts as lost](../bugs/consensus/bug-former-primary-passed-for-a-good-disk.md), but it still covers a twin of `728ee5cb`, which takes no term, and it is what makes
a standby blank. What went is the operator's duty to start a former primary with `--standby`, and the handling of peers without leases.

## What is left

- **A takeover that is not on record.** After `--force`, or a blank home's first vote, the earlier home counts as a lost disk until n - f others have synced the term. Among four that lasts for as long as one is down. Two such keys can fork the chain.
  No rule can close this while such a home may end a halt: [the old proof](../bugs/consensus/bug-primary-that-was-away.md) holds for it.
- **Twins beside liars** can still sign against each other at one time, since a blank twin waits for nobody. Split the honest others in two halves and let f liars answer both: each twin sees a run in which it must sign.
- **Large sets.** Once all of 300 keys have had a second home, a blank joiner gets 34 kB from each peer that it asks before the first answer has come. We did not measure that.

## The rule in detail, at `fae65c84`

| A home that | Takes the next term | And signs |
|---|---|---|
| is promoted | once n - f other validators have answered that are not blank. In a set of under four, all others | once as many have synced the term |
| is promoted with `--force` | once it could sign | at once |
| is blank, a copy, restored or in doubt | with its first vote | at once |

A term is `u32(promotions) ‖ u64(number) ‖ u32(draw)`, and terms are ordered so. Only a promotion without `--force` raises the first part. The number rises with
each term, to the time in milliseconds if that is higher, and the draw is random, but a home keeps its high half until it is promoted. A key's first home has the term zero. The mesh key signs the chain id and the term under `kestrel/term/v1`, so
a liar can depose no home but its own. Terms are the names `term-*` in `data/consensus/marks`, so they cannot rot, and a disk that loses that folder counts as lost.
