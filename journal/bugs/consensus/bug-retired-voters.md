# A retired voter never opened its copies of final blocks

- **Decision.** The blocks that a validator voted for are kept with the archive, which every node opens, and no longer
  only with consensus.
- **Main figure.** The audit of `59d6e77` lost block 36 in both runs of `retired-voters`.
- **Status.** Fixed.

**How it showed.** This attacked the first fix for [deleted blocks](bug-voted-blocks-deleted.md). The two voters were
also removed from the set. They started, learned the new tip, and crashed again before consensus had opened its files.

**Cause.** That fix had consensus hand over its blocks. A node whose tip says that it is no validator never starts
consensus, so the blocks stayed on its disk and could not be had.

**Fix.** The audit proposed to start consensus whenever its folder exists. That would have left the blocks in files
that are set aside at the first damage. Instead each block is written to `data/chain/voted/` before the vote, and
`chain/settle.rs` archives it from there in any node.

**Cost.** None beyond that of the second copy. An operator must let a retired validator run until `data/chain/voted/` is
empty, before its disk is given up.

**Tests.** The scenario `retired-voters`, which failed when we took out the second copy. The tests in
`crates/chain/tests/chain/voted.rs` run no consensus at all.

**Who found it.** The audit of `59d6e77`, when it attacked its own first fixes.
