# A node held the version that it started with for good

With no fault at all, a node never freed the files of its first state or the history of later changes. In the audit's
scale model of the real size, the store's heap reached 25 GB in place of 5, and its disk 121 GB in place of 65. The node
now keeps only the height of that version.

**How it showed.** The audit of `59d6e77` ran two nodes of each kind in one network, with 20 million accounts and 3,000
transfers a second. After eight minutes those with the bug had 2,112 MB of state and 1.5 GB of heap, and the others
1,324 MB and 1.2 GB. The scale model divided the accounts, the load and the memory by 64, and ran the store alone for 80
minutes. That a validator with 16 GB runs out of memory after about half an hour is inferred from it.

**The cause.** A `Version` keeps its files and all later history for as long as it is held. The loop that follows the
tip held the first one, only to tell whether the head had moved. The limit `state_growth` missed it, because the disk
levels off at one more copy.

**The fix** compares heights. We read every other place in `node` and `sync` that takes a `Version`. Each holds it for
one request, one block or one attempt to catch up, or in a list that is bounded and trimmed as the head moves.

**The cost** is none. The heaps that were measured before the fix include the leak, and
[scaling.md](../../runs/sizing.md#what-to-buy) says so.

**The test** is `a_node_lets_go_of_the_state_that_it_started_from`, which waits for a merge and requires the first runs
to be deleted. It fails with the planted bug `first-version-held`.
