# A crowd of followers feeds itself

**Problem.** 680 blank followers of 300 validators start together. All must answer within 30 s and be complete within 10 minutes, and a validator's upload may at most double.

## The arithmetic

A validator sends 0.56 MB a block for consensus, on average ([collectors.md](collectors.md)). So all 300 have about 170 MB a second to give.

| The followers need | MB a second | For each validator |
|---|---|---|
| Blocks | 290 | 1.0 |
| Witnesses, at first | 700 to 1,600 | 2.3 to 5.2 |
| The fill, in 10 minutes | 840 | 2.8 |
| History, 200 blocks each, in 10 minutes | 100 | 0.3 |

As it was, each of the four came from validators: their 900 slots were more than there are followers, a follower that lacked state was never asked for a witness, and the fill asked
others only where their holdings happened to lie on its own lap. That is over ten times what there is. So nine tenths of each has to come from followers, who hold nothing.

## One allowance

All validators together give a crowd 75 MB a second, each an equal part: 0.25 MB at 300, and no limit worth the name at four. It sits in the transport, so that blocks, witnesses, the fill and
history count against one figure. Only the bulk lane waits for it. A refusal says to stay away 100 ms for each follower present, or refusals would cost more than chunks.

A lone follower must still fill at full speed. A bucket deep enough for that, 50 MB, would be most of a validator's allowance for three minutes, and too small at a larger state. So the
allowance holds only once six followers are calling. Anyone can pose as six, and slow other followers to the crowd's rate. Validators show a pass, and are never held to it.

## Blocks

A crowd gets 24 slots from all validators, and with four slots a follower the tree is about four deep. One slot is a block a second, which nearly doubles that validator's upload by
itself. So the slots move round the set, one every second block.

## Witnesses

Whoever has executed a block holds all of its paths. The question is only whom to ask, and when.

| Option | |
|---|---|
| Send the witness with the block | It is the whole one, 2.3 MB, even for a follower that lacks little. A complete follower must cut it too |
| Ask the feed, and wait there | The tree tolerates a feed that is 300 ms late, so it can be seven or eight deep, at 300 ms a level for a witness. A feed that jumps strands all below it |
| Relay a block only once it is executed | The same depth, and now for the block too, on which being current rests |
| **Ask all neighbours to say when they have executed it, and take it from the first** | Built. The others were only reasoned |

It needs no tree, cannot deadlock, and follows the fastest paths of each block. A neighbour tells one caller every 60 ms, so that eight do not all pull from the first that has it. Only followers that
got the block from a validator ask validators at once. The others do after 1.2 s, so at worst this is the old behaviour, a second late.

## The fill

Each follower has a lap from a random place. It now keeps its place while validators are busy, so that it gets whole 256ths of the key space, which is what a probe's answer can name. Meanwhile a second
cursor takes whatever its eight neighbours have and it lacks. No message was added, and no peer outside the working set is called.

Two things had to be allowed for (reasoned). Followers get a block at different times, and nearly every chunk changes with every block, so a chunk is asked for under the root of two blocks ago.
And what a neighbour has just imported is not under that root, so a part is asked of it only one probe after it was first offered.

Simulated as in [herds.md](herds.md), one run each: 68 followers, 2 million leaves (74 MB), 30 servers that give 40 KB a second each, so that one copy takes them 62 s.

| | Slowest complete | Copies from servers |
|---|---|---|
| The lap alone, keeping its place | 409 s | 8.5 |
| **And the second cursor** | **275 s** | **5.2** |

At full size one copy takes the validators 10 to 20 s, depending on what witnesses leave.

## Real processes

All on one busy machine, over emulated links of 1 to 150 ms.

`scenarios/followers.toml`, 100 followers of 4 validators, had never passed. It now did, in both of two runs: the slowest was on duty in 2.2 and 1.2 s and complete in 6.7 and 3.5 s, and the chain made 0.997 and 1.000 blocks a second meanwhile. Its p99 finality rose by 68 and 45%, on the machine that also ran the hundred.
A follower no longer starts the consensus runtime. We did not separate how much that is worth from other changes of the same day.

At that size nothing is short. So we built a node with 2 slots and 1.2 MB a second for the crowd, and ran 36 followers of 6 validators on four cores, with 600,000 accounts (22 MB) and 200 transfers a second. One run:

| | |
|---|---|
| Slowest on duty; complete | 1.2 s; 49 s, in which the validators can have given 3 copies of the 36 |
| Witnesses sought among neighbours, and found | 1,360 of 1,360 |
| A block applied on a follower after its first sight as final | mostly 0.3 to 0.7 s at the median, and at worst 1.6 s in the blocks that we looked at |
| A validator sent, from 20 s to 40 s | 184 KB a second to followers, of 200 allowed |

It ran under the limits of `followers-1000.toml` and missed one: p99 finality rose by 12%, with all 42 processes on those four cores. It was too short for a figure of upload.

Two runs with 116 processes overloaded the machine and stalled, so they show nothing. In the first 15 s of the second, with 80 followers on 4 slots, blocks were applied after 1.1 s at the median and 2.0 s at worst.

## 240 on separate machines, and a lap that crept

