# Reads held up the same address's batches

**Beside 100 readers of long lists, a payroll was never sent.** Queries and submissions are now read in separate lines.

**How it showed.** An independent tester (a model) saw a batch of 120 transfers take 12 s, and one of 100 take 0.2 s.

**Cause.** `2166c7ac` left large bodies unread while whole ones of their address wait for the node. Both kinds stood in that one
line.

**Fix.** Each kind has its own line and its own backlog. One address can so have twice as much being read.

**Test.** `queries_that_wait_for_the_node_hold_up_no_batch_of_their_address`.
