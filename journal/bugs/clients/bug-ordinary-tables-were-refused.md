# Ordinary files of addresses were refused

**Lists and tables go through one reader, which tells them apart by their content.**

**How it showed.** An independent tester (a model) paid a payroll that Excel had saved in Windows-1252, and `balance` and
`watch` then refused the same file (M7). They also refused tables named `.txt` or `.tsv`, and lists with carriage
returns. All commands refused mixed line ends, a space before a quotation mark, and a file with semicolons whose note said `, address, amount`.

**Causes.** `--addresses-file` had a reader of its own, which demanded UTF-8 and went by the file's name. The table's reader
chose one line end for the whole file, and took the first delimiter that gave a header anywhere.

**Fix.** The second reader is deleted: a file with no header is a table of one column. Line ends are made alike before parsing,
which also counts empty lines rightly. The delimiter is the one that gives the earliest header. It costs nothing that was seen.

Of 60 other ways to save or type a small table, 43 gave the expected result, and none was misread. The other 17 were refused with their cause.
They were empty, or had a line that is no row, or an amount that is not plain digits. `7.50E+02` stays refused, since that form drops digits.

**Tests.** `addresses_are_read_from_a_list_or_a_table_whatever_its_name_and_encoding`, and three new cases of
`forms_that_spreadsheets_save_give_the_same_amounts_with_their_lines`.