240 followers of 60 validators, one core each, 20 million accounts, 3,000 transfers a second; one run, at `6d19951`. The slowest was on duty in 0.63 s, and no probe was bad. A block was applied on a follower
0.6 s after its first sight as final, and after 1.6 s at worst. But they were complete only after 289 s, where a lone joiner takes 47.

Our first guess was the followers' cores or their windows. The record said otherwise. On machines that differ twofold in speed, all held the same share at all times (37 to 45%, later 83 to 90%), so each had
whatever there was to have. Validators sent 46 to 68 MB of chunks a second, which is about twenty parts, and one new part a second appeared.

**The lap did not keep its place.** A chunk that had waited 3 s was dropped, and the cursor set back to it. But the next batch to go stale set the cursor forward again, and so did a survey that was under way. The lap
crept on, and the few chunks that a follower won lay in different parts, none of which could be offered. The simulation above could not show it: with 2 million leaves a part is two chunks, and at full size sixteen.

Now the lap goes back to the first chunk that it lacks, and begins at the start of a part.

To see it we simulated with chunks of 16 leaves, so that 65,536 leaves make 4,096 chunks. Each counted as a full one on links of 6 MB a second, and servers gave them out as the allowance does, 360 a second in all.
That was a temporary patch, since the size of a chunk is a constant. One run each:

| Followers, servers | Before: slowest complete | After | Parts that anyone holds at 60 s, of 256: before, after |
|---|---|---|---|
| 240, 60 | 295 s (289 on real machines) | **193 s** | 78, 256 |
| 680, 300 | stopped at 300 s, when the median held 17% | **230 s** | 2, 255 |
| 68, 30, with a tenth of the chunks a second | stopped at 1,170 s, at 79% | **276 s** | not noted, 96 |

So the time grew with the crowd, and 680 would have missed the ten minutes. Now the crowd has a whole copy within a minute, and the rest is each follower's own rate.

In those runs a few followers held nothing for up to two minutes. They were waiting for the top of the trie, which was asked only of validators. Any neighbour that holds a part has it, and is now asked too.
Blocks of 6,000 keys bring the top within seconds, so only a quiet chain needed this.

Real processes, scaled the same way: 160 followers of 20 validators on 16 cores of an overloaded machine, 300 transfers a second, and for each follower the chunks that one of 680 would get. One run each. The slowest
was complete in 224 s, and with the top from neighbours in 187 s; after 70 s the last held 12% in the first run and 34% in the second. Both missed the limit on finality, since the chain stood still for 3 to 4 s while the processes started.

## What 680 of 300 would meet, and 240 of 60 did not

The changes are reasoned, and covered by unit tests where they are arithmetic.

| | Change |
|---|---|
| Followers that start first become many others' neighbours. For 6 s at a time one sent up to 33 MB a second, more than a link of 200 Mbit/s carries, and its blocks and answers would wait behind that | A follower has an allowance too: 12 MB a second for each core |
| A validator forgave debt beyond 6 s. At 60 validators that is 7.5 MB, at 300 only 1.5, and one caller can have sixteen chunks admitted before the first is counted. At worst a validator would have given three times its share | Debt from the bulk lane is kept for up to a minute |
| A follower that was shown no head within 4 s polled 108 validators, and 0.8 s later the rest. Where first packets take seconds, that is 200,000 connections | It waits 12 s. The price: as long before it answers, if it starts on a halted chain with the last block already there |
| Followers get a block up to a second after validators, so a block that is 2 s late would set many polling | They wait 2.4 to 3 s past their evidence, where validators wait from 0.6 |

Left as it is: until a follower has reached other followers, it takes each block and witness from validators. For 680 that is 6 MB a second from each of 300, so about eight seconds of it would double their upload over three minutes.
In the run of 240 it lasted a block or two.

## 699 on separate machines

One run, at `aee5635` ([benchmarks](../docs/benchmarks.md#1000-machines)). The scaled simulation had said 230 s for 680, and the arithmetic 1.5 times the upload. They were complete after
174 to 199 s, and validators sent 1.41 times as much. The traffic has the shape that the simulation showed: 2 MB a second for 50 s, which is little but blocks and witnesses, and then
every follower at its own limit. So **699 took less time than 240 had**, and what is left to gain is that limit of 6 MB a second, which is there for a validator's votes and which a follower may not need.

We had feared the first seconds, when every link is new, and expected duty after 2 to 5 s. The median was 0.44 s. The tail came from elsewhere: 13 s in, six followers
fell behind for a moment and refused a query, and their 30 s began again. They did so in the same second, so we guess that one neighbour fed them all.
The record does not say who fed whom. In its first 16 s one follower also sent 26 MB a second, since blocks and witnesses are not refused.

## What cannot be met

"A validator's upload at most doubled" holds for the mean and for the busiest, by the arithmetic above. It does not hold for each validator against itself: one that is seldom among the fastest is seldom
a relay, and sends next to nothing before the crowd comes. The lab reports all three, and limits the first two.

A follower's witness now depends on a chain of up to four slow machines. If it takes over 1.2 s, that follower asks validators, and the allowance does not refuse it: duty comes before upload.
