# Blocks grew to 22 times the load behind a backlog

> **Replaced.** Blocks no longer grow by steps, and `assured_load` is gone. See [One limit on blocks](../../consensus/block-limit.md).

- **Decision.** A backlog's size has no say in that of a block. Against the will of any one validator, blocks grow by a
  fifth every 21 blocks, above a floor that the operator sets as `assured_load`.
- **Main figure.** After a halt that left 200,000 transfers waiting, a joiner on 50 Mbit/s was on duty in 1.2 to 1.7 s.
  Before, it took 32 s in one run of three, and never got there in the others.
- **Status.** Fixed. It replaces the floor that rose with the backlog in [flow control](../../consensus/flow-control.md).

## How it showed

Every late vote that was read in the six failed fault runs of `2335ff0` came while the chain worked off a backlog. The
audit of `59d6e77` forced that with `scenarios/faults/long-halt.toml`. At a load of 1,000 transfers a second, blocks
reached 22,300, and the joiner broke `duty`.

## The cause

The floor could be three times the usual load, and the usual load came from however few blocks a validator had seen.
After a restart those were the blocks that the floor had just allowed, so it fed on itself. Besides, a validator's
window overstated what it could take by two or three times: it counted only the least of three waits for a block, and
aimed at half a second, by when a link or a core is already full.

## The fix

The usual load rises only once 21 of the last 60 blocks have exceeded it, and falls only if none has reached it. A
window counts the whole wait, and aims at 0.35 s. The size of the backlog, which any peer can make up, is gone
from the rule.

A load that rose within the last 21 blocks is then not yet protected, and the audit saw a joiner hold blocks at 7,000
just after a ramp to 15,000. A slow validator and a liar look the same, so no rule can learn what every validator is
meant to carry. That is now the setting `assured_load`. The scenarios of the real size are unchanged and leave it at its default, so they may
meet that case. Add `--assured-load=18000` to their `testnet_args` to run them as the runbook advises. Neither form has been run on this fix.

## What it costs

Three runs each of `59d6e77` and `dff1104`, in turn, on 32 cores that several scenarios shared. The figures are medians
of the time from sending to final. All of these scenarios met their limits, and so did `halt-under-load`,
`attacks/lure` and `attacks/junk-funded`.

| Scenario | Before | After |
|---|--:|--:|
| `faults/long-halt`, while it drains | 0.9 to 1.3 s | 8.6 to 10.2 s |
| `backlog`, behind its halt | 18.5 to 22.2 s | 24.8 to 26.7 s |
| `attacks/leaders-throttle` | 3.4 to 3.8 s | 5.1 to 5.8 s |

Above the assured load, one liar now delays twice the load by 64 blocks, where it was 30. A drain of many minutes can
still outgrow a slow validator, since the floor goes on rising.

At first this fix made the floor depend on full blocks again, as [the first
floor](../../consensus/flow-control.md#the-first-floor-collapsed-at-300-validators) had. Where leaders filled four fifths of their limit,
beside a window of zero, a backlog grew without end in simulated time. So a floor that has stood still for 30 blocks
behind a backlog now rises by a fifth, up to three times the usual load. Full blocks raise it sooner, so this leaves the
runs above as they were. `a_backlog_drains_in_the_end_though_a_window_is_zero_and_no_block_is_full` shows it. That takes
minutes, and the earlier test, which allows one, is expected to fail.

A review found that this could not work with more than about ten validators. A leader counted the backlog at every call,
and the first greeting for its next turn came when it had forgotten what the peers had said. That ended the rise just
before it was needed. It now counts after each block that it builds, and believes that until its next. So in a large
set, a leader that meets two separate bursts in successive turns takes them for one backlog. The test is
`a_leader_of_a_large_set_does_not_forget_the_backlog_when_it_is_greeted_for_its_next_turn`. No large network was run.

## A quicker rise, which we tried and left out

We tried two rules to make the expected failure pass, in the simulation of `pacing/flow_control.rs`. One shortens the
standstill. The other keeps its first 30 blocks, and shortens it only once blocks have grown with the floor, which shows
that the backlog is real. The first figure is that test's, and must be 120 at most. The others are for a backlog of
300,000 at a load of 3,000, where one leader in seven fills its limit and the rest four fifths of it. One validator
there can vote in time on 9,000.

| Standstill, in blocks | Drained after | Largest block | Late votes |
|---|--:|--:|--:|
| 30, as it is | 195 | 8,957 | 0 |
| 30, and then 21 | 163 | 10,749 | 1 |
| 30, and then 10 | 118 | 12,899 | 14 |
| Always 12 | 107 | 12,899 | 10 |

So each rule that drains sooner brings back the late votes of this entry, which break a promise, while the slow drain
breaks none. The two cannot both be had: a validator that says that it is slow may be right, and only larger blocks drain
a backlog sooner. The operator knows which it is, and says so with `assured_load`.

## The tests

`after_a_restart_of_all_a_backlog_does_not_take_blocks_past_a_slow_validator` allows blocks of 3,000, and the old rule
makes one of 27,135 in it. `no_window_holds_blocks_below_the_assured_load` tests the setting.
