# An anchor moved past rows that were never printed

After a refounding, the daily statement gave 50 of 120 new rows, and never the rest. By reading, `--last` and `--month` skipped rows too.

**Who found it.** Two independent testers (models), on `d595354a`.

**How it showed.** The command exited with 0, and said only that completeness was not proven.

**The cause.** An anchor was both a proof and a bookmark, and every run saved one at the tip. Those of another chain were ignored, so the run took itself for the first.

**The fix.** The file keeps the bookmark apart, and `Statement::bookmark` moves it only over rows that the statement has. On a new chain the command goes on from block 1, if the account begins there as the last statement left it. Otherwise it fails, and says what is left to do. See [the decision](../../clients/successive-statements.md).

**The test** is `after_a_refounding_a_statement_goes_on_from_block_one_unless_rows_of_the_old_chain_are_left`, with the test of joined statements, of `statements::successive` in `crates/cli`.
