# The lower rows of an abandoned payroll were called paid

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**Once a payroll's newest block is shown to be abandoned, a lower one stands only if it is proven to.**

An independent tester (a model) paid 150 rows in two blocks, abandoned both, and paid something else with the key. Through a node with a short history, the payroll's command
paid the 50 rows of the last block again, printed `paid` for all 150, and exited with 0. A hundred receivers had nothing.

A file keeps one digest, which vouches for all blocks below it only while it stands. Without it, the lower heights were treated like those of an earlier release's file, which are believed once their blocks are dropped.

Those rows are now reopened, and stay `open` until a node shows their blocks. A digest for each height would keep rows that do stand from that, but changes the file for a case that is rare already.

The test is `no_row_below_an_abandoned_block_is_called_paid_without_proof`.
