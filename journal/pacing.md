# One block a second

Code: `crates/consensus/src/pacing/schedule.rs`, `proposing/proposer.rs`, and the timeouts in `params.rs`.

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
the first time). Starting any earlier would only make the block's transfers older. [A later entry](early-hints.md#the-cut) has the present rule.

## Timeouts

| | From the start of a view | Why |
|---|---|---|
| No proposal | 1.5 s | up to 1 s of that is the wait for the schedule |
| No notarization | 3 s | leaves 2 s to execute when joiners are needed |
| Leader skipped at once if silent for | 4.5 s | see below |

## Overload

The *room* of this section has been replaced by [one rule for a block's size](block-size-rule.md).

The engine's timeouts are fixed, and we first took that for a minor limit. On a starved machine it halted
the chain: one slow view leaves a backlog, every later leader fills its block from that, no full block
fits in a view, and the backlog grows. One run made fewer than 26 blocks in two minutes.

So blocks shrink. The first fix (commit `feb77df`) halved a block for each view that had failed since
its parent. That restored liveness. But skipped absent leaders count as failures too, and after each
success the next leader tries a full block again. Now each validator keeps a *room*, from time alone. It is halved
when no new height comes for 2.5 s, and again for each further 2.5 s while that lasts. It grows by half with
each timely block, and once a stall is over it is at least 5,000.

Our first room grew by only a quarter and could stay as low as 250. At a load of 390, where views failed
whatever their size, it sank to that floor, and three runs finalized only 270 to 440 transfers a second. Leaders
that stall on purpose could have done the same. The table below is of that first version.

We tried to compare them, with 7 real nodes on one core and 6,000 transfers a second offered. The core was shared
with other work, at a load between 90 and 220, and there was one run each, so **these do not rank them**:

| | Blocks a second | Transfers a second |
|---|---|---|
| No shrinking (it did not halt this time) | 0.65 | 4,380 |
| By failed views | 0.28 | 3,190 |
| By room | 0.55 | 2,560 |

What is shown is liveness: in `a_chain_too_slow_for_full_blocks_goes_on_with_smaller_ones` a full block
takes twice the timeout. The room aims at views that succeed, not at a block a second.

The room was not enough after a power cut of everyone, with cold disks and a backlog: it shrank only once a proposal had
been seen, and no leader ever finished one. Now it shrinks from the start. A proposer also keeps to what it has lately
been able to execute, and starts low ([block-size.md](block-size.md)).

## A clock that is set back

Our schedule compares no clocks, so we thought that skew was dealt with. But the engine's timeouts run on
the wall clock. In `scenarios/faults/skew.toml` two of seven nodes had theirs corrected by two hours, never
timed out again, and the chain halted. A monotonic clock under the engine would leave the mesh, whose rate
limits and dialing have the same flaw and whose handshake needs the real time. So consensus watches for a step
back and starts over, through the fence like any restart (`clock.rs`).

## Skipping must be unanimous

Validators skip a leader that they have not heard from. We assumed that they would agree on who that
is. A trace of a restart showed a view where four of nine skipped the leader and five voted for it, so that
neither side had a quorum until the 3 s timeout. Three changes followed:

- The silence limit was 3.1 s, and a view that times out silences everyone for 3 s. It is now 4.5 s.
- Certificates go to a few random peers, and count as a sign of life with those only. A validator
  now relays them only while it is also voting, which everyone hears or, in a [large set](collectors.md), is told.
- A leader that is still waiting to propose, and sees that too few are left for a quorum, passes its
  turn. Everyone follows a leader's `nullify` at once.

A split remains possible when the leader proposes at once, before the others' `nullify`s reach it.
