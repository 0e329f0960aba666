# One slow node used up a payment's time before any other had it

**The Rust client checked its deadline before it offered a payment to the other nodes.** It now gives up only when each has had it for some blocks.

**How it showed.** An independent tester (a model) had a node accept a transfer, drop it, and take 30 s over the next answer (T1). Nine runs of nine failed.

**Cost.** With several nodes, a call that fails can take a block more for each, and three besides.

**Test.** `a_node_that_drops_a_payment_and_uses_up_its_time_does_not_keep_it_from_the_others`.
