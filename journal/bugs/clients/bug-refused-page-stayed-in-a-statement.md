# A refused page stayed in a statement

If a liar's URL was listed twice, `kestrel statement` printed each deposit twice, as proven.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** A proxy added a row to the end of its first page.

**The cause.** The Rust client kept each node's walk under its URL, also after a page had been half taken and refused. The URL's second entry went on with it. The other two clients dropped such a walk.

**The fix.** A walk is dropped at any error that is not retryable.

**The test** is the end of `no_statement_or_page_claims_a_block_or_a_month_that_it_has_only_in_part`, of `statements::successive` in `crates/cli`.
