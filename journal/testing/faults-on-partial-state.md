# Faults that meet partial state

- **Decision.** In a random fault run, half of the validators and all followers hold only part of the state for most of
  the time. A batch of runs fails if such nodes cast under a fifth of its votes, or give under a fifth of its answers.
  The checker also lost two excuses that had hidden bugs, and the lab's power cut now undoes changes to file names.
- **Main figure.** Incomplete nodes now cast about a third of all votes in those runs, up from 0.3%.
- **Status.** Current. [docs/promises.md](../../docs/promises.md) defines the checks that are named here.

## The problem

Voting and answering on a partial trie is the point of Kestrel, and 200 random runs had hardly tested it. They had at
most 200,000 accounts and no limit on bandwidth, so a wiped node was complete a moment after its first vote. In two of
them, incomplete nodes cast 11 of 3,827 votes and gave 0.5% of the answers. Nothing printed that share, so nobody
noticed.

## Making nodes partial

The *fill* is a node's background download of the state.

| Option | Assessment |
|---|---|
| A state so large that a fill lasts the whole run | A run takes about 300 s. At 50 Mbit/s that is about 45 million accounts on each of up to 23 nodes. Reasoned, not tried |
| Slower links | At 1,000 transfers a second, blocks and witnesses need several Mbit/s. A link near that would fail `duty` for a reason that no promise covers. Reasoned, not tried |
| `--fill off` alone | Cheap, but no fault would ever fall into an import |
| **`--fill off`, switched on for some seconds at a time, on links of 50 Mbit/s** | Chosen. Nodes stay partial across rounds, hold anything from nothing to most of the state, and are killed in the middle of fills |

The first version switched every fill on before the last round of recovery. In two runs, incomplete nodes cast 34.7% of
the votes and gave 24.4% of the answers. That was too near the limit of a fifth, because the closing audit and the last
30 s of each run involved only complete nodes. The last fills now come after the last recovery.

**A random plan must not destroy the state.** With half of the validators incomplete, the disks that the promises allow
a run to wipe can include all the complete ones. So the plan tracks which nodes certainly hold the whole of a recent
state, and never lets the last such validator lose its disk or lie. A node stops counting once it has been away during
any wait, since it may then have skipped blocks. Over 200 seeds that removed few faults. There were 163 restored old
disks where there had been 165, 414 added validators for 431, and 573 partitions for 608.

The check `duty` now demands nothing of a node that can reach no disk that was ever complete. The verdict counts those
cases as excused.

## `fresh`: an excuse no wider than its reason

The check `fresh` fails an answer from an old height. It used to excuse one if f + 1 validators had vouched for that
height. But it counted the victim itself, and any node that misbehaved in any way. So it passed a validator that a
single liar kept 60 blocks behind. It also excused 408 answers that were up to 29 blocks old, beside two servers that
lied only about state.

Now [every poll needs a quorum](../chain/attacking-freshness.md), and so does an excuse. The node must have been able to reach a
quorum in both directions, each member of which either lied about the newest block or had not yet called the next block
final. In addition, either more than f of them must have lied, or at most f honest validators must have known of that
block.

We had left `fresh` out of the short runs in the test suite, for fear that a slow machine would break it. It cannot. A
node's permission to answer runs from before it asked the validators, so slowness only makes it refuse. A late `final`
event only widens the excuse. The check is now applied to every run.

## `synced-first`: dating a block by its transfers

The check `synced-first` fails a vote that was cast before its block was on disk. A leader builds its block before the
block's timestamp, so the checker gave a leader's own vote 2 s of slack. As a result, a leader that did not wait for its
disk passed. But no block is older than its newest transfer, and the lab knows when it made each transfer. That bound
needs no node's clock and no slack, and it holds for Byzantine leaders too.

A stuck disk is a poor test of this, because the disk must stick in the moment between the parent's sync and the
leader's own. A slow disk tests every block. In `slow-leaders` each sync takes 700 ms, so no vote may come sooner than
that after its block's newest transfer.

We expected that scenario also to catch a *voter* that does not wait. It does not, because the leader's own 700 ms have
passed before anyone else has the block. `slow-disk`, in which only some disks are slow, catches that.

## A power cut that undoes names

The lab's simulated power cut only shortened files, so a store that never synced its folder passed. The obvious remedy
is to log every `open`, `rename` and `unlink` in the library that the lab preloads, and to undo them in reverse. That
has to intercept a dozen calls, and to keep deleted files somewhere.

Instead, the library acts on one call. When a folder is synced, it makes a mirror of that folder from hard links. A
power cut makes the folder equal to its mirror again, either in every name or in a random half. The links keep deleted
files alive, and it does not matter which call changed a name.

This is stricter than ext4, where syncing a new file also saves its name. The node passed it unchanged. It does not undo
the creation of a *folder*.

## Colluders

Each Byzantine validator had its own seed, so f of them seldom did the same thing in one view. In the mode `collude`
they share one seed, and so know each other's plan without a message. They split the honest validators into the same
halves, vote for each other's wrong roots, and give each half a vote for the block that it was shown. A wrong root now
begins with a fixed marker, so the checker also recognises those of a leader that lies only now and then.
