# Junk could pass the sample by using up the reads for it

**A sender whose account was not read counted as funded, also if the junk itself had used up the reads.** Those are now shared
by origin, and a batch beyond its origin's share fails the sample. A node that can read no state still passes junk on.

**How it showed.** A review of the code found it. It was not run on real processes.

**Cause.** A node that is not complete reads at most 4,000 accounts a second for the mempool. That was one bucket for all callers
and for the node's own rechecks. One batch of junk from 4,096 keys emptied it for half a second, in which any batch passed.

**Fix.** `Host::accounts` is told the origin, and says whether that has had its share or the node cannot read at all.

**Cost.** At such a node, an honest address whose samples need over its share of those keys gets 429 beyond 1,024 transfers a block.

**What stays open.** We tried to fail the sample whenever the node cannot read. That bounded the junk. But it cannot be told from
valid transfers then, and the node refused those too: `behind_a_backlog_a_node_refuses_to_look_at_all_that_is_sent_again` failed.
A node that is starting or has lost its peers would take only 1,024 a block, so we left it out. The leaders take their own samples.

**Tests.** `junk_does_not_pass_for_funded_by_using_up_its_share_of_the_reads` in `crates/mempool/tests/network.rs` fails with the
fix taken out. `a_node_that_can_read_no_account_forwards_no_flood_of_junk` is expected to fail.
