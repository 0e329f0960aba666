# `1,500` was paid as 1

> **Replaced.** [A stated total](../../clients/payroll-totals.md) has taken the place of all guessing about commas.

**A row whose amount a comma may have cut or moved is refused, unless the header and the other rows clear it.**

**How it showed.** An independent tester (a model) typed `Bob,ADDRESS,1,500` under `name,address,amount,note` (M6). Bob
was paid 1, and the command succeeded. `12,50` paid 12, and an unquoted `Doe, John` moved the hours into the amount's place.

**Cause.** The only guard was the count of fields. A stray comma adds one and a missing last cell takes one away, so the
two slips cancel, and the row is valid CSV.

**Options.**

| Rule | Why not |
|---|---|
| Refuse any number after the amount | `address,amount,hours` is an ordinary file |
| Refuse it unless that column is a number in every row, as the tester suggested | A file in which every row says `1,500` passes, and so does a file of one row |
| Judge each row alone | `750,101` is sound if another row has `1500,102`, and not if that has `1500,late` |

**Fix.** `cli/table/commas.rs` notes each doubtful row, and decides at the end of the file. Thousands are in doubt unless the
next column is all numbers of three digits, one of which cannot be thousands. Decimals are in doubt if that column has words, no
name, or a name such as `note`. A moved amount needs a later number, and a sign of a split before it. Quoted
fields and semicolons are never in doubt.

**The first fix was wrong both ways,** as a second independent tester (a model) showed. It paid 1 for `1,500 USD`, let any sound row clear the others, and
took amounts in the last column for safe, where `ADDRESS,1,500` under `address,note,amount` paid 500. And it refused
`52000,40` as a decimal because another row had no hours. A third tester found that the second fix took the first digits of an address for thousands, and let `12,5` pass.
The third still cut `12,50 EUR`, since it had to let `1500,12 days` pass, and paid 50 for `12,50` under `address,note,amount`. Decimals are now also in doubt
if a currency's code, sign or common name follows, or if the amount could be the decimals of a number in a column of words. A fourth tester then got `$1,500`, `12,50 sek` and `1,5k` through. So any word of up to three signs counts as a currency, but for units and months, and a sign before a number counts too. A long name that is not on [the list](bug-signs-and-dates-passed-for-numbers.md) still passes.

**Cost.** A sound file is refused if an amount below 1,000 could join a number beside it, or one or two digits follow an amount in a column that also has words.
The message says how to write it.

**What no rule can see.** `1,500` beside a column of like numbers is the very same file as a
sound one. So is `12,50`, and `Doe,John,40,1500` with no other row to compare.

**Tests.** `an_amount_that_a_comma_may_have_cut_or_moved_is_refused`, whose first case was an expected failure until now, and
`a_typed_file_is_read_as_it_was_meant_or_refused`, with 2,048 files of combined slips.
