# An incomplete voter did not serve its only copy of a final block

- **Decision.** A node fetches the history down to the blocks that it voted for, and archives those, also while its
  state is incomplete.
- **Main figure.** In the audit of `59d6e77` the last complete validator stayed at height 9 of 153, and two joiners at
  13% of the state.
- **Status.** Fixed.

**How it showed.** This attacked the first fix for [deleted blocks](bug-voted-blocks-deleted.md). Two joiners held the
only copies of blocks 36 to 39, outside their archives. The one complete validator was behind, and needed those blocks
to catch up. The joiners needed that validator to become complete.

**Cause.** Only the backfill moved a voted block into the archive, and the backfill waits until the state is complete.

**Fix.** `chain/settle.rs` runs in every node from its start. While the backfill is not allowed, it fetches the history
down to the lowest voted block every 3 s.

**Cost.** An incomplete validator that comes back with a voted block unarchived downloads the blocks of its absence, at
the background rate of 4 MB a second and beside its fill.

**Tests.** `the_only_copies_of_final_blocks_are_had_from_their_voters_after_a_restart` in
`crates/chain/tests/chain/voted.rs`, which fails without the fix, and the scenario `stranded-vote`.

In the audit's form of that scenario the joiners filled from each other while no complete node had caught up. One run
of ours then broke the checker's bound on fetched bytes, with 9.9 MB against 9.4. That was [a bug of the
fill](../joining/bug-fill-from-sparse-peers.md), which has a test of its own. The joiners now keep the fill off until the blocks
have been served.

A second form started the complete validator together with the voters, and so raced their 3 s against the 3 s for which
it tries a replay. In two runs it jumped, and then nobody was complete for the 70 s that were left. That was a fault of
the rule for jumps: the last complete validator now tries a block that is only late for a minute. The second form then
passed twice. The scenario now first waits until the voters serve every block, and so fails with only the periodic fetch
taken out, which the second form did not. The audit's form is kept as `stranded-vote-filling`, which every batch of
faults runs.

**Who found it.** The audit of `59d6e77`, when it attacked its own first fixes.
