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

680 followers have not been run.

## What cannot be met

"A validator's upload at most doubled" holds for the mean and for the busiest, by the arithmetic above. It does not hold for each validator against itself: one that is seldom among the fastest is seldom
a relay, and sends next to nothing before the crowd comes. The lab reports all three, and limits the first two.

A follower's witness now depends on a chain of up to four slow machines. If it takes over 1.2 s, that follower asks validators, and the allowance does not refuse it: duty comes before upload.
