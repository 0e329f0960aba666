# Blocks that were about to be dropped counted as copies

**On a young chain `safe-to-wipe` passed on the only keeper, and its first blocks were lost.** A peer now counts only if it is set to keep a block for as long.

**How it showed.** An independent tester (a model) wiped the one validator without `history_blocks` at height 35 (O3). The others already answered 410 for block 1, and soon no node had it.

**Cause.** `held` lists what the archive has, which includes blocks that stay only until the next seal.

**Fix.** The new service `kept` lists blocks from the floor of `history_blocks`, and names that setting. Listing from the floor alone would not do: with 86,400, every copy of a chain's first day is above the floor and still due to go.
The cost: the node with the longest history is never safe to wipe until two others match it.

**Test.** `blocks_that_their_holders_are_set_to_drop_are_no_copies` uses 86,400, and fails on the earlier build with "safe-to-wipe has passed".
