# Coming back with an old state

- **Decision.** Nothing that a returning node does for its old state may delay its votes. Blocks whose state a crash
  lost are executed while the store opens. Missed blocks are replayed only if one core could do that in 1.5 s. The state
  is repaired from whichever peers hold the changes, even incomplete ones.
- **Main figure.** The only complete node of a network, away for 30 blocks, used to fetch 7 to 22 MB, and was complete
  after 16 to 37 s. It now fetches 0.4 MB, and is complete after 6 s.
- **Status.** Current. It builds on [mending](../recovery/mending.md), and replaces the limits in [when to
  jump](executing-and-catching-up.md). A complete validator [now jumps only if f + 1 others are
  complete](../recovery/attacking-upgrades-and-recovery.md#the-last-whole-state-was-given-up).

A node *jumps* when it takes a newer root without executing the blocks in between. It then *mends* its old state from
peers. Meanwhile it votes on *witnesses*, the paths that it fetches for each block.

## Blocks that a crash lost

A crash leaves the state a block or two behind the archive of blocks. A complete node must execute those blocks, because
after all nodes have lost power, nobody else may hold what they changed. It used to do that before it voted. For two
minutes it could use its peers' witnesses, until they had pruned those roots. After that it had to wait for its store to
open, which takes 12 s for 150 million accounts on a busy machine. A node with an empty disk waits for nothing.

| Option | Why not |
|---|---|
| Skip the blocks if enough peers say that they are complete | Liars could then make the last holder of some accounts give them up |
| Sync the state before each block is final | It puts the slowest write on every vote's path, to spare a rare restart |
| Jump in memory, and let the [write backlog](../state/write-backlog.md) replay before it writes the jump | The backlog holds 16 blocks, and a store can take longer than that to open. The status would also need a new kind of incompleteness |
| **Execute them as the last step of opening the store** | Chosen |

The archive thus serves as the state's redo log. At its start, the node takes the root of its last block as its newest
state. It goes on from there with witnesses, as it does whenever its store is opening, and changes made meanwhile wait
in memory. The opening thread executes the lost blocks from the disk, and stores them ahead of those changes. So no jump
ever reaches the disk before them. A block that does not give its stated root still stops the node.

The test `blocks_that_a_crash_lost_do_not_keep_a_node_from_duty_after_peers_have_pruned_their_roots` kills a real node
while the states of three blocks are unwritten. It starts the node 28 blocks later, on a disk whose reads are blocked.
The node votes and answers before the disk is released.

## Replay or jump

A gap used to be replayed if that would take under 1.5 s at 23 µs a transfer. We had measured that figure on a running
node. A node that has just started is also opening its store on the same core, and fetches every path. On 60 one-core
machines with 20 million accounts, 20 validators came back after 13 to 16 s, and replayed 15 to 25 blocks at 0.25 to
0.4 s each. They were on duty after 5 to 11 s, where nodes with empty disks took 2 to 3 s.

The estimate is now 100 µs a transfer, so at most five blocks of 3,000 are replayed. It uses the larger of the newest
block and the node's own last block, since the newest may be empty by chance. A complete node whose first attempt at
replaying fails now jumps, as an incomplete one does. It used to try three times, for 2 s each.

One joiner still replayed 14 blocks after a crash, and was on duty after 9.7 s. Its archive had one block more than its
state. So it took itself for a running node that is merely late, which may replay any 16 blocks. That rule now applies
only once the node has applied a block. We first blamed the estimate, and fetched each gap to count its transfers
(`aca1515`). The record then showed that the estimate had not been used at all, so we took that out again.

| 60 machines of one core, 20 million accounts, 3,000 transfers a second. One run each | Away | On duty after |
|---|---|---|
| 20 complete validators in `rough.toml`, before | 13 to 16 s | 5 to 11 s |
| 17 in `one-core/return.toml`, before. They jumped | 60 to 90 s | 1.6 to 2.5 s; blank, 1.0 to 2.3 s |
| 19 in `rough.toml` with another seed, with the new estimate but before that last change | 11 to 28 s | 17 within 3.2 s. One took 9.7 s, as told above. One took 17.8 s, for a vote of 1.07 s on a later block of 8,841 transfers |

## Mending with no complete peer

In the scenario `only-complete-node-jumps`, the three other validators hold a fifth of the state, and every account that
the skipped blocks changed. The checker allows the returning node to fetch 2 to 2.5 MB, and it fetched far more. There
were two causes, and the first hid the second.

| One run each, unless two are given | Fetched | Complete after |
|---|--:|--:|
| As it was | 7.3 MB; 14.6 and 22.2 in other runs | 16.4 s; 37 s |
| A server that holds part of a subtree compares and sends changes too | 0.7 MB, but 9.2 when the skipped blocks had 4,500 transfers | 5.1 s |
| **The chunks are planned by the size of the old state** | **0.4 and 0.3 MB** | 6.0 and 6.2 s |

- **A server compared hashes only for a subtree that it held whole.** Otherwise it sent all that it had, most of which
  the returning node had too. It now reports the parts of which it knows nothing as unchanged, which is right if it
  executed the skipped blocks. The returning node checks the resulting hash as always. If that is wrong, it still keeps
  that peer's paths, so changes that are spread over several peers add up.
- **The download learns the state's size from the paths of random keys, and no peer could give those.** So it planned
  for 65,000 accounts, and each chunk was a sixteenth of the 5 million. A chunk with over 16,384 leaves in changed cells
  cannot be mended, and was fetched whole. The test `the_last_complete_node_completes_again_after_a_jump` had too small
  a state to show this. With 2 million leaves it receives 12.7 MB on the old code, and must now stay under 1.1 MB.
