# An earlier chain's index hid final transfers

A node gave 404 for a final transfer, and `searched` covered its block.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** A follower was set up anew for a new chain, and the disk of its `data/index` had survived.

**The cause.** A table of the index by id named heights, and no chain. Those heights counted as covered, so the new chain's blocks there were never indexed.

**The fix.** The checksum of a table's header includes the chain's id. Any other table is deleted at the start, like a damaged one.

**The cost.** Tables of earlier builds name no chain, so an upgrade or a rollback indexes `indexed_blocks` again, newest first. Lookups that miss get `not_yet_available` meanwhile.

**The test** is `a_table_of_another_chain_hides_no_transfer` in `crates/chain`.
