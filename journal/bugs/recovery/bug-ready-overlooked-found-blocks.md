# `/health/ready` overlooked declared blocks that had turned up

**Replacing four machines by `/health/ready` wiped all four copies of blocks that had once been declared lost.** A declaration now counts only for blocks that no peer offers.

**Who found it.** An independent tester (a model), in 2 runs of 2.

**How it showed.** Every validator had every block, and still `lost_blocks` in its config. Each new machine was ready with at most two of those blocks, and 8 and 15 were nowhere in the end.

**Cause.** Three places decided what a declaration gives up. Those for `durable` and for headers asked the peers, and that for readiness did not.

**Fix.** `Offers::given_up` decides it for all.

**Cost.** A peer that offers such blocks and never gives them keeps a node unready. Leaving out slow or failing peers would have reopened the bug on thin links.

**Tests.** `blocks_that_are_declared_lost_are_needed_again_once_a_peer_offers_them`, and `gates/tests/runbook`.
