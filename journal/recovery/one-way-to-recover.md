# One way to recover: dated pieces, rolled forward

- **Decision.** A hole that no peer can fill is rebuilt from the newest dated pieces on any disk, plus the later blocks.
  That replaces mending, borrowing, salvage, rewinds, anchors and kept states. `f8aec68d` is the last commit that has those.
- **Main figure.** In 10,000 new simulated storms, no node lost what the faults had left.
  One range of 310,000 accounts is rolled over 600 full blocks in 3.6 s on three cores.

## The problem

Stale accounts on a disk carried no date. So a node had to search for the blocks that they lacked, and when it guessed
wrong it swapped whole states. Each swap gave something up, and so needed a kept copy and a way to undo it. That had grown
to about 12,000 lines, and 15 of the 41 known issues came from it. On real processes, two backups with eight rotten bytes
each left a chain halted in three runs of three, although every account and every block existed.

## The options

| Option | Evidence | |
|---|---|---|
| Fix the known issues one by one | Each earlier fix had bred further ones: see the entries that this one replaces | no |
| Date whole files, and use only undamaged ones | In a model with heavy damage, it rebuilt 2,070 of 7,167 recoverable cases | no |
| **Use every sound cell of any dated piece** | All 7,167 | **yes** |
| Also roll pieces back | Cannot tell an empty account from an absent one | no: the node jumps above the piece |
| Parity in each file | Each cell already has a copy on every node | no |

[docs/recovery.md](../../docs/recovery.md) has the rules as they are.

## Where the real system disagreed with the plan

| The plan | What was built, and why |
|---|---|
| Seal each run, and hurry the merges to become durable | A seal is a file of its own that points into runs and heaps, so sealing needs no merge |
| A bitmap of account fees in each block's digest | [The bits are derived](deriving-account-fees.md) |
| Keep the blocks above the oldest piece | That is safe only if the node's pieces cover all keys. Otherwise the last copy of some key may be older, on a disk that is away. With the plan's rule for incomplete nodes, seed 160 loses the state. They now keep every block |
| Always keep those blocks | With the fill off, nothing ever replaces a piece after a jump, and the disk would grow without end. Such a node counts as no copy |
| Roll when the fill stands still for 3 s | A liar can drip state for ever, so a trickle counts too. A slow but honest fill would then be joined by a second download, so a peer gives no piece of what the fill can get from it |
| Always take the newest piece | Among 30 peers, one nearly always has a newer piece than the node's own disk. A piece is good enough if its blocks are on the disk and at most 7,200 |
| Vote on peers' paths while sealing before a jump | The node replays meanwhile, which needs no second kind of head. Sealing writes about 5% of the state |
| Replay if nobody serves the tip | A node with the fill off serves the paths of recent blocks. In `stranded-vote-filling` the only complete node jumped on that evidence, and was not complete again in time. It now asks for eight arbitrary keys |
| The later blocks suffice | The header of the piece's own height is needed too. Every node keeps every header |
| Without the blocks, refuse | A small hole is still tried as it is. The old code had recovered unchanged accounts across a lost block, and a test on real processes showed the loss |

## Bounding the memory

An hour of full blocks has 108 million effects on accounts, at 80 bytes each. Nothing is planned ahead: the effects are a
cache over one range of keys, which is halved whenever it outgrows 512 MB. Blocks are read only as far back as a chunk
needs. Effects can be summed by account only between the heights of pieces, which a listing by peers would reveal, but a
liar could list every height. So only heights near a verified piece are kept apart, and a sum that a later piece
divides is read again.

## What the simulation found

Each seed runs the real store, syncer and repair for 50 simulated seconds of faults, and takes 0.3 s of one core.

| Seeds | Bug |
|---|---|
| 83, 97, 112, 242, 289 | A complete range was never sealed if under an eighth of it lacked a piece, so the node never became durable |
| 3688 | A piece was deleted while the heap of its replacement had bytes that were not synced |
| 100661, 103023, 103961 | A damaged seal was replaced by one over the same damaged cells, and the node counted as durable until its next check |
| 302021 | The scrub read unsealed cells only through the page cache, and their later seal counted as sound |
| 46, 148, 174, 184, 270 | Nodes named keys as lost that a peer had. Backup folders were not served, and a peer that was behind the tip held its pieces back |
| 417, 487 | A state became whole while its node asked peers about a jump, and was not sealed |
| 1895, 200426 | A liar that gave one key every few seconds hid the report of what was missing. The first three fixes were too weak |
| 203115 | The long pause after a roll beside a slow fill went on although the fill had stopped |
| 146 | The simulation's own: its oracle healed a backup's bad sectors, and the calm did not |

After these fixes, the seeds 400,000 to 409,999 passed at their first run. After the storm, 7,677 recovered, and 2,323 named
what was lost. In 5,721 some node rolled. Three earlier runs of that size were stopped at the failures above.

