# Followers relay blocks for each other

- **Decision.** *Followers*, the nodes that do not vote, pass blocks on to each other. One peer pushes each block to a
  follower, and two others announce it. A follower moves to another peer when its blocks are late, and so a tree forms
  by itself.
- **Main figure.** With 300 followers of 4 validators, each validator sends 4.0 copies of a block, and each follower
  receives 1.03.
- **Status.** Current. [A later entry](../joining/swarm.md) does the same for witnesses and the state.

## The problem

Each follower needs every block within a second, which is 430 KB a second. If all of them ask validators, then 100
followers cost each of 4 validators 25 copies of each block. Consensus itself needs two to four.

## Options

- Pushing to several peers, as gossip does, makes every node download each block several times.
- Announce, then pull: one copy, but three one-way trips a hop instead of one.
- A tree that is built on purpose needs depths, cycle checks and repair messages, and has to believe them.
- **One source, checked against two others.** Each node has a few *slots*, and pushes blocks to the peers that hold
  them. The peer that pushes to a follower is its *feed*. A follower also hears each block's bare header from two random
  peers, and moves to one of them if its feed is late. A cycle, a long chain, a dead feed and a stalling feed all just
  show as "late".

We built only the last. A free slot is announced to many followers at once, so a follower asks for the block only on
condition that it gets the slot. Otherwise each of them would be sent the block.

## Measured

Four validators and N blank followers in one process, over loopback without delay, on a busy shared machine. One run of
15 blocks of 44 KB, a size at which headers weigh ten times more than at 3,000 transfers a second.

| Followers | Copies a validator sends: first block, second, later | Copies a follower receives | Last follower has it, ms |
|---|---|---|---|
| 10 | 2.9, 2.6, 2.5 | 1.03 | 10 to 23 |
| 100 | 20, 3.9, 3.3 | 1.03 | 21 to 54 |
| 300 | 40, 5.1, 4.0 | 1.03 | 45 to 306 |

The tree forms within two blocks. The only cost that still grows with N is one header of 600 bytes for each follower and
block, spread over all validators.

The first block is not limited, on purpose. A starting node takes it from anyone, because it cannot answer queries
before it has that block. That costs one copy for each joiner, once.

## Real processes

`scenarios/followers.toml`: 4 validators, 50,000 accounts, all on one shared machine of which the run had only a few
cores.

With 30 followers, 1,000 transfers a second and round trips of 50 to 150 ms, the slowest was answering queries after
1.9 s. From then on, a block was final on a follower 157 ms after it was first seen anywhere (p99 270 ms). Each follower
received 145 KB a second, which is one copy. A validator's upload went from 310 to 750 KB a second, for its three slots.

With 100 followers, **the scenario did not pass** at first. [A later entry](../joining/swarm.md) has the run that did. Over
loopback, with two runtime threads in each process, all followers were answering after 3.1 s and complete after 6.4 s,
and then lagged by 101 ms (p99 367 ms). But the chain stood still for 4.3 s while the processes started, which broke the
limit of 0.98 blocks a second. With emulated links, and another network running on the same machine, it stood still for
27 s in one run and 115 s in another.

Hundreds of threads were waiting for a core, while the validators used less CPU than before. So we blame the machine,
but only separate machines can prove that. No answer was wrong. Those runs also showed that a node that is behind sent
more requests the worse things got. It now backs off, both in asking for the newest block and in replacing peers.

## Separate machines

We made one run with 240 followers of 60 validators, one core each, at three sites, with 3,000 transfers a second. The
table has the time from when a block was first seen as final until a follower had applied it. That includes fetching the
state that the block needs.

| | Median | p99 | Worst |
|---|---|---|---|
| The first 12 s | 0.70 s | 1.29 s | 1.62 s |
| Four minutes in, with most of the state | 0.55 s | 0.91 s | 1.46 s |

Each follower received 0.44 MB of blocks a second, which is one copy. All validators together sent 7 to 10 MB a second.
With four slots on each follower, 680 followers need one more level than 240 (reasoned). That still leaves room under
the three blocks by which an answer may be behind. [The entry on many followers](../joining/swarm.md) has the rest of that run.
