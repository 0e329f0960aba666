# One block a second

Code: `crates/consensus/src/pace.rs`, `proposer.rs`, and the timeouts in `config.rs`.

## The problem

The engine has no block timer. The leader has to wait, and every delay that is not made up (the
proposal's flight, a skipped leader, an epoch boundary) lowers the rate for good.

## Options

1. **One second after seeing the parent.** Measured below: 0.90 blocks a second.
2. **A schedule from the headers' timestamps.** Reasoned, not built. Then the rate rests on every
   leader's clock, and a leader with a wrong one stalls or rushes all that follow it.
3. **A schedule of each validator's own**, from when it first saw each height. A late block leaves the
   schedule in place, and the next leaders propose early. No clock is compared with another.

We use 3. Blocks stay at least 0.7 s apart while time is made up, so a joiner keeps step. At most 8 s
are made up; more is an outage.

`pace_with_a_third_absent` in `tests/cluster/figures.rs`: 11 of 16 validators up, so no slack, epochs of
10 blocks, empty blocks, 150 ms round trip, a busy shared machine, one run each:

| | 100 blocks took | Gap at a boundary, median and most | Other gaps, most |
|---|---|---|---|
| Option 1 | 111.1 s | 1.21 s, 2.05 s | 1.20 s |
| Option 3 | **100.2 s** | 1.11 s, 2.10 s | 1.09 s |

## Building ahead

A view begins about 0.3 s after the proposal before it, so the leader has idle time. It builds, encodes
and syncs its block in that time, starting twice its last build time before the block is due (0.45 s
the first time). Starting any earlier would only make the block's transfers older.

## Timeouts

| | From the start of a view | Why |
|---|---|---|
| No proposal | 1.5 s | up to 1 s of that is the wait for the schedule |
| No notarization | 3 s | leaves 2 s to execute when joiners are needed |
| Leader skipped at once if silent for | 4.5 s | see below |

They are fixed. A quorum that needs more than about 2 s for a block would make no progress.

## Skipping must be unanimous

Validators skip a leader that they have not heard from. We assumed that they would agree on who that
is. A trace of a restart showed a view where four of nine skipped the leader and five voted for it, so that
neither side had a quorum until the 3 s timeout. Three changes followed:

- The silence limit was 3.1 s, and a view that times out silences everyone for 3 s. It is now 4.5 s.
- Certificates go to four random peers, and count as a sign of life with those four only. A validator
  now relays them only while it is also voting, which everyone hears.
- A leader that is still waiting to propose, and sees that too few are left for a quorum, passes its
  turn. Everyone follows a leader's `nullify` at once.

A split remains possible when the leader proposes at once, before the others' `nullify`s reach it.
