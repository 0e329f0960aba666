# Upgrading, and opening slowly

A node that finds a state of the earlier layout names one command, `kestrel db reset`, which renames that state and keeps the blocks and the votes.
Four real homes of `487d791` were upgraded so, one at a time, and the chain stood still from the second to the third.
Holding up a node's disk while its store opened showed one defect: after a jump it still claimed to be complete.

## What an old home can keep

Two formats changed since `487d791`. The store's layout is new. And a governor's approval now names the validators that it changes, so a header that carries a change is
encoded and signed differently, for which the whole data folder's format went from 1 to 2. Every other block has the same bytes as before.

| Option | Verdict |
|---|---|
| Convert the old state | Not built. It would keep the old store's reader in every build, and peers can give the same state |
| Reset by itself at the start | Not built. If every operator upgraded at once, nobody would hold the state, and nobody would have been asked |
| Refuse the whole folder, as it did | Loses the history and the record of votes, which are both still readable |
| **Rename the state, and raise the folder's format** | Chosen. Nothing is deleted, and a command that is cut short leaves the same advice |

A history with a change of the validators cannot be verified by this build at all, so `run` and `db reset` both refuse it. They know it by the file of handovers, which is written
once a change takes effect. **A change that is final but not yet in effect is not seen**, and what the node does with that block was not tried.

The trial had four validators of `487d791` on loopback, 20,000 accounts, epochs of 8 blocks and one payment. Each in turn was stopped, reset and started with the new build.

| Upgraded | What happened |
|---|---|
| 1 of 4 | It fetched the state from the old nodes, answered with a proof, and served block 4 with the same bytes as before. It did not vote |
| 2 of 4 | Both were complete and answered. The chain stood at height 37 |
| 3 of 4 | The chain went on by itself, and all four voted |
| 4 of 4 | A second payment was final, and the balance was the sum of both |

The guess had been that the builds would not understand each other at all. They do, except that an upgraded validator gave as its reason for abstaining that an earlier process may have voted.
It learns otherwise by asking a quorum, and presumably old validators do not answer the new form of that question. A second old chain, on which one validator had been moved, was refused as intended.
The tests in CI cannot build the old commit, so they imitate its two marks: the format's number, and a file by which the store knows the old layout.

## A disk that is held up

The store's own test showed that blocks can be executed while it opens, but no test ran a node so: a small state opens before the node's first vote. A large one would make the test slow and its
outcome a matter of timing. So the test preloads 15 lines of C, which make every read of a run wait while a file exists. A validator is killed under load and started so, and another is then killed,
so that no block is final without the first one's vote. It takes payments and answers with proofs, and once the disk is let go it is complete without a byte of fill. A kill in that state loses nothing either.

**The defect.** While it opens, the store reports what its log says is on the disk. A node that had missed more than 24 blocks jumps to the head, and went on reporting `complete` for a root of which it lacked parts,
to its operator and to the count that `validator remove` relies on. No answer or vote was wrong. A jump now clears that report. The store's test had only executed blocks while opening, and never jumped.

A node that is told to stop waits until its store has opened, so that what it verified meanwhile is written. On a disk that never answers, it takes a SIGKILL.
