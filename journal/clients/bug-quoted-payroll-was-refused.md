# A payroll whose fields were all quoted was refused

**The error advised quoting the fields.** A row is now in doubt only if it has an unquoted comma.

**How it showed.** An independent tester (a model) had 11 of 5,146 random quoted files refused. `441817a2` pays them, so this came with [the rules for commas](bug-comma-cut-an-amount.md).

**Cause.** The rule for text before an amount, in a column that also has numbers, never asked whether a comma could have split a field. All other rules did.

**Fix.** It now needs two unquoted fields side by side between the address and the amount.

**Test.** `no_comma_puts_a_row_in_doubt_whose_fields_are_all_quoted` reads 1,296 such files, and fails without the fix.
