# A payroll whose fields were all quoted was refused

> **Replaced.** [A stated total](../../clients/payroll-totals.md) has taken the place of all guessing about commas.

**The error advised quoting the fields.** Such a row is no longer in doubt.

**How it showed.** An independent tester (a model) had 11 of 5,146 random quoted files refused. `441817a2` pays them, so this came with [the rules for commas](bug-comma-cut-an-amount.md).

**Cause.** The rule for text before an amount, in a column that also has numbers, never asked whether a comma could have split a field. All other rules did.

**Fix.** It now leaves out a row whose fields are all in quotation marks, with nothing beside those.

**The first fix paid wrongly.** It asked for two unquoted fields side by side. The parser drops the marks of `"Acme" Inc`, so the bare comma after that passed for a quoted one, and a second tester had 77 paid for 5,000. Those rows are now among the cases of `an_amount_that_a_comma_may_have_cut_or_moved_is_refused`.

**Test.** `no_comma_puts_a_row_in_doubt_whose_fields_are_all_quoted` reads 1,296 such files, and fails without the fix.
