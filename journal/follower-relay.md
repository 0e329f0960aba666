# Followers relay blocks for each other

**Problem.** Each follower needs every block, 430 KB a second, within a second. If they all ask validators, then 100
followers of 4 validators cost each 25 copies, where consensus needs about four.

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