Eleven [planted bugs](../../mutants/recovery.toml) cover the five rules. Ten were caught at once. One in the account fees survived all 300
seeds, because after most storms some node can simply replay. Half of the storms are now followed by a loss that only a roll
repairs, and seed 3 catches it. A roll that adds a block twice is first caught by seed 219, since pieces of different
heights seldom share a chunk there. So a test of its own now rolls from five heights at once.

## What a close reading found

The simulation missed the first two, since its blocks took no time to read.

| Bug | Fix |
|---|---|
| A roll settles for its own recent piece, but gave up after 10 s of reading if a peer had a newer one, and then settled for its own again. Two nodes that each had one half newer were still stuck after 600 simulated seconds. At the real size most readings take that long | A recent piece is never given up |
| A peer that showed a newer piece only during a roll ended every roll from an old one | Each such end doubles the pause before the next look. To go on with that piece would let a liar cost 10 s for each of 131,000 chunks |
| One file that could not be opened, at the first start after an upgrade, lost the whole state from before a jump | The opening fails, and keeps that state |
| A start on a low disk deleted blocks that such a state, or another node's piece, still needed | Only a full disk does, and never above any state of its own |
| With a short history, nothing checked the blocks that were kept only for the state, so rot there left the node `durable` | The archive's scrub reads them too |

## Fetching a gap from its top loses nothing

`Chain::fetch` downloads the newest blocks of a gap first. So the only complete node can wait over 3 s for its next block, count
as stuck, and jump where it could have replayed. We left that, by this reasoning:

- It jumps only once its whole state is sealed, and a jump harms no piece.
- From then on it lacks keys, so it keeps every block, as do all its peers that fill. A piece goes only for a newer one of the same keys.
- The roll needs the blocks above those pieces. The node has them up to its old head, and the rest are those that the replay needed.

So the jump costs the time of a roll. On a chain with [empty accounts](deriving-account-fees.md#empty-accounts-in-genesis), the
sealed state is itself the older copy of each. Peers with the fill off can drop a gap's oldest blocks meanwhile, but they count as no copy.

## What a roll costs

One run each of `time_a_roll`, with 10 million accounts and blocks of 15,000 transfers, on three cores of a busy machine.

| Blocks | Account fee | One range of 310,000 accounts | The whole state |
|--:|---|--:|--:|
| 1 | no | 0.5 s | 17.6 s |
| 600 | no | 3.6 s | 43.6 s |
| 600 | yes | 22.7 s | 79.4 s |

By arithmetic, one range over an hour takes about 20 s, as planned. The whole state at 1.5 billion accounts does not take the
planned 3 to 5 minutes on eight cores. The accounts alone take about 17 minutes. An hour's blocks are read 64 times, which
takes about 8 more, and more again from a real archive. The largest single cost in a profile was the sort of the effects,
on one thread. Leaving out the sorts that were needless gained nothing measurable: 44.5 s before, and 43.6 s after.

That roll is needed only if no node can replay. It was left at that.

## The rule in detail, at `fae65c84`

A roll begins when the fill has gained nothing for 3 s, or under 0.25% of the keys in 15 s. It ends early if the fill
picks up and outruns it, the head jumps, or the disk is short of room.

1. **Cover.** For each *chunk* of under 16,384 accounts that has holes, take the newest sound cells up to the head's
   height. The node's own disk and its backups come first. Peers are asked, the fastest first, until no older blocks would have to be
   fetched or read. A piece counts only if it hashes to the root in its header, so one of another chain hides none.
2. **Read the blocks** above those pieces, after fetching any that lack. Their effects on one range of keys stay in
   512 MB of memory, and the blocks are read again for each further range. If they had to be fetched or number over 7,200,
   peers are asked every 10 s meanwhile for a newer piece. Such a piece ends the roll, and doubles that pause for the next.
3. **Add and compare.** What has its hole's hash is stored. Of a hole that is larger than a chunk, a first sweep stores
   only the hashes of its chunks.

A block's [trailer](../../docs/protocol.md#the-trailer) says which transfers paid the fee for a new account. Older blocks do not. If a hash is wrong on such a chain, the roll [works that
out](deriving-account-fees.md) from the recipients' accounts, and sweeps again. Protocol 1 charged
no fee for an empty account of genesis, which looks like a new one afterwards. [The block's height](../../docs/api.md#fees) tells which it was. The roll finds out where the blocks of `385e602` end. For those it asks older pieces, and then guesses.
A checkpoint remembers only the last switch of the protocol. If an earlier one may lie above a block, the roll waits for the old handovers, which the node fetches by itself.

What no reachable disk had is logged, and shown as `to_restore` in the status. That happens after 10 s without any
progress, or five minutes with next to none. The node keeps trying, and deletes nothing. Each further roll waits longer for slow peers, up to 30 s. It also asks 32 nodes beyond the working set, and up to 256 that gave a piece before.

On three busy cores, [`time_a_roll`](../../crates/repair/examples/time_a_roll.rs) rolled 10 million accounts over 600 blocks of 15,000 transfers in 44 s, or in 79 s with an
account fee. That was one run each, from memory. No roll has been timed at 1.5 billion accounts.
