# One block a second

- **Decision.** Each validator keeps its own schedule of one block a second, from when it first saw each height. After a
  late block, the next leaders propose early to make up the time. No clock is compared with another.
- **Main figure.** With a third of the validators absent, 100 blocks took 100.2 s. Simply waiting one second after each
  block took 111.1 s.
- **Status.** The schedule is current. The rule for shrinking blocks was replaced by [one rule for a block's
  size](block-size-rule.md).

Code: `crates/consensus/src/pacing/schedule.rs`, `proposing/proposer.rs`, and the timeouts in `params.rs`.

## The problem

The consensus engine has no block timer, so the leader has to wait before it proposes. Every delay that is not made up
lowers the block rate permanently. Such delays are the proposal's travel time, a skipped leader, and the end of an
epoch.

## Options

1. **One second after seeing the parent.** Measured below: 0.90 blocks a second.
2. **A schedule from the headers' timestamps.** Reasoned, not built. Then the rate rests on every
   leader's clock, and a leader with a wrong one stalls or rushes all that follow it.
3. **A schedule of each validator's own**, from when it first saw each height. A late block leaves the
   schedule in place, and the next leaders propose early. No clock is compared with another.

We use option 3. While time is being made up, blocks stay at least 0.7 s apart, so that a joiner can keep up. At most
8 s are made up, and a longer delay counts as an outage.

The test is `pace_with_a_third_absent` in `tests/cluster/figures.rs`. It has 11 of 16 validators up, so every vote is
needed. Epochs have 10 empty blocks, and the round trip is 150 ms. Each row is one run on a busy shared machine.

| | 100 blocks took | Gap at a boundary, median and most | Other gaps, most |
|---|---|---|---|
| Option 1 | 111.1 s | 1.21 s, 2.05 s | 1.20 s |
| Option 3 | **100.2 s** | 1.11 s, 2.10 s | 1.09 s |

## Building ahead

A view begins about 0.3 s after the previous proposal, so the leader has idle time in which it builds, encodes and syncs
its block. It started twice its last build time before the block was due, or 0.45 s before on its first turn. Starting
any earlier would only make the block's transfers older. [A later entry](../joining/early-hints.md#the-cut) has the present rule.

## Timeouts

| | From the start of a view | Why |
|---|---|---|
| No proposal | 1.5 s | up to 1 s of that is the wait for the schedule |
| No notarization | 3 s | leaves 2 s to execute when joiners are needed |
| Leader skipped at once if silent for | 4.5 s | see below |

## Overload

The size limit of this section, which we called the *room*, has been replaced by [one rule for a block's
size](block-size-rule.md).

The engine's timeouts are fixed, and we first took that for a minor limitation. On a starved machine it halted the
chain. One slow view leaves a backlog, and every later leader fills its block from that. No full block fits in a view,
so the backlog grows. One run made fewer than 26 blocks in two minutes.

So blocks have to shrink. The first fix (commit `feb77df`) halved a block for each view that had failed since its
parent, and that restored liveness. But skipping an absent leader counts as a failed view too, and after each success
the next leader tried a full block again. In the second fix, each validator kept a room that depended on time alone. It
was halved when no new height came for 2.5 s, and again for each further 2.5 s. It grew by half with each timely block,
and was at least 5,000 transfers once a stall was over.

The first version of the room grew by only a quarter, and could stay as low as 250. At a load average of 390, views
failed whatever their size. The room sank to that minimum, and three runs finalized only 270 to 440 transfers a second.
Leaders that stall on purpose could have caused the same. The table below is of that first version.

We tried to compare the designs with 7 real nodes on one core, and 6,000 transfers a second offered. The core was shared
with other work, at a load average between 90 and 220, and each design ran once. So **these figures do not rank them**:

| | Blocks a second | Transfers a second |
|---|---|---|
| No shrinking (it did not halt this time) | 0.65 | 4,380 |
| By failed views | 0.28 | 3,190 |
| By room | 0.55 | 2,560 |

What we did show is liveness. In `a_chain_too_slow_for_full_blocks_goes_on_with_smaller_ones`, a full block takes twice
the timeout. The room aimed at views that succeed, and not at a block a second.

The room was not enough after all validators lost power, with cold disks and a backlog. It shrank only once a proposal
had been seen, and no leader ever finished one. So we made it shrink from the start. A leader also [kept to what it had
lately been able to execute](block-size.md), and started low.

## A clock that is set back

Our schedule compares no clocks, so we thought that wrong clocks were dealt with. But the engine's timeouts run on the
wall clock. In `scenarios/faults/skew.toml`, two of seven nodes had their clocks set back by two hours. They never timed
out again, and the chain halted. Giving the engine a monotonic clock would not fix the validators' network, whose rate
limits and dialing have the same flaw, and whose handshake needs the real time. So consensus watches for a step
backwards and then restarts, with [the same precautions](double-signing.md) as at any start (`clock.rs`).

## Skipping must be unanimous

Validators skip a leader that they have not heard from lately. We assumed that they would agree on who that is. But a
trace of a restart showed a view in which four of nine skipped the leader and five voted for it. Neither side had a
quorum until the timeout of 3 s. We made three changes:

- A leader was skipped after 3.1 s of silence, but a view that times out silences everyone for 3 s. The limit is now
  4.5 s.
- Certificates go to a few random peers, and so count as a sign of life only with those. A validator now passes them on
  only while it is also voting, which everyone hears or, in a [large set](collectors.md), is told.
- A leader that is still waiting to propose gives up its turn if it sees that too few validators are left for a quorum.
  Everyone follows a leader's own timeout vote (`nullify`) at once.

A split is still possible if the leader proposes at once, before the others' `nullify`s reach it.

## The rule in detail, at `fae65c84`

A block is due every second, and up to 8 s of lost time are made up with blocks 0.7 s apart. Under a limit of 65,407 or more, the most that a body holds, a block
within a 64th of that is [proposed as soon as it is ready](early-blocks.md), from 0.5 s after its parent. A view
[times out](../../crates/consensus/src/params.rs) after 1.5 s without a proposal, or 3 s without a notarization. A leader is [skipped](absent-leaders.md) once its connection closes,
or it has been silent for 4.5 s, or for 0.5 s after a timeout. No [timestamp](../../docs/protocol.md#blocks) or wall clock affects these timers.
