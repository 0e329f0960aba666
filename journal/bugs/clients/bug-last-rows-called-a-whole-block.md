# The newest rows were called all of their block

`statement --last 50` said that none was missing in blocks that had 70. All three clients now count a row that they leave out as missing.

**Who found it.** Two independent testers (models), on `d595354a`.

**How it showed.** A payroll of 70 rows was paid in one block.

**The cause.** `complete_above` said that the walk had met an anchor, although the lines lacked rows that the walk had seen. The command took that for completeness. A test in TypeScript and one in Python expected just this of a split that was cut.

**The fix.** `complete_above` is at least the height of the newest row that is left out, and the command asks `Statement::is_complete`. Giving whole blocks instead was rejected: `--last 50` could then print 65,000 rows.

**The test** is `no_statement_or_page_claims_a_block_or_a_month_that_it_has_only_in_part`, of `statements::successive` in `crates/cli`. The two wrong tests now expect the cut block's height, and the anchor's once the block is whole.
