# A restore that was killed near its end could not be run again

**Killed as it removed its marks, `db restore` left a home that neither the node nor another restore would take.** Running it again now ends it.

**How it showed.** An independent tester (a model) killed it at its last rename. The node said to restore again, and that said to set the data aside under a name that the recipe had used.

**Cause.** The marks in the three folders went before the one in `data/`. Without them the restored files looked like another disk's.

**Fix.** Before any mark goes, the one in `data/` notes that all is written. A restore that finds that note only removes the marks.

**Tests.** `a_restore_that_is_killed_as_it_removes_its_marks_ends_when_it_is_run_again`.
