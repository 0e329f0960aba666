# A balancer that takes turns kept an old block from being verified

**Behind a round-robin nginx with one cut-off node, no block of a retired set was ever verified, so `send` never ended and its key stayed locked.** Both clients now repeat just the request that was refused.

**How it showed.** An independent tester (a model) left a payment open while the set changed. The proxy's log then alternated for good: the block from the good node, a 503 for the headers from the other.

**Cause.** An attempt needs several requests, and began again from the block after any refusal. With two nodes, the same request met the same node each time.

**Fix.** A request for headers, handovers or the newest set's block is made up to four times before the attempt fails. To repeat the linking as a whole was rejected, since its own requests can fall into step too.

**Cost.** A node that refuses such a request is asked three more times before the next node is. Four bad nodes in a row can still fall into step.

**Tests.** `an_old_block_is_linked_though_every_other_request_goes_to_a_node_that_is_cut_off`, and its like in TypeScript.
