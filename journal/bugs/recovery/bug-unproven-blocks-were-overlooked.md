# `safe-to-wipe` overlooked blocks that the node had not proven

**The gate passed on the only copy of blocks below a gap in the headers.** It now protects all that the archive holds.

**How it showed.** An independent tester (a model) upgraded a chain that had lost a few blocks around a change of the set (O7). The wait passed on the one follower with the blocks below, which a pin then proved to be true.

**Cause.** The node's scarce blocks were worked out as the scarce ones less the lacking ones, and `lacking` includes blocks that are held and unproven.

**Fix.** They are taken from the archive's inventory, and are unknown until that is listed. Doubt counts against the wipe on both sides: a peer claims only proven blocks, and the node protects unproven ones too.

**Test.** `blocks_that_a_node_holds_and_cannot_prove_count_as_its_own`. In the tester's case the wait now fails with "it holds 10 blocks".
