# Liars can delete the blocks that they have shown

**If at most f validators keep a block, `safe-to-wipe` goes by two nodes that send it, and both may be liars.** With `keepers` in the config only those count. Without that setting this stays open.

**How it showed.** A review of the design found it, and the expected failure shows it in the count of copies.

**Why no gate can close it alone.** Take three keepers among 31 validators, or three followers. In one run the other two are honest, and in another they act just the same until the wipe, and then delete the blocks.
The node sees the same bytes in both, so it opens the gate in both or in neither. A proof of storage speaks only of the past. Never to open would keep every such keeper from being replaced.

**Fix, as far as it goes.** Only the operator can tell the two runs apart. Once [`keepers`](bug-only-followers-keep-a-validators-blocks.md) names any node, no other counts by sending blocks. The word of f + 1 validators still does.

**Tests.** `beside_named_keepers_nobody_else_counts_by_showing_blocks`. `blocks_are_not_left_to_two_nodes_that_may_both_lie` is an expected failure.
