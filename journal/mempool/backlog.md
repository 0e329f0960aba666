# Catching up with a backlog

> **Replaced.** See [One limit on blocks](../consensus/block-limit.md) and [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** A leader accepts only a few blocks' worth of forwarded transfers, builds its block early, and sizes a
  burst by how fast the quorum votes.
- **Main figure.** Under an overload of 12,000 transfers a second on one-core machines, the chain went from 0.56 blocks
  and 3,000 transfers a second to 0.78 blocks and 5,900 transfers.
- **Status.** Partly replaced. [One rule](../consensus/block-size-rule.md) now sets a block's size, and how much a leader accepts
  [follows from that](mempool-backlog.md).

## The problem

After all validators had lost power, a chain of one-core machines came back at 0.65 blocks and 2,700 transfers a second.
The load was 3,000 a second, so it never caught up. A network of 160 validators, many of them joining, behaved in the
same way. A node executes a block in a tenth of a second, so we looked for where the rest of the time went.

To cause the problem at will, we ran 16 validators on separate one-core machines, 50 to 150 ms apart, with 20 million
accounts. Five were absent, so each certificate needed all of the others. We offered **12,000 transfers a second**. The
figures are of the 45 s after the first 20 s. Each row is one run on the same machines, of which the slowest take twice
as long as the fastest.

| Change | Blocks a second | Transfers a second | Busiest core |
|---|---|---|---|
| `601724a` | 0.56 | 3,000 | 75% |
| The next leader builds early (`3a4bf54`) | 0.59 | 2,940 | 80% |
| A leader takes only six blocks' worth (`abc1767`), and work runs by urgency | 0.75 | 5,640 | 87% |
| Reviews stop at valid transfers, and blocks are smaller (`a257593`), on a cheaper store | 0.78 | 5,900 | |

The last two rows each came with other changes, so they do not measure one change alone.

## The wrong guess

A leader began to build only once the parent block was notarized. So the slowest voter's execution, the delivery of its
vote and the building all happened one after another. We were sure that this was the cause, and wrote so. But building
as soon as the leader has executed the parent itself (`consensus/proposing/builder.rs`) **changed nothing** in the run
above.

A trace of each view showed why. Most nodes voted 320 ms after the proposal, but one or two took 1,200 to 1,700 ms, and
they were different nodes each time. They were the next leaders. Each was being sent the whole backlog of up to 100,000
transfers, and was checking all of it in order to use 5,000. So the further the chain was behind, the more a block cost.
That is congestion collapse.

## What was changed

- **A leader holds six times the largest recent block**, and accepts more as blocks become final. A sender that was
  turned away next offers twice what was accepted, so a full leader is not sent transfers that it will drop.
- **The mempool's review of old transfers ends at the first batch in which little is wrong.** Behind a backlog every
  transfer waits long enough to be reviewed, and the senders' accounts were read again and again. That took a fifth of a
  node's core in the profile after the first change.
- **A burst is sized by the quorum.** Once the chain could catch up, fast leaders took the backlog in blocks of 8,000 to
  10,000 transfers. Two slow validators voted on one of those after 1.02 and 1.12 s. A leader now scales the size of the
  last blocks by how long they took to be notarized, and aims at half a second. A lasting load may exceed that size by
  30% of the recent mean, so slow or faulty validators cannot hold blocks below the load.
- **Blocks stop growing once larger blocks only come less often.** Among 300 validators, after a halt of 13 s, blocks
  grew to 6,600 transfers and came 1.3 to 1.9 s apart. That made 0.78 blocks and 3,720 transfers a second, with late
  votes for as long as we watched. Blocks of 4,000 had carried as much. The allowance of 30% now shrinks with the cube
  of the mean gap between blocks (`e712067`). The same fault then gave **0.98 blocks and 3,740 transfers a second**, and
  20 late votes where there had been 158.
- **Sizing by the quorum had a cost that we had not foreseen.** With 99 of 300 validators absent, even an empty block
  takes 300 ms to notarize. So bursts were held to 2,000 transfers, and a new chain fell behind its load for a minute,
  with a p99 of 12 s from sending to final. The voters can now hold a burst no lower than 4,000.

We kept building early. It replaced a prefetch before a joiner's turn to lead, and a leader no longer waits for the
slowest voter. At 3,000 transfers a second, with every vote needed, it showed no cost: 1.003 against 1.012 blocks a
second, and the same CPU time. No run shows its gain apart from the other changes.

## What is not solved

If the load is more than the slowest validator of the quorum can execute, blocks still become late, and not merely full.
The table's last row is at 0.78 blocks a second, and we did not run it again after the later changes.
