# A column of signs or dates passed for one of numbers

**`1,500` was paid as 1 or as 500 beside a column of `€`, of dates, or of words that are not in UTF-8.** Any cell that is not a number now counts as text.

**How it showed.** An independent tester (a model) wrote such payrolls, each with one row that lacked a cell. They were paid, with exit code 0.

**Cause.** [The rule](bug-comma-cut-an-amount.md) took "no letters" for "numbers", and three bytes for three digits. `€` and the sign for an unreadable cell are three bytes, and no letter.

**Also changed.** `12,5000` is in doubt beside text, since databases write money with four decimals, and 39 names of currencies are known, not 6.
Two sound forms are no longer refused: a telephone number or a date after the amount, and a note of several lines that mentions an address but no number.

**Cost.** A column that mixes small numbers with cells such as `7:30` now puts its rows in doubt. `12,3456` and an unknown, long name of a currency are still the same file as a sound one.

**Tests.** `a_cut_amount_is_refused_beside_any_column_that_is_not_of_numbers`, and six new cases in the two tests around it.
