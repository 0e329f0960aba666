# A payroll's references lost quotation marks, and its splits were merged

**`"Blue" lot "7"` was sent as `Blue" lot "7`. In a file of Windows-1252, the splits `Müller` and `Schäfer` became one.**

**Who found it.** An independent tester (a model).

**The cause.** Texts were read by the function for amounts. It strips a pair of quotation marks after the parser has, and turns a cell that is not UTF-8 into one character.

**The fix.** A text is taken from the row as it was written, and loses only the marks that enclose it as CSV prescribes. One that is not UTF-8 is refused with that cause. See [the decision](../../clients/payroll-texts.md).

**The tests** are `a_reference_loses_only_the_quotation_marks_that_enclose_it` and `splits_whose_names_differ_are_never_made_one` in `crates/cli/src/send/payroll/tests.rs`.
