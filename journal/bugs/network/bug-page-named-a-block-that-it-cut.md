# A page of payments named a block whose rows it lacked

A job that saved the top of `searched` lost two of that block's three rows.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** `limit` ended a page within a block, or just before one's first row.

**The cause.** The node rounded the searched positions outward to whole heights.

**The fix.** It rounds inward, so `searched` may be empty although the page has rows.

**The test** is `no_statement_or_page_claims_a_block_or_a_month_that_it_has_only_in_part`, of `statements::successive` in `crates/cli`.
