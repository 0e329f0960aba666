# Amounts in the new spellings were cut or moved

**A payroll's `1,500.00` was paid as 500 if its row also lacked a cell.** A file with such spellings is now refused if an unquoted comma could have put another number in an amount's place.

**Who found it.** An independent tester (a model). Eight payrolls were paid wrongly, and four of them had been refused before [the new spellings](bug-clear-amounts-were-refused.md).

**Cause.** The rules for commas guess from the header and the other rows. The refusal of `500.00` had covered their wrong guesses in every file with decimals. They also saw no number in `1 500` or in full-width digits.

**Fix.** If any amount has more than digits, no row may have both an unquoted comma between two filled fields other than the address, and a digit outside its address, amount and dates.
This holds for the whole file, since one row's `900.00` also used to stop another's `1,500`. The older rules take numbers and digits from `cli/table/amount.rs`.

**Cost.** A sound, unquoted, comma-separated file with `500.00` and another column of numbers is mostly refused, as it was before the new spellings. Quotation marks, semicolons or tabs make it pass.

**Test.** `an_amount_that_a_comma_may_have_cut_or_moved_is_refused`, and `checker/reproductions/spelt_amounts_cut_or_moved.py`.
