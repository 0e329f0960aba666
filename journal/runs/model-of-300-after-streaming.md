# The model of 300 validators, after streaming

Streamed blocks, the mempool's credit and the skipping of absent leaders had never run among more than 31 validators.
**Every figure here is modelled.** [The model's finality was 11% too short](../testing/large-set-model.md) against four real nodes.

The runs are `scenarios/model/` at 15,000 transfers a second with the default costs, on a quiet machine of 32 cores and 128 GiB, with the seeds `streamed1` to `streamed4`.
Ten steady seconds were put before the burst. Both commits have the same consensus and mempool. The aims ask for three runs of each case, and there was time for fewer.
The costs of the quicker state layer were not run. No node logged an error, and the only warning was that validators were not signing.

## 201 of 300 up: `burst.toml`, slowed 6 times

| | Aim | 1: `40f65fb0` | 2: `6fd42fcf` |
|---|--:|--:|--:|
| Steady: blocks a second | 0.99 | 1.003 | **0.988** |
| Transfers a second | | 14,864 | 13,269 |
| Final, p50; p99, ms | 1,500; 2,200 | 1,255; 1,826 | 1,216; 1,928 |
| Copies of a transfer | | 1.72 | 1.70 |
| After the burst: drained a second | 21,000 | **20,040** | **19,597** |
| Backlog gone after, s | 25 | 22.3 | 24.4 |
| Copies of a transfer | 3 | **4.02** | **4.08** |
| Largest gap, s | | 1.56 | 1.42 |
| The host added: steady; draining | under 10% | 3.3%; 4.6% | 0.8%; 2.3% |
| Memory, GB | | 92 | 92 |

The lab also said of both that `drain_s` and `drain_per_s` had no figure, because the added steady window has no backlog.
Before streaming, one run drained 20,900 a second in 19.9 s, with 6.3 copies, while the host added 13.6%. So draining has not become faster.

Up to three absent leaders in a row cost little or nothing. After five, the proposal came 1.26 s after the one before.

## A third joins, and another crashes: `crash.toml`

Run 3 was interrupted 8 s after the join, when it had taken 121 GB. Run 4 has 141 full validators and 70 joiners.

| | Aim | 3: `40f65fb0`, 300, slowed 8 times | 4: `6fd42fcf`, 211, slowed 6 times |
|---|--:|--:|--:|
| First vote, p50; last, s | | 3.1; 7.3, and one of 99 had none | 2.9; 8.3 |
| On duty, p50; last, s | 5 for the last | too short | 3.4; **13.4** |
| Joiners' votes, p50; p99, ms | | 442; 1,985 | 346; 1,848 |
| Their wait for the parent; the witness, p99, ms | | 1,052; 944 | 1,136; 615 |
| Drained a second; copies | | 21,558; 4.11 | 22,161; 3.57 |
| After the crash: largest gap, s | 5 | | 3.57 |
| Blocks; transfers a second, over 20 s | | | 0.887; 13,339 |
| Final in the next 5 s, p50; p99, ms | 3,000 at p99 | | 2,349; **3,864** |
| The host added, at most | under 10% | **13.6%** | 4.9% |
| Memory, GB | | 121 | 95 |

## Causes

These come from the views' timelines and the code. No remedy was run here.

**Draining.** Blocks come on time, but swing between 1,000 and 32,000 transfers. Behind the backlog of run 4, ten blocks had about 8,000, and each of their leaders
had voted for the parent only after 360 to 650 ms, where the median took about 200. A leader sends nothing until it has executed the parent, but candidates count against its link's window
as soon as they are taken. So it stops reading at 8,192, the window of a first turn, which in a large set nearly every turn is. The window should bound only what is sent.
Many other blocks end on a whole batch, such as 9,472 or 17,664. That suggests that their leaders ran out of time or window, and not of transfers. The timelines do not say which.

**Copies.** Behind a backlog the second turn is fed too, with credit for two shares, from the front of the outbox, which the first leader is about to use.
Each leader was sent 73,000 to 80,000 transfers for a block of about 20,000. The second turn's cursor could begin after what the first was sent.

**Duty.** The slowest joiners wait for the parent: once behind, they work through large blocks in order, hardly faster than the chain makes them. They could jump sooner.

**The crash.** Two proposals came after 2.5 and 3.8 s, since a leader is skipped at once only after 4.5 s of silence. That left a backlog of 69,000, which drained at only
16,500 a second. With an exact quorum every view waits for the slowest joiner, and eight of the ten small blocks fell here.
