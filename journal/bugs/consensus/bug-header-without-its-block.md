# A liar that showed a final header and kept its block halted the chain

- **Decision.** When a node has verified a final header and its block has not come within a second, it gives the
  certificate to the engine, which fetches the block from its voters.
- **Main figure.** With all three honest validators up, the audit of `59d6e77` saw no block in 90 s.
- **Status.** Fixed.

**How it showed.** While one honest validator restarts, a liar withholds its `finalize`, and so alone holds a block's
certificate. It shows the header to the validator that restarts, and keeps the block. For the last block of a set, honest
nodes pass the header on themselves, and that halt outlasted the liar and a restart of everyone.

**Cause.** A node that knows of a higher final header has not caught up, and so does not vote. Its peers held the block
only in consensus, which did not know it to be final, and nobody told it.

**Fix.** `Engines::pass_on_headers_above` (`consensus/engine/epochs.rs`) hands the certificate to the engine. A voter
that learns such a header also takes the block from [its own copy](bug-voted-blocks-deleted.md), which works even if the
files of consensus are gone.

**Cost.** None that we know of. No message changes.

**Tests.** `a_validator_that_is_shown_only_a_header_gets_the_block_from_its_voters` in
`crates/consensus/tests/cluster/halts.rs`, and `a_voter_that_learns_only_the_header_of_its_block_makes_the_block_its_tip`
in `crates/chain/tests/chain/voted.rs`. Each fails without its half of the fix. The scenarios `header-only` and
`handover-only` are the audit's reproductions. They passed with only the second half.

**Who found it.** The audit of `59d6e77`.
