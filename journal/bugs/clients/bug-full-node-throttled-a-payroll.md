# A node that said it was full held a payroll to a row a block

**One node's `mempool_full` shrank the window for all.** All nodes now get a whole batch in each round in which one says so.

**How it showed.** An independent tester (a model) had the first node refuse every batch of over one transfer (T3). 90 of 500 rows were paid in a minute, beside an idle node.

**Cost.** While a node is truly full, each listed node gets up to 590 KB a block.

**Test.** `a_node_that_refuses_every_batch_does_not_hold_a_payroll_to_a_row_a_block`.
