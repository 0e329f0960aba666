# A first statement of a month without blocks skipped all earlier rows

**A new file of anchors now begins at the end of its first period, also if that has no block.**

**How it showed.** An independent tester (a model) attacked [the new bookmark](../../clients/successive-statements.md). A first run asked for a month before the chain began, as last month is on a new chain. The next run skipped every earlier row, and said that none was missing.

**Cause.** For an empty period the bookmark took the newest height, which is right only for a period that is still to come.

**Fix.** It is the lower of the newest height and the period's end.

Test: `a_first_statement_of_a_month_before_the_chain_skips_no_row`.
