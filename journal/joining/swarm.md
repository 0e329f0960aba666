# A crowd of followers feeds itself

- **Decision.** When hundreds of followers join at once (a *crowd*), the validators together give them a fixed total
  rate. Followers get the rest from each other: blocks, the state that each block needs (its *witness*), and the
  background download (the *fill*).
- **Main figure.** On 1,000 machines, 699 followers were complete after 174 to 199 s, while the 300 validators sent 1.41
  times their usual traffic.
- **Status.** Current. The total rate [now grows with the size of blocks](fill-pace.md#a-crowd-of-followers), and the
  followers' own fixed rate was [replaced by probes](fill-probes.md#a-crowd-at-one-source). No crowd has been run on
  separate machines since.

## The problem

680 followers of 300 validators start together with empty disks. All must answer queries within 30 s, and be complete
within 10 minutes. A validator's upload may at most double.

## The arithmetic

A validator sends [0.56 MB a block](../consensus/collectors.md) for consensus, on average. So all 300 together have about 170 MB a
second to give.

| The followers need | MB a second | For each validator |
|---|---|---|
| Blocks | 290 | 1.0 |
| Witnesses, at first | 700 to 1,600 | 2.3 to 5.2 |
| The fill, in 10 minutes | 840 | 2.8 |
| History, 200 blocks each, in 10 minutes | 100 | 0.3 |

All four used to come from validators. The validators had 900 *slots*, or subscriptions to new blocks, which is more
than there are followers. A follower that lacked state was never asked for a witness. And a fill asked other followers
only if their holdings happened to lie at its own position in the key space. The total is over ten times what the
validators have to give. So nine tenths of each has to come from followers, who start with nothing.

## One allowance

All validators together give a crowd 75 MB a second, in equal parts. With 300 validators that is 0.25 MB each, and with
four it is hardly a limit. The limit sits in the transport, so blocks, witnesses, the fill and history all count against
it. Only bulk traffic waits for it. A refusal tells the caller to stay away for 100 ms for each follower present, or the
refusals would cost more than the data.

A lone follower must still fill at full speed. A token bucket that is deep enough for that would hold 50 MB. That is
most of a validator's allowance for three minutes, and still too small for a larger state. So the limit applies only
once six followers are calling. Anyone can pose as six, and so slow other followers to the crowd's rate. Validators
prove that they are validators, and are never limited.

## Blocks

A crowd gets 24 slots from all validators together. With four slots on each follower, [the tree](../network/follower-relay.md) is
about four levels deep. One slot is one block a second, which by itself nearly doubles that validator's upload. So the
slots rotate through the set, with one moving every second block.

## Witnesses

Any node that has executed a block holds all of its paths. The only question is whom to ask, and when. A follower's
*feed* is the peer that sends it blocks.

| Option | Assessment |
|---|---|
| Send the witness with the block | It is the whole one, 2.3 MB, even for a follower that lacks little. A complete follower must cut it too |
| Ask the feed, and wait there | The tree tolerates a feed that is 300 ms late, so it can be seven or eight deep, at 300 ms a level for a witness. A feed that jumps strands all below it |
| Relay a block only once it is executed | The same depth, and now for the block too, on which being current rests |
| **Ask all neighbours to say when they have executed it, and take it from the first** | Built. The others were only reasoned |

This needs no tree, cannot deadlock, and follows the fastest routes for each block. A neighbour notifies one caller
every 60 ms, so that eight callers do not all fetch from the first node that has the witness. Only followers that got
the block from a validator ask validators at once. The others do so after 1.2 s. At worst, then, this is the old
behaviour, a second later.

## The fill

Each follower walks through the key space from a random position, and we call that its *lap*. It now stays at its
position while the validators are busy. It thus completes whole *parts*, which are the 256ths of the key space that a
node's status can name. Meanwhile a second cursor fetches whatever its eight neighbours have and it lacks. We added no
message, and no peer outside its usual set is called.

We had to allow for two things (reasoned). Followers get a block at different times, and nearly every *chunk* (the unit
of download) changes with every block. So a chunk is requested under the root of two blocks ago. And what a neighbour
has just imported is not available under that root. So a part is requested only at the second status in which the
neighbour offers it.

We simulated this as for [joining validators](herds.md), with one run each. There were 68 followers and 2 million leaves
(74 MB). 30 servers gave 40 KB a second each, so one copy took them 62 s.

| | Slowest complete | Copies from servers |
|---|---|---|
| The lap alone, keeping its place | 409 s | 8.5 |
| **And the second cursor** | **275 s** | **5.2** |

At full size one copy takes the validators 10 to 20 s, depending on what witnesses leave.

## Real processes

All on one busy machine, over emulated links of 1 to 150 ms.

`scenarios/followers.toml`, with 100 followers of 4 validators, had never passed. It now passed in both of two runs. The
slowest follower was on duty in 2.2 and 1.2 s, and complete in 6.7 and 3.5 s. Meanwhile the chain made 0.997 and 1.000
blocks a second. The p99 from sending to final rose by 68 and 45%, on a machine that also ran the hundred followers. A
follower also no longer starts the consensus runtime. We did not separate that gain from the other changes of the same
day.

At that size, no limit is reached. So we built a node that gives the crowd only 2 slots and 1.2 MB a second. We ran 36
followers of 6 validators on four cores, with 600,000 accounts (22 MB) and 200 transfers a second, once:

| Measure | Result |
|---|---|
| Slowest on duty; complete | 1.2 s; 49 s, in which the validators can have given 3 copies of the 36 |
| Witnesses sought among neighbours, and found | 1,360 of 1,360 |
| A block applied on a follower after its first sight as final | mostly 0.3 to 0.7 s at the median, and at worst 1.6 s in the blocks that we looked at |
| A validator sent, from 20 s to 40 s | 184 KB a second to followers, of 200 allowed |

It ran under the limits of `followers-1000.toml` and missed one: p99 finality rose by 12%, with all 42 processes on
those four cores. It was too short for a figure of upload.

Two runs with 116 processes overloaded the machine and stalled, so they show nothing. In the first 15 s of the second,
with 80 followers on 4 slots, blocks were applied after 1.1 s at the median and 2.0 s at worst.

## 240 on separate machines, and a lap that crept

We ran 240 followers of 60 validators once, at `6d19951`, with one core each, 20 million accounts and 3,000 transfers a
second. The slowest was on duty in 0.63 s, and every test query was answered well. A follower applied a block 0.6 s
after it was first seen as final, and after 1.6 s at worst. But the followers were complete only after 289 s, where a
lone joiner takes 47 s.

We first suspected the followers' cores, or their limits on requests in flight. The record showed otherwise. The
machines differ twofold in speed, yet all held the same share at all times (37 to 45%, and later 83 to 90%). So each had
all that the crowd had. Validators sent 46 to 68 MB of chunks a second, which is about twenty parts, but only one new
part appeared each second.

**The lap did not stay at its position.** A chunk that had waited 3 s was dropped, and the cursor was set back to it.
But the next batch to expire set the cursor forward again, and so did a listing of chunks that was under way. So the lap
crept on. The few chunks that a follower won lay in different parts, none of which it could offer. The simulation above
could not show this, because with 2 million leaves a part is two chunks, and at full size it is sixteen.

Now the lap goes back to the first chunk that it lacks, and begins at the start of a part.

To reproduce the problem, we simulated with chunks of 16 leaves, so that 65,536 leaves make 4,096 chunks. Each counted
as a full chunk on links of 6 MB a second. The servers gave them out at the allowance's rate, which is 360 a second in
all. That needed a temporary patch, since the size of a chunk is a constant. Each figure is one run:

| Followers, servers | Before: slowest complete | After | Parts that anyone holds at 60 s, of 256: before, after |
|---|---|---|---|
| 240, 60 | 295 s (289 on real machines) | **193 s** | 78, 256 |
| 680, 300 | stopped at 300 s, when the median held 17% | **230 s** | 2, 255 |
| 68, 30, with a tenth of the chunks a second | stopped at 1,170 s, at 79% | **276 s** | not noted, 96 |

So the time had grown with the size of the crowd, and 680 followers would have missed the ten minutes. Now the crowd
holds one whole copy within a minute, and the rest depends on each follower's own rate.

In those runs, a few followers held nothing for up to two minutes. They were waiting for the top of the trie, which they
requested only from validators. Any neighbour that holds a part also has the top, and is now asked too. Blocks of 6,000
keys bring the top within seconds, so only a quiet chain needed this.

We also ran real processes, scaled in the same way. 160 followers of 20 validators shared 16 cores of an overloaded
machine, at 300 transfers a second. Each follower got as many chunks as one of 680 would. In one run, the slowest was
complete in 224 s, and held 12% after 70 s. In a second run, with the top from neighbours, those figures were 187 s and
34%. Both runs missed the limit on finality, since the chain stood still for 3 to 4 s while the processes started.

## What 680 of 300 would meet, and 240 of 60 did not

The changes are reasoned, and covered by unit tests where they are arithmetic.

| Problem | Change |
|---|---|
| Followers that start first become many others' neighbours. For 6 s at a time one sent up to 33 MB a second, more than a link of 200 Mbit/s carries, and its blocks and answers would wait behind that | A follower has an allowance too: 12 MB a second for each core |
| A validator forgave debt beyond 6 s. At 60 validators that is 7.5 MB, at 300 only 1.5, and one caller can have sixteen chunks admitted before the first is counted. At worst a validator would have given three times its share | Debt from the bulk lane is kept for up to a minute |
| A follower that was shown no head within 4 s polled 108 validators, and 0.8 s later the rest. Where first packets take seconds, that is 200,000 connections | It waits 12 s. The price: as long before it answers, if it starts on a halted chain with the last block already there |
| Followers get a block up to a second after validators, so a block that is 2 s late would set many polling | They wait 2.4 to 3 s past their evidence, where validators wait from 0.6 |

We left one thing as it is. Until a follower has reached other followers, it takes each block and witness from
validators. For 680 followers that is 6 MB a second from each of 300 validators. About eight seconds of that would
double their upload over three minutes. In the run with 240 followers, it lasted a block or two.

## 699 on separate machines

We made [one run](../runs/benchmarks-until-385e602.md#1000-machines), at `aee5635`. The scaled simulation had predicted 230 s for 680
followers, and the arithmetic 1.5 times the upload. They were complete after 174 to 199 s, and validators sent 1.41
times as much. The traffic had the shape that the simulation showed. For 50 s each follower received 2 MB a second,
which is little more than blocks and witnesses, and then each filled at its own limit. So **699 followers took less time
than 240 had**. The remaining gain would be in that limit of 6 MB a second. It exists to protect a validator's votes,
and a follower may not need it.

We had feared the first seconds, when every connection is new, and expected duty after 2 to 5 s. The median was 0.44 s.
The slowest times had another cause. After 13 s, six followers fell behind for a moment and refused a query, so the 30 s
of good answers that duty requires began again. All six did so in the same second, so we guess that one neighbour fed
them all. The record does not say who fed whom. In its first 16 s, one follower also sent 26 MB a second, since requests
for blocks and witnesses are never refused.

## What cannot be met

The target that a validator's upload at most doubles holds for the mean and for the busiest validator, by the arithmetic
above. It does not hold for each validator compared with itself. One that is seldom among the fastest is seldom chosen
to relay blocks, and so sends next to nothing before the crowd comes. The lab reports all three figures, and puts limits
on the first two.

A follower's witness now passes through a chain of up to four slow machines. If it takes over 1.2 s, that follower asks
validators, and the allowance does not refuse it. Answering queries matters more than the limit on upload.
