# Upgrading, and opening slowly

- **Decision.** A node that finds a state in the first store's layout tells the operator to run one command,
  `kestrel db reset`. That renames the state, and keeps the blocks and the record of votes.
- **Main figure.** We upgraded four real nodes of `487d791` in this way, one at a time. The chain stood still from the
  second upgrade until the third.
- **Status.** Current for that old layout. Later releases [upgrade without a halt](../chain/protocol-switch.md).

This entry also has a test that blocks a node's disk while its store opens. It showed one defect: after skipping blocks,
the node still claimed to be complete.

## What an old home can keep

A *home* is a node's folder. Two formats have changed since `487d791`. The store's layout is new. And [a governor's
approval](../chain/approvals.md) now names the validators that it changes, so a header that carries a change of the set is
encoded and signed differently. For that, the format number of the whole data folder went from 1 to 2. Every other block
has the same bytes as before.

| Option | Verdict |
|---|---|
| Convert the old state | Not built. It would keep the old store's reader in every build, and peers can give the same state |
| Reset by itself at the start | Not built. If every operator upgraded at once, nobody would hold the state, and nobody would have been asked |
| Refuse the whole folder, as it did | Loses the history and the record of votes, which are both still readable |
| **Rename the state, and raise the folder's format** | Chosen. Nothing is deleted, and a command that is cut short leaves the same advice |

This build cannot verify an old history that contains a change of the validators, so `run` and `db reset` both refuse
it. They recognise it by the file of set changes, which is written once a change takes effect. **They do not notice a
change that is final but not yet in effect**, and we did not try what the node does with that block.

The trial had four validators of `487d791` on loopback, 20,000 accounts, epochs of 8 blocks and one payment. Each in
turn was stopped, reset and started with the new build.

| Upgraded | What happened |
|---|---|
| 1 of 4 | It fetched the state from the old nodes, answered with a proof, and served block 4 with the same bytes as before. It did not vote |
| 2 of 4 | Both were complete and answered. The chain stood at height 37 |
| 3 of 4 | The chain went on by itself, and all four voted |
| 4 of 4 | A second payment was final, and the balance was the sum of both |

We had guessed that the builds would not understand each other at all. They do, with one exception. An upgraded
validator abstained, and gave as its reason that an earlier process may have voted. It [rules that out by asking a
quorum](../consensus/double-signing.md), and presumably old validators do not answer the new form of that question. A second old
chain, on which one validator had been moved to a new address, was refused as intended. The tests in CI cannot build the
old commit, so they imitate its two signs: the format number, and a file by which the store recognises the old layout.

## A disk that is held up

The store's own test showed that blocks can be executed while it opens. But no test ran a whole node in that state,
because a small store opens before the node's first vote. A large one would make the test slow, and its outcome would
depend on timing. So the test preloads 15 lines of C, which make every read of a state file wait for as long as a marker
file exists.

A validator is killed under load, and is started with its reads blocked. Another is then killed,
so that no block can be final without the first one's vote. The first validator accepts payments and answers with
proofs. Once its disk is released, it is complete without downloading a byte. Killing it while its reads are blocked
loses nothing either.

**The defect.** While it opens, the store reports what its log says is on the disk. A node that had missed more than 24
blocks skips to the newest root. It then went on reporting `complete`, although it lacked parts of that root's state. It
reported that both to its operator and to the count that `validator remove` relies on. No answer or vote was wrong.
Skipping ahead now clears that report. The store's test had only executed blocks while opening, and had never skipped
any.

A node that is told to stop waits until its store has opened, so that what it has verified meanwhile is written. On a
disk that never answers, only SIGKILL stops it.
