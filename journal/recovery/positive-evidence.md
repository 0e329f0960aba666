# A gate passes only on positive evidence

- **Decision.** `/health/ready` and `kestrel wait` count a copy only if its holder has said so itself, lately, of data that it has verified, synced and is set to keep. Unknown means no.
- **Main figure.** Twelve cases in which a gate let data go or halted the chain all end well. A wait for `safe-to-wipe` on a small network takes about 13 s, where it took 10.
- **Status.** Current. It replaces the counting in [replacing-machines.md](replacing-machines.md#readiness). Readiness now [needs readings too](only-a-reading-lets-go.md).

## The problem

Independent testers (models) lost blocks or accounts in nine ways while obeying the gates, most of them with no fault. Each time the gate had passed on the absence of bad news:
nobody whom it asked had the block, two addresses claimed it, or nobody had met rot yet. The entries named `bug-*` here have each case.

## The rule

| Question | Evidence |
|---|---|
| May a node be ready without something? | f + 2 other validators claim it. With f liars and the next wipe, one is left |
| May its copy of the state or of a header go? | f + 1 other validators claim it, and have read their disks since the wait began |
| May its copy of a block go? | The same, or two nodes that the operator has named claim it, and have read their disks |

A node is its key. A claim counts as a validator's only from the address that the set has for that key, and for 8 s.

## The options

None of those that were not chosen was built.

| Option | Why not |
|---|---|
| Ready once every known address has been asked | A keeper that is restarting, or whose address has not spread, gives the same silence as a lost block |
| Count three followers' claims for readiness | Anyone can run three. Fetching needs nobody's honesty, and always ends. Only a node with its fill off, which cannot fetch, goes by them |
| Only count beyond f | Three keepers among 31 validators would never be safe to wipe |
| Ask for a sample of blocks | It misses a liar that lacks few |
| Sign the claims | A follower can make keys at will, and a validator is already bound by its address |
| Add to the reply of `held` | Earlier builds refuse a third list. So `kept` is a service of its own |
| Count no peer of an earlier build | No disk could be replaced by `safe-to-wipe` during an upgrade. They count by their word, and never for a node's readiness without blocks |

## The costs

- Each survey is two small calls a peer and not one. A node that stays short of copies, such as a sole keeper, dials up to four addresses a second for good.
- A wipe has every complete validator read its disk once.
- A node whose blocks are lost everywhere is unready until they are declared so. One that lacks state which nobody has is unready for good.
- With the fill off, a node is unready while fewer than f + 2 other validators are complete.

## The impatient operator

`cli/tests/cli/impatient.rs` draws a network, and wipes each of up to seven machines, among them all three keepers, as soon as the last is ready or the next is safe to wipe.
The seeds 101 to 130 all passed, three at a time on five busy cores. They drew 4 to 27 validators, 2 to 25 followers and up to 8 liars.

| Gate | Wipes | Median wait | Longest |
|---|--:|--:|--:|
| `/health/ready` | 179 | 1.5 s | 6.0 s |
| `safe-to-wipe` | 30 | 12.6 s | 13.8 s |

The states had 5,000 accounts, so this says nothing of the time to read a large disk. In one run beside nodes of `441817a2`, five replacements of either build all ended, with 11 to 12 s for `safe-to-wipe`.

At first any two nodes counted once they had sent each block, but [liars can delete what they have shown](../bugs/recovery/bug-liars-delete-what-they-showed.md). Since then, nodes also [take turns](../bugs/recovery/bug-two-operators-passed-a-gate.md) at the gates, and peers of an earlier build [no longer count](../bugs/recovery/bug-earlier-peers-counted-by-their-word.md).
