# `db set-aside` took a backup along

**If `data/chain` was the root of a disk that also held a backup, "Replace a disk" deleted that backup.**
The command now moves only files, and the subfolders that a node makes for its votes.

**How it showed.** An independent tester (a model) tried that layout on [the new command](bug-renaming-data-deleted-it.md).

**Cause.** It moved all but `lost+found`, so that it could not miss anything of the node's.

**Fix.** It knows those subfolders by name. Plain files [needed another fix](bug-operators-files-taken.md).

**Test.** `data_that_is_set_aside_is_never_mixed_with_other_data_nor_used_in_part`.
