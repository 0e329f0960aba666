# Back after ten minutes

A returning node fetches the blocks that it skipped in the background, and after its state if that is quickly mended.

At the test size, on one core and 200 Mbit/s, it was complete after **21.5 s, where it had taken 35.9 s when blank.** That is one run, in which the transfers of ten minutes were sent in one.
On one core and a gigabit, a blank node is still sooner.

## The problem

A complete validator that was away for ten minutes took longer to be complete again than a blank one. [We had blamed CPU time](fill-as-flat-leaves.md#coming-back-after-ten-minutes),
since nearly every cell has changed by then. On a real node that was wrong: mending had 6% of the core, and 40% was idle. The fill's log showed a window of 50 to 500 KB, and
a queue of up to 550 ms that was not its own.

1. **The node fetched the skipped blocks on the urgent lane,** eight requests at once, in order to be durable. After ten minutes they are 260 MB, and the changed accounts 95 MB.
   The fill gives way to any queue, so it got a MB a second. Witnesses waited behind the blocks too.
2. **The fill overestimated its requests.** A cell that a block has touched since the jump has holes, and counted as not stored, although its old leaves are. Replies were then
   under half of what was expected, and such replies do not open the window.

## The runs

Four validators ran at 50 to 150 ms and 3,000 transfers a second, with nine receivers in ten cold. The joiner had one core and 200 Mbit/s, and the other half of the machine was overloaded. It joined blank, was stopped, and came
back once nine transfers had been sent for every hundred accounts, at six or ten times the rate. So its skipped blocks were larger than real ones. **Each row is one run.** Votes and queries are those after the return.

| | Accounts | Complete, s: blank; back | Slowest vote, ms | Cold query p99, ms |
|---|--:|--:|--:|--:|
| `c194c90c` | 10 million | 20.0; 46.6 | 537 | 303 |
| A chunk of which a quarter is stored counts as a repair | 10 | 20.0; 25.9 | 477 | 319 |
| And the fetch for durability is dropped while the fill gains a tenth in 3 s (`ba919952`, reverted) | 10 | 19.8; 21.3 | 1,217 | 283 |
| **Instead, that fetch is in the background, and all such fetches wait** (`00ee1e50`) | 10 | 20.1; **13.2** | 286 | 126 |
| **The same** | 20 | 35.9; **21.5** | 287 | 142 |

In the third row blocks kept coming while the fetch should have rested. By the code, a second task fetches them too, for the sake of the last block that the node voted for before it stopped.
So the wait is now where all background fetches pass.

## What it costs

The blocks make a node durable without any peer's state, so putting them off is a risk. Three things bound it.

- The first 4 MB of each gap do not wait, and no replay or roll does.
- The rest waits only while the fill gains 1% of the keys a second, so for at most about 100 s after a jump. It goes on 2 s after the fill has stalled.
- A complete node seals its state, and then needs none of those blocks.

A slower repair, as we expect at the real size, shares the link with the blocks.

## What is left

Mending still takes more CPU time than a blank fill, if the network costs nothing. In a simulation of 2.5 million leaves it took 0.76 and 1.04 s against 0.51 and 0.61 with 7% of them changed,
and 1.35 and 1.69 s against 0.74 and 0.76 with 17%.

So **on one core and 1 Gbit/s the aim is missed: 10.7 s against 8.1 blank.** That is one run of 5 million accounts at 1,000 transfers a second, whose three servers shared one other core.
Fetching whole chunks on such a link would draw level, but a returning node has promised to fetch only what changed. We would next leave out the comparison of cells
once most of them differ, and keep the old leaves for the import, which reads them again. We have not run ten minutes away at the real size.
