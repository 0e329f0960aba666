# Six kinds of payroll were paid without their references

**The command succeeded with no warning.** Five files had something stray on the header's cell: a byte order mark after a title or `sep=,`, such a mark saved again as three letters, `;;`, or a no-break space in Windows-1252. The sixth had a row that lacked a field.

**Who found it.** An independent tester (a model), who also saw `="000123"`, `#N/A` and `1.2345678901234568e+17` sent as references.

**The cause.** A header that did not match exactly meant "no such column". A short row was a doubt, which the total cleared.

**The fix.** A byte order mark counts as white space. The other files are refused with their cause, and so are a spreadsheet's errors, quoted formulas and rounded numbers. See [the decision](../../clients/payroll-texts.md).

**The test** is `a_column_or_a_cell_is_not_passed_over_in_silence` in `crates/cli/src/send/payroll/tests.rs`.
