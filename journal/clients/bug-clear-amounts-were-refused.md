# Amounts with one meaning were refused

**Payrolls and genesis files refused `750.0`, `1 507` and `7.50E+02`.** An amount is now read in any spelling that means the same in every country.

**Who found it.** A script that saves a file again as spreadsheets and people do. Of 408 variants of three payrolls, three lists of addresses and two genesis files, none was misread, and 255 were read.

**Cause.** Only digits were taken.

**Fix.** `cli/table/amount.rs` takes one or two zeros as decimals, spaces or apostrophes between thousands, points or commas there if a second mark shows their meaning, full-width digits,
and an exponent if all digits are shown. The rules for [commas that cut an amount](bug-comma-cut-an-amount.md) doubt such an amount if digits adjoin it, or `1 500,50` would have been paid as 1500.

**What the fix broke.** An independent tester (a model) had `1,500.00` paid as 500 in a row that lacked a cell. The refusal of `500.00` had stopped that. With commas between the fields, an amount that is more than digits
is now refused wherever it could be such a tail, or a later number could be the amount. The same tester's `1 500,50` before the amount's column and `7,50E+02` were always misread in such rows, and still are.

**Still refused.** `1,507` and `1.507` have two meanings, and `$750` names another unit. A row of totals or units, or a fence of Markdown, may be a payment that lacks its address. The rest have a damaged address, no amount or no row.

**Test.** `an_amount_is_read_in_any_spelling_that_has_one_meaning`.
