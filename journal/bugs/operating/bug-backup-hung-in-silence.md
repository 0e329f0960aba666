# A backup hung in silence with its folder

**If its folder stopped answering, `db backup --follow` neither ended nor warned.** Another thread now watches it.

**How it showed.** An independent tester (a model) put a mount that never answers over the folder, in 3 runs of 3. One run was still silent after 670 s.

**Cause.** The patience was checked by the thread that hung.

**Fix.** That thread gives a sign at each step. Without one, the command warns each minute and ends with 1 after ten, with or without `--follow`.

**Tests.** `a_backup_whose_folder_hangs_ends_and_says_so`.
