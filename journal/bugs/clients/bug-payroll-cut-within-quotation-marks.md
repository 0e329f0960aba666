# A payroll that was cut within a quoted reference was paid

**`CUST-4711` was sent as `CUST-47`.** A stray quotation mark in the last row's name dropped its reference.

**Who found it.** An independent tester (a model), with a file whose fields were all quoted, as PowerShell and R save them.

**The cause.** A quotation that is never closed was a doubt, and a total that agrees clears all doubts. But a total guards only amounts. The check for a missing line end did not fire within a quotation.

**The fix.** In a file with the column `reference` or `split`, [each row must be sound by itself](../../clients/payroll-texts.md).

**The test** is `a_file_that_is_cut_anywhere_is_refused_or_has_all_its_terms` in `crates/cli/src/send/payroll/tests.rs`.
