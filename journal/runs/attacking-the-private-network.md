# Attacking the private network, guarded keys and large sets

An independent tester (a model) ran real processes of `d9858f5d`, each in its own network namespace, beside clients whose answers were checked against a replay of the blocks.
Each row is one run, on a machine with a load average of 300 to 500, so the times are no results. It found one halt, which is fixed, and one way to leak, which is KI108.

## A private chain shut its last validators out

A private node admitted only its newest set, and so dropped a validator at the moment at which it learnt of the handover.

- The removed node never saw the next block, so the runbook's `wait --height` could not pass.
- All four validators were replaced while the four newcomers were stopped for the last 20 blocks. They came back, learnt of the handover, and then refused to ask the only nodes that had the blocks and the state. No block came in the 40 s that were watched.

| Option | |
|---|---|
| Let anybody be asked for `blocks` | The newcomers also need state, whose requests name accounts. The leaver would still see nothing |
| Admit the old set until the new one has a block | The leaver races to see that block |
| **Admit the last epoch's set** | Chosen. A halt does not use the epoch up. The price is that a leaked key reads for a minute longer |

With that, the same run went on, and the old validators stopped at the end of the next epoch. `safe-to-wipe` can take longer than that, so the runbook says to list the node.

## A node that is not private leaks

With two of four validators private, a stranger fetched every account and block from the others. That is the price of closing a chain one node at a time, but it lasts for ever if one `init` lacks `--private`.
No node can tell that from a chain that is being closed. A mark on the chain could, and needs a protocol. The open node now warns too, and not only its peers.

## What held

| Run | Result |
|---|---|
| A follower, a standby and four validators closed in turn under load; then two wipes, the governors' list, `safe-to-wipe` and a promotion | No gap, no wrong answer. A blank stranger got nothing. None of 56,846 packets between nodes had one of 40 senders' addresses; with two validators open, 170 of 44,370 had |
| The same beside a validator of `728ee5cb` | The chain went on, the private nodes named it in their logs, and it voted once upgraded |
| A newcomer that nobody lists; a rotation to an encrypted key, and its backup | Both voted |
| Validators that keep 12 blocks, two keepers, one of each wiped, the keepers struck off and listed again | Every block was there |
| 1,000 transfers a second through one sentry, beside unfunded, gapped and overdrawn ones from another address, 25 s each | p99 1.5, 2.1 and 3.2 s; without junk 3.2 and 1.4 |
| A signer that draws its nonces at random and fails three times in ten; three commands at once, killed at random; `--name`, `--once` and copies of the record | 36 payments, each paid once. So was a killed payroll of 60 |
| A key that moves between a file and a signer; two signers with one record; a signer that takes 70 s, or longer than the deadline | Paid once; refused; paid once; exit 5 |
| 43 validators, 11 of them `728ee5cb`. A third crash. Two keys run twice, one with an old and a new build, through four splits in each of which 11 peers restart. 16 pause | No round was signed by both twins, and no fork. 26 blocks while a third were down for 25 s |
| The same with 61 of this build, at up to 1,000 transfers a second | No round signed by both, and no fork. It made 0.6 to 1 block a second |

The 61 took 72 s to begin, with 3,185 warnings of stalled connections. With fixed ARP entries they took 5.6 s, with none, so that was most likely the test's bridge.

## Not tried

Lying validators in a large set, blocks so full that the mesh's pools are used, junk from many addresses, and floods of TLS handshakes.
By reading only: a peer that was ever asked for a block may use the pool of arrived blocks for ever, and a late reply stays charged to it for two timeouts, so eight late liars might crowd an honest reply out.
