# What a disk vouches for

- **Decision.** A disk vouches for its key in a validator set only if its node was there when that set began, or has voted in it since. One function, `Standing::of`, says whether a home is sound, a newcomer, in doubt or lost.
- **Main figure.** Three sequences that forked the chain and two that halted it for good no longer do, on real processes and in a model. The model found a fourth fork.
- **Status.** Current. An independent tester (a model) found two forks through [the argument](#the-argument), which is corrected here, and [some cases are left](#what-is-left).

Code: `crates/safety/src/standing.rs` is the rule, and `crates/consensus/src/signing/keyholder.rs` applies it. The model is `crates/safety/tests/handovers/`.

## The problem

[The fence](double-signing.md) trusts f + 1 disks that say that they remember. [Terms](terms.md) were to keep a replaced home from being one of those. Independent testers (models) showed that they did so only within one set, and
that the marks which call a disk lost outlived their cause. We want both of these:

1. A home vouches for a key only if no other home can have signed with it since.
2. If no disk has lost a vote, the chain goes on. Where a node cannot know, it waits, and one command ends that.

## The rule

| A home | Is | Until |
|---|---|---|
| with a sound disk, that [kept its key](#the-argument) at the last change | sound | |
| with a sound disk, that missed the last change, or runs with `--standby` | in doubt | it votes, or `promote --resume` ends the doubt |
| with an empty disk, whose key's set has made no block | a newcomer | it hears of a higher term of its key |
| that was wiped, restored or damaged in office, has stood by with a blank disk, or has heard of another home | lost | it votes, or its key is out of office |

A home in doubt is blank to the fence, but keeps its term, and its disk gets no mark of a loss. It resumes only if a quorum has answered, too few of them vouch, and none knows of a higher term.

## The argument

Within one set the argument for terms stands. It begins from at most one home for each key that vouches, the key's *first home*. Every other is blank until it has taken a higher term. So we need that much at each change.

Let r be the round that first proposed the old set's last block. A home is a first home in the new set in one of four ways:

1. **Its disk has a vote in r or later, and its tip is that block.** It had tenure and an admitted term then, so no promotion was on record before r.
2. **It has tenure in the old set's last epoch at the moment when it learns of the new set.** The same holds, since the block is final by then.
3. **Its key is to be added, and it has had tenure on the mesh in that last epoch.** It knew of no other home that had prepared so, and took a new term, which outranks the homes from before the key left. It showed that to a quorum of the *old* set, which need not meet one of the new.
4. **It is a newcomer, and its tip is that block.** It shows the first term, so whoever knows of another home refuses it. It then becomes blank.

Could a second home pass too? In the first two ways it would have to be promoted in the old set after r. So while a change is pending, or the next block ends the epoch, a promotion waits for a final block that was proposed above its fence.
If that is not the last block, the earlier home has no vote in r. If it is, the promotion ends in the new set, where terms cover it.

We first claimed that for all four ways, [which was wrong](../bugs/consensus/bug-two-homes-of-a-pending-key.md). The last two pass a home that was there at any time in the last epoch, or never, so no record in the old set shuts it out.
So a key that is yet to be added is not promoted, and a home that hears of another's term for the same office does not prepare. Both take over in the new set. Two empty homes that never hear of each other still both pass.

A home judges itself only when it learns of the new set, and may have answered before. So **a claim vouches in a set only if it names a round of that set.** A home's claims do so only after it has judged itself. A process whose
question is about an earlier moment asks again about the present.

For the second promise: a quorum of the old set has voted in r, so at most f members are in doubt, and with the same members f + 1 of any quorum vouch. Newcomers vouch too. Only a set that has shrunk to its absent members, or has lost a disk as well, needs the command.
That counts only who vouches. It overlooked that a liar's claim gains weight once honest ones from before the set are dropped, which the main model does not do.

## Options

| Option | Why not, or why |
|---|---|
| Send the terms along with handovers | Whoever gives a handover can leave them out. To bind them needs a new protocol |
| Have each term recorded again in the new set | It would not have stopped the first fork: all three others had both terms, but two were down and one was wiped |
| A promoted home signs in a new set only once n - f others have its term | Among four, one failure at a handover would then halt the chain |
| **A home that missed the change is blank** | Built. It needs no message and no write in the usual case |
| Start the engine anew when a home turns out to be in doubt | Built first. A test halted: a validator with a stuck archive votes after a restart only once it can archive. The fence now turns blank in place, which also keeps the connections |
| End the doubt with `validator vouch` | That says that a disk is no image, which is true of a replaced primary. Operators run it on every machine after a power cut. |
| End it with `promote --force` | Built first, and [it forked the chain](../bugs/consensus/bug-forced-failback-vouched-for-its-disk.md). That says that no other home *signs*, and resuming needs that none *has signed* |
| `--standby` is ignored by a home that holds the highest term | After a forced failover the old primary believes that it does, and the runbook relies on the flag there |
| Name each mark after its key | `d595354a` must still read them. They go or are put aside with a change of key instead |

No mark of a loss is lifted on a guess. `wiped` goes when a poll shows the key in no set, and `damaged` when the key changes or its home has tenure while it is out of office. A restore sets its marks anew at its own start, so it stays lost.

## The model

It drives the real `Terms`, `Standing`, `Entry` and `Fence` through up to three sets. An adversary promotes standbys, chooses the signers of each handover and who answers whom, and brings back any home. The two older models call `Standing::of` too.
We wrote it after the first form of the fix, with the old rules as switches.

| With this rule put back | It finds | The real rule, in |
|---|---|---|
| A sound disk stays so in any set | A fork in a set that has shrunk, after two failovers and a wipe | 180,275 states |
| | A fork after one failover, beside a liar and a validator that was away | 1,920 |
| | A fork by the old homes of two keys that have returned | 7,036 |
| Claims from before a set count in it | The fork beside the liar | 1,920 |
| A standby is a newcomer if its key is | A fork | 93,139 |
| A newcomer shows no term | A fork | 93,139 |
| The old set promotes a key that is yet to be added | A fork, which a tester had found first | 6,333 |
| Marks outlive their key; the flag marks any disk | A halt each | 879; 1,187 |

**It found a hole in our first form.** A newcomer that had yet to vote showed no term, so nobody refused it after its standby had been promoted. Two such primaries forked the chain. No tester had seen that. It also showed
that a returning key's new home, which took its term only with its first vote, could be undone by the old one.

A promotion is one step there, and a home that prepares for office reaches a whole quorum with its term. It has no tenure and no time, so the second way to keep a key and the wait of a promotion are *reasoned* only. The switches for the two halts
restate the old marks, and tests with real processes cover the code that sets them. The main model does not discount old claims, and so allows more than the node does.

## What it costs

- A validator that returns after a change by the governors is blank until its first vote, as after a reboot, and takes a new term. Among four, it and a wiped one now need both others, or the command.
- Every validator that is added has a term, of 112 bytes, that the others keep and pass on.
- A promotion near a change waits for one more block.
- Processes that started in the last moments of a set may ask again, at most 3 s later.

`checker/upgrades/failovers.py` took a network of `d595354a` under 200 transfers a second through an upgrade and a rollback, one node at a time. All 286 blocks and 2,519 answers verified.
It ran once, with a debug build of this release on four cores of a busy machine, and looks every 0.2 s:

| Seconds until it votes | `d595354a` | Mixed | This release | Rolled back |
|---|--:|--:|--:|--:|
| A promotion | 5.5 | 5.8 | 5.8 | 5.6 |
| A restart | 1.0 | 1.3 | 1.0 | 1.0 |
| A return after a change | 0.9 | 1.0 | 1.0 | 1.0 |

## What is left

- **A home in doubt takes over like a blank one** if f + 1 vouch and none knows of its successor. Those can only be newcomers that were down from before the failover, or liars' victims in a large set. It is then a takeover that is not on record, [as before](terms.md#what-is-left).
- **Two empty homes of a new key are both newcomers** if no answer tells one of the other, as when the first was down from its change to the handover. Each looks like the only home of its key, which must vouch. The second is then a takeover that is not on record.
- **A set in which at most f vouch, since its new keys have changed homes after they prepared, waits for their first homes.** No command ends that if those are gone (*reasoned*).
- **A promotion does not wait** if the change is still in no final block while the set's last block is notarized.
- **A node of `d595354a` does not judge itself,** so a key is covered only once its homes run this release.
- **Disks that `d595354a` has marked under `--standby` stay lost,** since nothing tells them from true standbys.
