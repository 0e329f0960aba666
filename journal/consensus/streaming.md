# Streaming the block

- **Decision.** The leader sends its transfers in signed slices while it builds, and validators read and execute beside it. The header comes last, and the commitment that a certificate signs is unchanged.
- **Status.** Current. It replaces [hints](../joining/hints.md), [early hints](../joining/early-hints.md) and [reading ahead](reading-ahead.md).

## The problem

At `385e602` four steps ran in a row at the next leader: it received the parent, executed it, built its own block and sealed it, at 24 to 29 µs a transfer.
So 20 cores carried no more than 49,000 transfers a second. Every block was hashed twice in a row, by its leader and then by its voters.
Hints hid the reading, but took a second protocol with quotas, groups and refutation, and half of a leader's upload.

## The choices

All but the measurements below are reasoned.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a slice holds | Transfers that the leader has read, and found to apply | Candidates, with a list at the end of those that applied. Validators could read a little sooner, but junk would use up the view's limit and every validator's disk |
| When voters execute | When the last transfers arrive, which name their parent. A run is known by its parent and its body, so the header finds it done | On the header. The two executions would still be in a row |
| The commitment | Unchanged. Each validator codes the whole block once more, only for the root | A root over the slices' labels. The engine's block store recomputes the coding root of a block that it fetches on an uncertified commitment, and a restarted voter has only the block from which to recompute what it voted for. Both need the root to follow from the block alone. A constant root would do, but then protocols 1 and 2 need two kinds of commitment, to save 0.25 µs a transfer |
| A draft whose parent lost | It keeps what it has sent, and the header lists what no longer applies | Beginning again doubles what a faulty leader can make others read. Beginning again within one limit lets a faulty leader empty the next honest block behind a backlog |
| How a slice travels | Whole to everyone if all copies come to 1 MB, and otherwise through relays that are drawn anew for each slice | Relays for all: a header would take two hops and 300 shards. Changing relays spreads their load, so the second, narrower cut for large blocks could go |
| Which views | The present turn and the next whose leader is there. Twelve messages of each peer wait for later ones | Dropping those. At the start of an epoch the leader is often ahead of its relays |
| A slow link at the leader | Relays confirm each slice, and the leader keeps to a window: what the last confirmations show its link to carry in a block time | Watching the send queue, which the kernel's buffers hide for several slices. Only stopping once a slice is 0.3 s late, which halted a chain (below) |
| A slow disk at the leader | The first batch is 256 transfers, and each next four times as many | Full batches from the start. Hints let the next leader use what one had read too late. Without them, disks that all take a second for a batch would never get a transfer into a block |
| Forgeries | Signatures are checked before any read, and before the execution | Side by side, as before. The cache makes the second check cheap |

## What it costs

- A faulty leader can make every validator read, and every joiner fetch, one full block of well signed junk in its view. Before, that was up to four times the keys of a recent block by hints, and twice by the block.
- Nobody reads two blocks ahead any more.
- A process's first turn may put 8,192 transfers on a link that cannot carry them.

## Measurements

The machine was overloaded by other work throughout (load average 35 to 400 on 32 cores). "Before" is `e939130f`, and "streaming alone" is that with `bb4db015`.

**Modelled:** `scenarios/model/small/`, 21 of 31 validators up, 15,000 transfers a second, one run a cell with one seed. Times are in ms, medians, from the proposal.

| `steady.toml` | Before | Streaming alone |
|---|--:|--:|
| Send to final, p50; p99 | 1,436; 2,022 | **1,168; 1,737** |
| The next leader has executed the block | 284 | 133 |
| Vote: median node; last | 313; 411 | 121; 209 |
| Notarized; final | 455; 559 | 246; 358 |
| Most sent by one node in 20 s, MB | 77 | 57 |
| The host added | 1% | 4% |

| `burst.toml`; each row includes those above | Drained a second | Gone after, s | The host added |
|---|--:|--:|--:|
| Before | 26,469 | 10.8 | 7% |
| Streaming alone | 20,219 | 20.2 | 4% |
| The mempool's credit and the quicker state layer's code, at the same modelled costs (another seed) | 23,315 | 14.1 | |
| One batch always waits to be read, and a backlog is taken until 0.2 s before the block is due | 24,042 | 12.2 | 3% |
| A window for the link that begins at 512 (not kept) | 18,768 | not in 25 | 12% |
| The window begins at 8,192, and a leader that waits for it goes on taking (kept) | 22,781 | 14.0 | 2% |

So streaming drains more slowly here. After a full block, a leader with slow cores has executed its parent only at 360 to 570 ms, and makes a small block.
Early hints had let it read for that block a second before.

**Real nodes:** four, on five cores, with 6,000 transfers a second, a million accounts, and round trips of 50 to 150 ms. Two alternating runs of 25 s.

| | Before | Streaming alone |
|---|--:|--:|
| Send to final, p50, ms | 897, 923 | **807, 806** |
| p99 | 1,461, 1,516 | 1,361, 1,408 |
| Vote, p50 | 166, 185 | 70, 71 |
| CPU a block, most on a node | 268, 290 | 308, 284 |

**Absent leaders** needed no change. Each delays the next turn by about 85 ms in that model. A turn now opens at 317 ms, where it opened at 505, and its block is not
needed before about 965. So up to seven in a row cost nothing, by calculation. In the steady run no proposal waited for its turn, with up to three skipped. This was not run among 300.

## What we got wrong

**A leader that only stops when a slice is late can halt a chain.** On links of 8 Mbit/s, with 3,000 transfers a second offered, four validators made no block in 25 s. Before, they made 0.36 a second.
Behind a backlog a leader had sent a full block within 0.3 s, and every vote waited behind it. Views then lasted so long that the rule for a block's size took them for a halt, and learnt nothing.
With a window that began at 512, the same run made 0.34 blocks a second, but carried 164 transfers a second against 681 before. At 600 a second, which those links carry, payments were final in 859 ms against 1,134.
With the window that was kept it made 0.30 blocks and 161 transfers a second, with one gap of 12 s. [The cause was the mempool's forwarding](leaders-window.md), which shares those links.

**A relay passed on a signature that it had not checked,** if it already knew the label. A faulty leader could so have had honest relays shut out. Reading the code found it.

## The rule in detail, at `fae65c84`

If a leader has sent over 4,096 transfers more than its notarized blocks held, its slices are [not read ahead](../bugs/joining/bug-leaders-that-waste-their-turns.md),
and only that many are relayed before it proposes.
