# The fill under pressure, on both sides

- **Decision.** Votes that only wait for paths leave the fill a third of the idle time, and take the link from it while they wait. A node whose own vote was late serves no fill and puts off merging.
- **Main figure.** With votes that waited 0.6 s for paths on idle cores, the fill's share of the cores rose from 0.06 to 0.32. Its rate behind a real backlog has not been compared.
- **Status.** Current, but [one window for paths and chunks](one-window.md) has replaced its rule for the link. It changes [the one way to give way](background-work.md). No starved machine has run it.

Code: `crates/work/src/{throttle,background}.rs`, `crates/node/src/duty.rs` and `crates/sync/src/serve/budget.rs`.

## The problems

Both were seen [on separate machines](../runs/where-the-time-goes.md).

1. Under a backlog a joiner's fill fell from 88 to 21 MB a second, while it was half idle and used a third of its link.
2. Among 300, the starved machines that set the chain's pace still served the fill, one at 19 MB a second.

## The trace

Any vote or load ahead that used over 70% of its time cut the share of background work, down to a sixteenth. A sixteenth of four cores, at 12 ms a MB, is 21 MB a second.
Those votes were slow because they waited for peers, so the cut freed cores that nobody wanted. That record has no shares, so this is reckoned.

We then made such votes without any load: a joiner 620 ms from all peers, at 700 transfers a second, on a busy machine. Each row is one run of 50 s.

| | The share, after the start | A vote at p50, ms | On time, of 49 | Fill, MB a second |
|---|--:|--:|--:|--:|
| `5baa822c` | 0.06 | 943 | 36 | 1.8 |
| Now | 0.32 in all samples but one | 942 | 36 | 1.4 |

So the rule is the cause of the share. **The run says nothing good of the rate:** at that distance the window stayed under 4 MB in both builds, and the new one leaves it mostly unused while a block waits.

One shortened `peak.toml` of `7d60b437` on an idle machine carried 47,100 transfers a second for 42 s. In six samples after the start, the share was 0.75 to 1, and the link's queue limited the fill.
It asked for 34 to 50 MB a second, by its own estimate. No earlier build ran beside it, and its votes were under little pressure.

## The joiner

| Option | Assessment |
|---|---|
| Leave waits out of the pressure | A full link lengthens those waits, and the fill fills the link |
| Raise the least share | A node whose cores or disk are the cause needs the sixteenth |
| Cut, and see whether that helped | Blocks differ too much in size for one vote to tell |
| **Give each resource to whoever waits for it** | Built. The others were only reasoned |

- A vote's pressure less its wait for paths cuts the share as before, and so does any late vote. If only the wait is over the target, the share stays at a third of the time in which the process left its cores idle.
  A third, because the fill's own use lowers that time, and a larger part would swing.
- While a block waits for paths under pressure, the fill uses a quarter of its window. What a thin link guarantees it stays.
- With a pressure of up to a half, chunks are stored while a block waits for its paths. Before, all their threads stood still for that round trip. This was not timed by itself.

The idle time is that of the process, so time lost to a host or to another program counts as idle. Slow work of its own or a late vote then cuts the share.

## The server

After a late vote or block, a node answers `busy` to all requests of the fill for 2 s. Joiners of `728ee5cb` already go elsewhere on that answer. Witnesses and queries are served as before.

- **Only if over f other validators are complete.** A late node may hold the last copy, and then the copy matters more than its vote.
- **For at most 30 s on end, and then 4 s are served** at the least share. A joiner may reach no other holder, and must still become complete. So "no fill" is an eighth of a sixteenth.
- We first wrote it as a share of 1/512. Each chunk that was already admitted would have been charged 512 times, and its asker shut out long after the vote. That was never run.

A late node also puts off the merges that only shorten its log, until the log has twice its usual size. It keeps their credit, and catches up later. Merges that free memory or replace a rotten file go on.
