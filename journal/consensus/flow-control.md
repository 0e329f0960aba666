# Flow control for blocks

> **Replaced.** See [block-limit](block-limit.md).

- **Decision.** Each validator tells the coming leaders how many transfers it can vote on in half a second, and they
  keep to the least. No validator can push a block below a floor, which is 1.2 times the usual block and rises with the
  backlog.
- **Main figure.** On 60 one-core machines under overlapping outages, the slowest return to duty fell from 33.5 s to
  9.8 s with one seed. **With five other seeds it was 25 to 92 s or more, against a limit of 10 s.** Short bursts are
  handled, and [long backlogs are not](#long-backlogs-still-keep-joiners-off-duty). [300 one-core validators still do
  not carry twice the load](#the-first-floor-collapsed-at-300-validators).
- **Status.** Partly replaced: [the floor no longer rises with the backlog](../bugs/consensus/bug-blocks-grow-behind-a-backlog.md). It replaces the rule for growth in [the slow start](slow-start.md). [The rule for a block's
  size](block-size-rule.md) still caps every block at what the quorum can carry.

Code: `crates/consensus/src/pacing/flow_control.rs` and `voting/windows.rs`. Commits `fb5219a`, `491ee17` and `e20df2d`.

## The problem

A validator is on duty once it has cast 30 votes in a row on time, so one late vote starts the count again. In
[`rough.toml`](../../scenarios/rough.toml) the validators were back within 3 s, and then took up to 62 s to reach duty. We
listed every block of those runs with its size, its interval and its slowest votes. The late votes followed gaps in the
chain, and three things came together.

| After a gap of 4 s, at about 3,000 transfers a second | |
|---|---|
| Blocks could hold three times the mean | 7,000 to 11,200 transfers |
| The schedule makes up lost time with blocks 0.7 s apart | So up to 4.3 times the usual transfers a second |
| Slow leaders made small blocks, and the next leader took what they had left | 792 then 7,125; 2, 640 and then 8,993 |

The median validator voted on those blocks in 0.3 to 0.6 s, so the quorum saw no reason to slow down. The slowest
machines, which voted in 0.3 s at the usual load, took 1.4 to 2.0 s, and each late block delayed their next. The slow
start did wait for the last vote before it let blocks grow further, but it always allowed three times the mean. And
among more than 20 validators only three collectors see the last vote.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Never exceed the usual load by more than a fixed fifth | Every network would then need a minute to carry twice its load, however fast its machines |
| Collectors pass the time of the last vote on to the leaders | It takes a hop more, and a vote that is very late is seen by nobody. A validator that has just started has cast no vote to time |
| Ignore the f lowest windows, so that liars have no say | Then the f slowest validators have none either, and they are the ones to protect |
| **Each validator sends a window to the next three leaders, over a floor** | Chosen. It is three messages of 4 bytes a view for each validator, and a validator that has just started can ask for care before its first vote |

## The design

- **The window** is a least-squares fit of a vote's delay to its block's size, solved for half a second. The other half
  is for work that a vote's delay does not show. A wait for the block counts only if three blocks in a row had it, so a
  leader that holds its block back shrinks no window.
- **The floor** is the only defence against a false window, so windows need no signature and no check. A slow validator
  and a liar look the same. Either may ask that a backlog be drained gently, and neither that the usual load be turned
  away.
- **The usual load is the upper tercile of the last 60 blocks, and not their mean.** If a third of the leaders make tiny
  blocks and one window is zero, honest blocks hold 1.2 times the mean, and the mean is then 0.8 times itself. It would
  fall to the least size. We found that on paper, and a planted bug now keeps it found.
- **The limit is a rate.** A block that comes 0.7 s after its parent may hold 0.7 of it. The same factor is taken out
  when the block is counted towards the usual load. With the planned interval on one side and the measured one on the
  other, a chain whose blocks are late for other reasons would shrink them without end.

## What the runs showed

Sixty separate machines of one core, 20 million accounts, seed `c3d9`, one run each. The machines were not the same
ones, and differ by a factor of two or more.

| | Slowest return to duty | The next slowest | Finality during the outages, p99 |
|---|--:|--:|--:|
| Slow start (`0fbd62f`) | 33.5 s | 17.8 s | 4.4 s |
| Windows (`00ce4f1`) | 9.8 s | 4.0 s | 4.4 s |

Other changes landed between the two, among them one for [votes that waited for a lesser
thread](../joining/one-core-cost.md#a-vote-that-waited-for-a-lesser-thread). So the rows do not measure the windows alone.

**A wrong guess: that a quick vote shows spare capacity.** In the second run the windows allowed blocks of 9,137 and
8,920, since every vote was quick at 3,500. Reading ahead hides a block's reads for as long as they fit between two
blocks. One validator voted in 0.5 s, 0.7 s and then 1.35 s, and that was the 9.8 s. A window is now trusted only up to
1.5 times the mean of the last four blocks, which gives it time to come down.

**Flow control cannot help a machine that is too slow for the load itself.** The same validator was later wiped, and
stayed behind for over 30 s at an ordinary 4,000 transfers a second. On one shared machine, a joiner that was left 28%
of a busy core did worse with windows than without: it was late in both, and the gentler drain lasted twice as long.

## The first floor collapsed at 300 validators

At first the floor rose only with the usual load, by a fifth every 20 full blocks. On 300 one-core machines (`d9ba2e9`),
twice the load made 2,792 transfers a second final, and the usual load afterwards only 1,564. The backlog never drained.

Among 300 validators some window is always under the floor, so the floor was the limit of every block. Behind the
backlog about one leader in four made a block of under half the limit, and the largest blocks shrank from about 4,000 to
2,600. A floor of 1.2 times the usual block falls whenever the better blocks are under 83% full. **Our wrong guess was
that a leader with a backlog fills its block.** The unit tests assumed it, and so did every local run, where blocks were
90 to 100% full. The record does not show the leaders' limits, so the spiral is inferred. Leaders were also sent far
more than their share, which was fixed in `5addfbf` and may be why their blocks were short.

The floor now adds a thirtieth of the backlog that the leader's peers report, up to three times the usual load. It no
longer depends on full blocks. That rule has since been [replaced](../bugs/consensus/bug-blocks-grow-behind-a-backlog.md).

| Ten validators on one machine, one with a window of zero, at twice the load for 50 s. One run each, side by side | Final, a second | p99 in the 20 s afterwards |
|---|--:|--:|
| The floor from the usual load alone | 4,450 | 14.6 s |
| With the backlog (`e20df2d`) | 5,678 | 1.9 s |

**That did not fix it at 300.** With both changes (`56d1162`), 298 one-core validators made 0.82 blocks and 3,460
transfers a second final at twice the load, and 2,432 afterwards. The floor no longer held them back: blocks reached
13,500. But about one leader in four still made a block of under 1,000, many came 1.2 to 1.7 s after their parents, and
about one view in twelve failed. The median vote took 0.27 s, so the limit is now the leader. We suspect its intake, and
have not measured it. In a large set a leader begins its turn with an empty mempool, and is sent three times the limit
in about 2 s. It must check all of those signatures on the core that also executes two blocks and reads ahead for its
own. A higher limit asks for more of that, so the next step is to size the intake by the blocks really in flight.
[A later entry](../mempool/slow-leaders.md) has what the record and two reproductions show.

## Long backlogs still keep joiners off duty

Five more seeds of `rough.toml` ran on 60 machines each at `e1c66a1`, before the floor rose with the backlog. All five
failed. One run lacked two machines, which made its halts and its backlog longer. We listed every return that took over
10 s, with the votes that it missed and the load in the 4 s before each.

| Returns over 10 s | Of 20, leaving out the two lost machines | What the record shows |
|---|--:|---|
| A validator that has lately returned, and in most cases is still filling or mending, misses votes while the chain carries 4,200 to 7,100 transfers a second | 18 | The two that we followed had full cores: the process took 0.6 to 0.75, and the network shares that core. The longest stages are `reads`, `hints` and `parent` |
| A complete validator stays two to four blocks behind for 45 s | 1 | Its store took 44 s to open, against under 2 s on an idle core. It executed every block from witnesses meanwhile, which left the opening little of the core |
| The first vote comes 9.8 s after a partition has healed | 1 | Not followed |

**The main cause is that one core cannot both fill and follow much over 4,500 cold transfers a second.** The scenario's
own load reaches 4,500, and a backlog must be drained on top of that. These were not only the slow machines: in quiet
times they executed blocks in 0.8 to 1.7 times the median's time. Once such a validator is late it tends to stay late.
It no longer finishes reading a block ahead, so the vote reads for itself while the next block's hints take their share
of the same core.

No rule for the size of blocks can fix that without making payers wait for minutes, and the floor that rises with the
backlog will make it somewhat worse. We changed nothing for it.

**One remedy was tried, and was worse.** A validator whose last vote had taken over 0.9 s read no hints, so that each
path was loaded once, at a vote's priority. Two joiners of seven had a third of a core each, at 5,500 transfers a
second. In two runs of each kind on one shared machine, they cast 54 to 84% of their votes on time, against 81 to 100%
with hints. The change was not kept.

Two things remain to be tried:

- Give the opening of the store more of the core while the validator is not voting anyway. Since `388a2c4` new blocks no
  longer wait for the last step of the opening, which may prolong it on a full core.
- Make a partial store's writes cheaper. On a slowed core they took 200 to 400 ms a block just after a jump, and under
  100 ms once the state was complete.

## The costs

- **One liar, or one validator that is hopelessly slow, delays a rise of the load.** Twice the load is carried after up
  to 30 blocks. Before, only a load that more than tripled could be delayed.
- **Liars that also waste their turns delay payers**, because fewer blocks must then carry the same load. With two of
  seven doing both at 6,000 transfers a second, the median from sending to final was 6.4 s, against 1.8 s without the
  lie (`attacks/leaders-throttle`). It was 10.3 s before the floor rose with the backlog.
- **A peer that lies about its backlog can raise the floor to three times the usual load.** Blocks grow only if real
  transfers are waiting too. The slowest validators then have no more protection than under the slow start.
- **A small block is made up for over two or three blocks, and not in one.** At 1.5 billion accounts and 15,000
  transfers a second, with five joiners of 16 that also led, the p99 from sending to final rose from 2.4 to 3.7 s while
  they filled.
