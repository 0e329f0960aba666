# A column of signs or dates passed for one of numbers

> **Replaced.** [A stated total](../../clients/payroll-totals.md) has taken the place of all guessing about commas.

**`1,500` was paid as 1 or as 500 beside a column of `€`, of dates, or of words that are not in UTF-8.** Any cell that is not a number now counts as text.

**How it showed.** An independent tester (a model) wrote such payrolls, each with one row that lacked a cell. They were paid, with exit code 0.

**Cause.** [The rule](bug-comma-cut-an-amount.md) took "no letters" for "numbers", and three bytes for three digits. `€` and the sign for an unreadable cell are three bytes, and no letter.

**Also changed.** `12,5000` is in doubt beside text, since databases write money with four decimals, and 39 names of currencies are known, not 6.
A telephone number or a date after the amount is no longer refused.

**Two regressions,** which another tester (a model) found. We also let a note of several lines mention an address, and stray quotation marks then swallowed `Bob ADDRESS,ten,b` in silence. That is undone.
And `date` matched a column named `mandate`. That tester also got `12,50 EUR.` and numbers in a column `currency` through, which are now refused, and `Jan 5,2027` before the amount, which is not.

Of 66 other ways to save a small table, none was misread. One showed a third regression, now mended: a date such as `05.01.2027` after the amount was refused.

**Cost.** A column that mixes small numbers with cells such as `7:30` now puts its rows in doubt. `12,3456` and an unknown, long name of a currency are still the same file as a sound one.

**Tests.** `a_cut_amount_is_refused_beside_any_column_that_is_not_of_numbers`, and new cases in the tests around it.
