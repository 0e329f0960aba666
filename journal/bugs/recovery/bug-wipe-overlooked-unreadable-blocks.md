# `safe-to-wipe` overlooked blocks that could not be read just then

**The gate passed on the only node with some blocks, because its disk failed to read them for a while.** It now protects all that a node is set to keep, whether or not the node can see it.

**Who found it.** An independent tester (a model), in 2 runs of 2. It also guessed that a machine which boots without `data/chain` would pass.

**How it showed.** Five sectors failed. The gate passed, the fault ended, `db verify` said `sound`, and the wipe took 10 and 17 blocks.

**Cause.** A failed read moves a block from those that are held to those in doubt, and the gate looked only at the first.

**Fix.** Adding the doubted blocks would have missed a disk that is not mounted, and whatever else hides a file. So the gate asks for other copies of every block and header that the node is set to keep.
It leaves out only what has been read back elsewhere since the node began to lack it, and what is declared lost and offered by nobody. That declaration is how a disk with the last, dead copy of a block can still go.

**Tests.** `blocks_that_a_node_cannot_read_or_does_not_see_keep_it_from_being_wiped`, and `gates/tests/runbook`.
