# More than 65,535 transfers a second

- **Decision.** On a chain whose limit is 65,535, a block that is full is proposed as soon as it is sealed, from 0.5 s after its parent.
  No encoding and no rule of validity changes.
- **Main figure.** Modelled on eight cores, four validators drained 77,000 transfers a second in one run. The aim of 100,000 has not been shown.
- **Status.** Current. `scenarios/targets/surge.toml` has not run at its size.

Code: `is_full` and `due_if_full` in `crates/consensus/src/pacing/schedule.rs`, and `Slot::timestamp_for`.

## The problem

A body's length has 16 bits. Once [a leader can fill a block in time](leaders-turn.md), that is the ceiling, and a surge of 100,000 a second only grows a backlog.

## Options

None of the others was built.

1. **A wider count.** It needs a new protocol, and every client and stored block has the old one. A block of 130,000 would also double each vote's work.
2. **A shorter block time for the chain.** Every timeout follows from it, and an idle chain would pay for it all day.
3. **A spacing that follows the last blocks' sizes.** It is a second controller beside the one for the size, and it guesses before the block is chosen.
4. **Propose when full.** Chosen. The leader needs no history, and a block that is not full keeps its second.

Validators have always accepted a proposal whenever it came, so `728ee5cb` votes for such blocks, and makes its own on the second. Views cannot outrun the quorum, since each opens only
when the one before is notarized. The time that is gained pays off lost time, and is otherwise forgotten.

A block counts as full within a 64th of the limit. Some transfers do not apply, and to replace the last few would take another round of taking and reading.

**Only at the highest limit.** Governors who set a lower one mean a rate, which slow validators rely on. 65,406 keeps the old pace.

## What counts blocks as seconds

By reading. A faulty leader could always propose early, so nothing that is safe may rest on the pace.

| | At two blocks a second |
|---|---|
| Leases, terms, polls, being current, the trusting period | Go by clocks. No change |
| Timestamps | An early block is dated when its last transfer is chosen, or at its earliest time. So they still rise, and are not ahead |
| Epochs, `retain_blocks`, `indexed_blocks`, `history_blocks`, parking | Pass up to twice as fast. The bytes that they keep have the same bound |
| Protocol 3's `last_height` | Comes sooner than the seconds that it was made from, and never later. "Never paid" stays true |
| A peer's 32 messages in a block time | We reckon 27: slices are spaced by time, and votes and certificates double |
| An answer at most 3 blocks behind | Is then 1.5 s. A joiner must take up to 131,000 transfers a second |

## The run

Four hollow validators had eight virtual cores at full speed, with the costs of [the leader's entry](leaders-turn.md#each-change-by-itself), and were offered 100,000 a second. Two other networks shared the
host's cores, which added 7%. Seventeen full blocks took 14.2 s, with gaps from 0.4 to 1.5 s. The lab gave 77,000 a second for its backlog, and 64,000 for its window of 11 s.
In the median view the leader began at 202 ms, had the parent at 373, and proposed at 794.

On cores of half the speed a full block takes its whole second, and this gained nothing: 64,500 with it, and 66,000 without.
