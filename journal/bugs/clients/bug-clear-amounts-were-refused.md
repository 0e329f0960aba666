# Amounts with one meaning were refused

**Payrolls and genesis files refused `750.0`, `1 507` and `7.50E+02`.** An amount is now read in any spelling that means the same in every country.

**Who found it.** A script that saves a file again as spreadsheets and people do. Of 408 variants of three payrolls, three lists of addresses and two genesis files, none was misread, and 255 were read.

**Cause.** Only digits were taken.

**Fix.** `cli/table/amount.rs` takes one or two zeros as decimals, spaces or apostrophes between thousands, points or commas there if a second mark shows their meaning, full-width digits,
and an exponent if all digits are shown. The rules for [commas that cut an amount](bug-comma-cut-an-amount.md) knew these spellings only in part, which [paid some rows wrongly](bug-spelt-amounts-were-cut-or-moved.md).

**Still refused.** `1,507` and `1.507` have two meanings, and `$750` names another unit. A row of totals or units, or a fence of Markdown, may be a payment that lacks its address. The rest have a damaged address, no amount or no row.

**Test.** `an_amount_is_read_in_any_spelling_that_has_one_meaning`.
