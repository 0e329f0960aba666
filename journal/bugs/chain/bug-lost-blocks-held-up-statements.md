# A statement waited for ever for blocks that were declared lost

A ready index never gave the default statement of an older account with under 50 payments since the lost blocks.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** The command failed with "the block is not here yet". With `history_blocks` in place of `lost_blocks` it gave the rows.

**The cause.** The index called every block that it lacked `not_yet_available`, and the clients cut a statement short only at `gone`.

**The fix.** A page that begins at a block which is declared lost, and has not turned up, is refused as `gone`.

**The test** is `a_page_ends_at_a_gap_in_a_joiners_history_until_that_is_filled` in `crates/chain`.
