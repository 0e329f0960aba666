# A lone quotation mark dropped a row of a table

**The CSV reader trimmed away the line end by which a swallowed row is recognised.** Fields are now checked untrimmed.

**How it showed.** An independent tester (a model) typed a payroll with ditto marks (`"`) in its notes (M10). Three of
four rows were paid, with exit code 0. `watch`, `balance` and `testnet --accounts-file` lost the row too.

**Cause.** A lone mark opens a quoted field, which takes in the next row. The guard refuses a field that holds an address
and a line end. With just one row taken in, the line end lies at the field's edge, where `Trim::All` had removed it.

**Fix.** The reader in `cli/table.rs` no longer trims, and values are trimmed after the guard. By reasoning, that alone
would refuse files from Windows with the address in the last column, since that field ends in a carriage return. So
at a field's edge only the file's own terminator counts. The cost is that a file with ditto marks is refused.

**Test.** `stray_quotation_marks_never_drop_a_row` tries 576 files: four notes in each of three rows, three orders of
columns and three line ends. Each must give all rows or name a line. It failed before the fix, with two rows of three.
The tester's case on real processes fails on `441817a2`, and passes with the fix.

**What the first fix got wrong.** A second independent tester (a model) dropped a row with a lone carriage return in a file
of line feeds, and found that an address cell with a pasted line break was newly refused. So a carriage return is now
overlooked only at the end of a row, and a cell that is read as one address is let through. The guard still misses a row
whose address does not parse (M14), which is open.
