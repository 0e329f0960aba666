# Faults that meet partial state

In a drawn run, half of the validators and all followers now hold only part of the state for most of the time.
Incomplete nodes cast about a third of all votes, where they had cast 0.3%, and a batch fails if their share of votes or of answers is under a fifth.
The checker also lost two excuses that had hidden bugs, and the lab's power cut now undoes changes to the names of files.

## The problem

Voting and answering on a partial trie is the point of Kestrel, and 200 drawn runs had hardly tested it. They had at most 200,000 accounts and no cap on links, so a
wiped node was complete a moment after it was on duty. In two of them, incomplete nodes cast 11 of 3,827 votes and gave 0.5% of the answers. Nothing printed that share, so nobody saw it.

## Making nodes partial

| Option | |
|---|---|
| A state so large that a fill lasts the whole run | A run takes about 300 s. At 50 Mbit/s that is about 45 million accounts on each of up to 23 nodes. Reasoned, not tried |
| Slower links | At 1,000 transfers a second, blocks and witnesses need several Mbit/s. A link near that would fail `duty` for a reason that no promise covers. Reasoned, not tried |
| `--fill off` alone | Cheap, but no fault would ever fall into an import |
| **`--fill off`, switched on for some seconds at a time, on links of 50 Mbit/s** | Chosen. Nodes stay partial across rounds, hold anything from nothing to most of the state, and are killed in the middle of fills |

The first version switched every fill on before the last recovery. Two runs had 34.7% of votes and 24.4% of answers from incomplete nodes. That was too near a fifth, because the closing
audit and the last 30 s of each run were all of complete nodes. The last fills now come after the last recovery.

**The draw must not destroy the state.** With half of the validators partial, the disks that the promises let a run wipe can be all the complete ones. So the plan follows which nodes surely hold the
whole of a recent state, and never lets the last such validator lose its disk or lie. A node stops counting once it has been away during any wait, since it may then have jumped. Over 200 seeds
that cost little: 163 old disks for 165 before, 414 added validators for 431, and 573 partitions for 608.

`duty` now asks nothing of a node that can reach no disk that was ever complete. The verdict counts those cases as excused.

## `fresh`: an excuse no wider than its reason

The checker excused an old answer if f + 1 validators "backed" it. It counted the victim itself, and any node that misbehaved in any way. So it passed a validator that one liar kept 60 blocks behind,
and it excused 408 answers up to 29 blocks old beside two servers that lied only about state. Now [every poll needs a quorum](attacking-freshness.md), and so does an excuse: a quorum that the node could reach both ways,
each of which lied about heads or had not called the next block final. Besides, over f of them must have lied, or at most f honest validators have known of the block.

`fresh` had been left out of the short form, for fear that a slow machine would break it. It cannot: the lease runs from before the question, so slowness only makes a node refuse.
A late `final` event only widens the excuse. It is now judged in every run.

## `synced-first`: dating a block by its transfers

A leader builds its block before the time that the block bears, so the checker gave a leader's own vote 2 s of slack. A leader that did not wait for its disk passed. But no block is older than its newest transfer,
and the lab knows when it made each. That bound needs no node's clock and no slack, and holds for Byzantine leaders too.

A stuck disk is a poor test of it: the disk must stick in the moment between the parent's sync and the leader's own. A slow disk tests every block. In `slow-leaders` each sync takes 700 ms,
and no vote may come sooner than that after its block's newest transfer.

We expected that scenario to catch a *voter* that does not wait, too. It does not: the leader's own 700 ms have passed before anyone else has the block. `slow-disk`, where only some disks are slow, catches that.

## A power cut that undoes names

The lab's cut only shortened files, so a store that never synced its folder passed. The obvious way is to log every `open`, `rename` and `unlink` in the preloaded library and play them backwards. That must
catch each of a dozen calls, and keep deleted files somewhere. Instead the library acts on one call: when a folder is synced, it makes a mirror of hard links to that folder's files. A cut makes the folder
equal to its mirror, in every name or in a random half. The links keep deleted files alive, and it does not matter by which call a name changed.

It is stricter than ext4, where syncing a new file also saves its name. The node passed it unchanged. It does not undo the creation of a *folder*.

## Colluders

Each Byzantine validator had its own seed, so f of them seldom did the same thing in one view. With the mode `collude` they share one, and so know each other's plan without a message. They split the honest validators
alike, vote for each other's wrong roots, and give each half a vote for the block that it was shown. A wrong root now begins with a fixed mark, so that the checker also recognises those of a leader that lies only now and then.
