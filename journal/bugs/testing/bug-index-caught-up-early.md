# The index said that it had caught up just after it had lost a table

A search then refused at once, where it should have waited for the table to be made again. The refusal was true.

**How it showed.** `a_damaged_table_is_never_reported_as_searched_and_is_made_again` failed once on a loaded machine. A
search had covered no heights, although the index had said that it lacked none.

**Who found it.** The test suite, on `e69ea2a`.

**The cause** is from reading. The index looked for gaps, found none, and then noted that it had caught up. A search could
discard a damaged table between those two steps. It also forgot a table before it deleted its file, and so could delete
the successor of the same name.

**The fix.** It notes that it has caught up only if its heights are still those that it looked at, and deletes the file
first. That costs a copy of a small set for each block.

**The test** is `an_index_that_lost_a_table_while_it_looked_for_gaps_has_not_caught_up`. It forces the race: it holds the
runtime's only blocking thread while the index asks the archive about a gap, and discards a table just then. It failed
without the fix. No test forces the race for the file's name.
