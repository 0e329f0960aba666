# A payroll's reference is sent as written, or nobody is paid

Checksums guard a payroll's addresses, and [a total](payroll-totals.md) its amounts. Nothing guards `reference` and `split`, yet they were read with the leniency that the total allows.
Independent testers (models) got references [cut](../bugs/clients/bug-payroll-cut-within-quotation-marks.md), [changed](../bugs/clients/bug-payroll-changed-its-texts.md) and [dropped](../bugs/clients/bug-payroll-paid-without-its-references.md).
At an exchange, such a deposit is nobody's, or somebody else's.

**The rule:** if a file has such a column, each row must be sound by itself, whatever the total says. `table/cells.rs` alone decides that. The other options were *reasoned*, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| A header that is `reference` apart from signs | Refuse, and quote it | Take it. With `reference;;` each cell ends in `;;` too, which would be sent. And `_reference` may have been renamed to keep it private |
| `Ref`, `reference 2`, `our reference` | Other columns | Guess. References are public, so sending a wrong column does harm too |
| A short row | Refuse, unless it has only its address and amount | Refuse all, which stops programs that leave out empty last fields, although no text can have moved there |
| A split's name that is not UTF-8 | Refuse | Compare bytes. After a byte order mark the decoder has replaced them already. Guessing the encoding is no rule that a user can predict |
| Quotation marks | Read the row's own bytes, and remove only marks that enclose the field as CSV prescribes | Take the parser's field. It makes `Blue lot` of `"Blue" lot`, and leaves the marks of a field that follows a space |

**Saved runs.** A run is known by its rows. So a row with a flaw is still read with its terms, and the flaw stops only a new run. A run whose quotation marks or splits an earlier build has misread no longer matches its file, and exits with 2.

**What remains.** A row with one field too many and one too few has the right width. A name that a spreadsheet has already saved as `?` cannot be told from another.
