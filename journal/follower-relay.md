# Followers relay blocks for each other

**Problem.** Each follower needs every block, 430 KB a second, within a second. If they all ask validators, then 100
followers of 4 validators cost each 25 copies, where consensus needs two to four.

## Options

- Pushing to several peers, as gossip does, makes every node download each block several times.
- Announce, then pull: one copy, but three one-way trips a hop instead of one.
- A tree that is built on purpose needs depths, cycle checks and repair messages, and has to believe them.
- **A feed, watched by lookouts.** Each node has a few slots, and pushes blocks to their holders. A follower also hears
  the bare header from two random peers, and moves to one of them if its feed is late. A cycle, a long line, a dead
  feed and a stalling one are all just "late".

Only the last was built. A free slot is announced to many at once, so a pull is conditional on getting the slot.
Otherwise each of them would be sent the block.

## Measured

Four validators and N blank followers in one process, over loopback without delay, on a busy shared machine. One run of
15 blocks of 44 KB, a size at which headers weigh ten times more than at 3,000 transfers a second.

| Followers | Copies a validator sends: first block, second, later | Copies a follower receives | Last follower has it, ms |
|---|---|---|---|
| 10 | 2.9, 2.6, 2.5 | 1.03 | 10 to 23 |
| 100 | 20, 3.9, 3.3 | 1.03 | 21 to 54 |
| 300 | 40, 5.1, 4.0 | 1.03 | 45 to 306 |

The tree forms within two blocks. What still grows with N is one 600-byte header a follower a block, spread over all
validators.

The first block is not limited, on purpose: a node that is not current takes it from anyone, because its time to duty
waits on it. It is one copy a joiner, once.

## Real processes

`scenarios/followers.toml`: 4 validators, 50,000 accounts, all on one shared machine of which the run had only a few cores.

With 30 followers, 1,000 transfers a second and round trips of 50 to 150 ms, the slowest was on duty in 1.9 s. Afterwards a
block was final on a follower 157 ms after its first sight anywhere (p99 270 ms). Each follower received 145 KB a second,
which is one copy, and a validator's upload went from 310 to 750 KB a second, which is its three slots.

With 100 followers **the scenario did not pass** at first; [swarm.md](swarm.md) has the run that did. Over loopback, with two runtime threads a process, all were on duty in
3.1 s and complete in 6.4 s, and then lagged by 101 ms (p99 367 ms). But the chain stood still for 4.3 s while the
processes started, against a limit of 0.98 blocks a second. With emulated links, and another network running beside it, it
stood still for 27 s and for 115 s in two runs. Hundreds of threads were waiting for a core while the validators used
less CPU than before, so we put that down to the machine; only separate machines can show it. No answer was wrong. Those
runs made us notice that a node that is not current asked harder the worse things got, and its polls and its replacing of
peers now back off.

## Separate machines

240 followers of 60 validators, one core each, three sites, 3,000 transfers a second; one run. From a block's first sight as final to its being applied on a follower, witness included:

| | Median | p99 | Worst |
|---|---|---|---|
| The first 12 s | 0.70 s | 1.29 s | 1.62 s |
| Four minutes in, with most of the state | 0.55 s | 0.91 s | 1.46 s |

Each follower received 0.44 MB of blocks a second, which is one copy, and all validators together sent 7 to 10. With four slots a follower, 680 need one level more than 240 (reasoned), which leaves
room under the three blocks that an answer may be behind. [swarm.md](swarm.md) has the rest of that run.
