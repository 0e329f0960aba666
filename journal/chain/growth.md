# Replacing every first validator

- **Decision.** A chain can outlive every validator of its genesis. Every node keeps the proofs of all changes of the
  set, always dials its configured seed addresses, and fetches the whole history once its state is complete.
- **Main figure.** Four validators grew to ten and were then removed one by one. The chain made at least 0.999 blocks a
  second, and the longest gap between blocks was 1.34 s.
- **Status.** Current.

## The problem

Genesis names validators and their addresses. After a while none of them exists. A new node must still find the chain,
trust it, and get all of its history, from nodes that were not there at the beginning.

Three things make that work:

- The *handovers*, which are the certified headers that change the set, are sent together with the newest block. Every
  node keeps all of them, however little history it keeps.
- Seed addresses are dialed whatever the set says, since all the validators that a new node knows of may be dead.
- Every node fetches the whole history once its state is complete, so the founders' disks can be discarded.

`validator remove` checks that enough of the others hold the *state*. It does not check the history, which a new
validator fetches at up to 4 MB a second. So ask that validator for block 1 before you delete the last old disk.

## Measured

`scenarios/growth.toml`, one run on one busy shared machine, not pinned: 1 million accounts, 1,000 transfers a second,
epochs of 60 blocks, three sites 50 to 150 ms apart. Four validators grew to ten and were then removed an epoch apart.

| Measure | Result |
|---|---|
| Blocks a second, worst of three windows | 0.999 |
| Largest gap between blocks, over six boundaries that changed the set | 1.34 s |
| From `validator add` to the first vote | 36 to 38 s, which was the rest of the epoch |
| Newcomers that voted on the first block of their first epoch | 6 of 6 |
| A blank follower, from genesis and one address, with a peer at its own site: on duty; complete | 0.24 s; 1.2 s |
| Afterwards | all 7 remaining nodes served every block, and passed an audit while cut off |

An earlier run was abandoned: it shared its few cores with a hundred other nodes, and the chain stalled with theirs.

`scenarios/join-boundary.toml` starts a blank validator at the last three heights of an epoch that removes another
(6 validators on a core each, 1 million accounts, 3,000 transfers a second, 50 ms or more from every peer). It was on duty
in 2.02, 2.20 and 2.03 s, one run each.
