# A lagging leader could stream transfers that no longer applied

**A leader that could not get one of the blocks above its head drafted as if that block did not exist.** It now takes the final ones from its archive, and passes its turn if one is still missing.

**Who found it.** A review of the code. It was not reproduced on real processes.

**The cause.** Transfers leave early if their senders are in no block above the head. The list of those blocks ended without a word when consensus could not give
an ancestor within a second, and consensus lets go of final blocks. A transfer that was final in the gap could then be chosen again, and the block would fail its own execution.

**The cost.** A leader that is over 16 blocks behind passes at once.

**The test** is `a_leader_drafts_only_with_every_block_above_its_head`. It covers only the list, and fails if a short one is accepted.
