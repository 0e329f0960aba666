# A leader's turn behind a backlog

- **Decision.** The mempool notes a final block in parts, so a leader goes on choosing meanwhile. One batch is taken while
  another is selected, a body is hashed once, and taking ends when the block's size says that it must.
- **Main figure.** Modelled on eight cores of half speed, four validators drained 66,000 transfers a second at 0.99 blocks, which
  is the limit of a block. Before, they drained 51,000 at 0.92.
- **Status.** Current. The aim was 4 µs of a turn for each transfer. It went from 7.5 to 6.0, so that is missed. [Beginning a turn earlier](feeding-the-next-leader.md) did not help.

Code: `crates/mempool/src/mempool.rs` (`on_final`), `mempool/draft.rs`, `crates/node/src/choosing.rs`, and `Deadline` in
`crates/consensus/src/pacing/schedule.rs`.

## The problem

An independent reviewer (a model) gave hollow validators a cheap state layer, and eight cores stayed over half idle. Even with
a state and signatures that cost nothing, the ceiling rose only from 59,000 to between 73,000 and 90,000 a second. The leader did three things in a row:

| By that review | µs a transfer |
|---|--:|
| Taking and selecting, under one lock | 3.2 |
| Waiting while `Mempool::on_final` held the pool, about 200 ms in each turn | 1.5 |
| From the last take to the sealed block | 3.5 |

Large blocks came at 0.71 to 0.85 a second. The deadline left 0.2 s for finishing, and a late turn was stretched to 0.55 s whatever
followed it. The reviewer's trial put `on_final` off until the cut, and went from 71,000 to 101,000. At the state layer's real costs it gained nothing.

## Options for the final block

1. **Put it off until the cut,** as the trial did. Not built. The work then falls on the execution of the leader's own block, and holds
   the pool just when the next leader must be fed. And the node's head would have to wait, or run ahead of the mempool.
2. **A lock of its own for the inbox.** Not built. A draft also takes from the outbox, which is what a final block changes most.
3. **Note it in parts of 1,024,** and hand the lock to whoever waits. Chosen.

The pool can then be seen with half a block noted, so the order matters:

- The accounts that the block changes are marked first. From then on no older reading of them is believed.
- The height moves last. An account of the new height would call a transfer stale that is about to be noted as final.
- The block counts as in flight until the end.

`pool/tests/settling.rs` has a case for each. The price: while takes follow each other without a pause, `on_final` gets one part between two of them. In the
model at a third of the speed it then lasted up to 1 s, where it takes 0.12 to 0.16 s alone. The leader's head is that much later, once in its turn.

**Failed:** leaving out the sweep of the inbox while a draft is under way. The simulation with a peer that lies about its backlog then went over
its limit on the longest wait. We did not trace why, and kept the sweep.

## The deadline

A leader times each of its blocks of 2,048 transfers or more, from the last take until it is sealed, and goes by the median of three for each transfer. It
stops taking when that time for all that it has taken would reach the block's due time. A late turn may last 0.75 s. The old deadline remains as the latest.

- **Wrong guess:** a median of three that began at 4 µs. In a run of 13 s hardly a leader had learnt, and one among 300 would not for ten minutes. Now the first sample counts at once.
- **Found by reading:** one stall could then shorten every later turn, since a shortened turn was too small to give a new sample. So
  blocks of under 4,096 keep the old deadline.

## Each change by itself

Modelled: four hollow validators on eight virtual cores, links of 5 Gbit/s, round trips of 50 to 150 ms, and a limit of 65,535. A signature cost 5 µs, and a key 3.8 to
read, 0.6 to gather, 2.4 to hash and 0.5 to store. One build had a switch for each change. Each figure is one run of 13 s, on a machine at a load average of 60 to 130,
so differences under 5% mean nothing.

| Cores of a third of the speed | Drained a second | Median block | Proposal to proposal, ms |
|---|--:|--:|--:|
| None | 37,300 | 45,200 | 1,173 |
| Taking beside selecting, and keys hashed once | 36,000 | 46,300 | 1,181 |
| The body copied and hashed once | 36,700 | 46,300 | 1,243 |
| The deadline, before its first sample counted | 38,600 | 46,300 | 1,164 |
| **The final block in parts** | **41,100** | 54,100 | 1,253 |
| All four | **44,200** | 54,500 | 1,160 |
| All four, and the first sample counts (a later build, 14 s) | 42,900 | 46,300 | **1,043** |

| Cores of half the speed | | | |
|---|--:|--:|--:|
| None | 51,000 | 54,500 | 1,103 |
| All four | **66,000** | 65,535 | **999** |

So only the parts gain by themselves, and the others only on top of them. The deadline trades about 3% for the pace.
A turn took 7.5 µs for each transfer before and 6.0 after, counted from its start to the sealed block at full speed. That includes work which all cores share.

Three real nodes on five busy cores, offered twice what they could carry, made 1.009 blocks a second of 21,000 transfers. Under a light load,
side by side, payments took 782 ms at the median and 1,353 at p99 with all changes, and 798 and 1,432 with none.

## What stands in the way

Timed in the run of 14 s, at full speed and with waits for locks and cores:

| Stage | µs a transfer |
|---|--:|
| **Taking.** Behind a backlog, takes follow each other without a pause | **2.5** |
| Selecting, beside that. It often waits for the take's lock | 2.0 |
| From the last take to the sealed block, of which we reckon 1 to be the modelled execution | 2.1 |

Hashing a batch's keys has since moved out of the take, which was not timed. What is left there moves each item of 208 bytes twice, and looks it up in three tables.
The coding of a block begins with its header, so it cannot start before the root is known.

With the real state layer, on an idle machine, four cores drained 31,100 a second beside a joiner, where `728ee5cb` drained 26,000. That was one run, with many other changes.
One leader of the three made blocks of about 10,000, and the others up to 38,000. That was not traced. We suspect the one that serves the joiner.

## The mempool's CPU time

The review measured 7.9 µs a transfer for the mempool and the API, at a load average of 40 to 290 and with 1.5 billion accounts. With 2 million accounts at 12,000 a second and
a load of 30 to 60, **the same code took 3.05 µs:** 2.33 and 0.72, without signatures. No function had over 0.2. So we only removed what ran twice: a block's signatures were
looked up, and its nonces collected, both for the draft and for the proposal. A later profile at a load of 130 gave 3.5 µs, while all the rest had grown by a quarter. That shows no gain and no loss.

## The heap

An allocator that sampled one allocation for each MiB ran in one of those three overloaded nodes, with 103 million accounts. After 45 s:

| | MB |
|---|--:|
| Resident | 3,050 |
| **Freed, and kept by the allocator for 10 s,** with the sampler's own tables | **990** |
| The tree; the computed accounts' own | 630; 185 |
| **Arenas of paths** | **550** |
| Edits, old versions and the rest of the store, still growing | 360 |
| The mempool, behind a backlog | 145 |
| Blocks, consensus and the chain | 160 |

So the 7 to 9 GB at the real size are the tree's 3.2, and then arenas and kept memory, which we reckon grow with the size of blocks. We changed nothing in the mempool for it.
