# Stray quotation marks swallowed a row with a mistyped address

**A row of several lines is refused if two of its lines look like rows,** whether or not their addresses parse.

**How it showed.** An independent tester (a model), trying to break [the fix before](bug-quotation-mark-dropped-a-row.md), put ditto marks in
two rows and mistyped the second address (M14). The first address was paid the second row's amount.

**Cause.** The guard looked for a valid address inside a parsed field. The parser hides quotation marks and line ends, so each
form of that guard had to guess at what was written.

**Fix.** `cli/table/rows.rs` gives each row also as it was written, with one kind of line end. A line looks like a row if it has a
long word with digits beside a delimiter, or all its fields and a number where the amount belongs. A quotation that
is never closed is always refused. The error names the line where the row begins, and the line that is taken in.
A note with an address alone on a line is no longer refused.

**Cost.** A row may have at most 16 MB. The reader's speed was not measured.

**Test.** `stray_quotation_marks_around_a_mistyped_address_are_refused`, which was an expected failure until now.
