# Catching up with a backlog

Its rules for a block's size have been replaced by [one rule](block-size-rule.md), and the leader's room [follows from that](mempool-backlog.md).

**Problem.** After a power cut of everyone, a chain of one-core machines came back at 0.65 blocks and 2,700 transfers a
second, against a load of 3,000, and never caught up. A herd of 160 validators had the same look. A node executes a block in
a tenth of a second, so where did the rest go?

To provoke it at will: 16 validators on separate one-core machines, five of them absent so that each certificate needs every
other, 20 million accounts, 50 to 150 ms apart, and **12,000 transfers a second offered**. The figures are of the 45 s after
the first 20, one run a row on the same machines, of which the slowest take twice as long as the fastest.

| | Blocks a second | Transfers a second | Busiest core |
|---|---|---|---|
| `601724a` | 0.56 | 3,000 | 75% |
| The next leader builds early (`3a4bf54`) | 0.59 | 2,940 | 80% |
| A leader takes only six blocks' worth (`abc1767`), and work runs by urgency | 0.75 | 5,640 | 87% |
| Reviews stop at valid transfers, and blocks are smaller (`a257593`), on a cheaper store | 0.78 | 5,900 | |

The last two rows each came with other changes, so they do not measure one change alone.

## The wrong guess

A leader built only once its parent was notarized, so the slowest voter, its vote's flight and the building came in a row.
We were sure that this was the cause, and wrote so. Building as soon as the leader has executed the parent itself
(`consensus/drafter.rs`) **changed nothing** in the run above.

The trace of each view showed why. Most nodes voted 320 ms after the proposal, and one or two after 1,200 to 1,700 ms: different
ones each time. They were the coming leaders. Each was being sent the whole backlog, up to 100,000 transfers, and checking it,
to use 5,000. So a block cost more the further the chain was behind, which is congestion collapse.

## What was changed

- **A leader holds six times the largest recent block**, and takes more as blocks become final. A sender that was turned away
  offers twice what was taken, so a full leader is not sent what it will drop.
- **A review ends at the first batch in which little is wrong.** Behind a backlog every transfer lingers, and their senders'
  accounts were read again and again. That was a fifth of a node's core in the profile that followed the first change.
- **A burst is sized by the quorum.** With the chain able to catch up, fast proposers took the backlog in blocks of 8,000 to
  10,000, and two slow validators voted on one after 1.02 and 1.12 s. A proposer now scales the last blocks by how long they
  took to be notarized, aiming at half a second. A load that lasts may go above that by 30% of the recent mean, so slow or
  faulty validators cannot hold blocks below the load.
- **Blocks stop growing once that only spaces them out.** Among 300 validators, after a halt of 13 s, blocks grew to 6,600 and came 1.3
  to 1.9 s apart: 0.78 a second and 3,720 transfers, with late votes for as long as we watched. Blocks of 4,000 had carried as much. The 30%
  now shrinks with the cube of the mean gap (`e712067`). The same fault then gave **0.98 blocks and 3,740 transfers a second**, and 20
  late votes for 158.
- **Sizing by the quorum had a cost that we had not foreseen.** With 99 of 300 absent even an empty block takes 300 ms to notarize, so
  bursts were held to 2,000, and a new chain fell behind its load for a minute, with p99 finality at 12 s. The voters can now hold a burst no lower than 4,000.

Building early is kept. It replaced a prefetch ahead of a joiner's turn, and it takes the slowest voter out of the leader's
path. At 3,000 a second with every vote needed it showed no cost (1.003 against 1.012 blocks a second, the same CPU), and we have
no run that shows its gain apart from the rest.

## What is not solved

A load above what the slowest needed validator can do still makes blocks late, and not merely full: the table's last row is at 0.78 a
second, and was not run again after the later changes.
