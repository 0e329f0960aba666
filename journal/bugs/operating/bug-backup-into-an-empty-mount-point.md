# A backup went on in an empty mount point

**When its disk was unmounted, `db backup --follow` made the folder again, and raised `height-N` over no state.**
It now ends with an error unless the path still leads to the file that it has locked.

**How it showed.** An independent tester (a model) ran `umount --lazy` under it (B13). It printed nothing, and a restore found no backup.

**Cause.** Writing a block made all missing parents, and the height was raised from what the process remembered of the pieces.

**Fix.** The device and inode of `backup-v1` are compared before each step and each mark, and no write makes a parent of the folder. Deleting only `pieces/` or
`blocks/` had the same effect until the next hour. So each step also lists the files that it relies on, and begins a new pass if one has gone.

**Cost.** One listing of the folder each second, which was not measured.

**Test.** `a_following_backup_mends_a_folder_that_loses_files_and_ends_if_all_of_it_goes`. It found that the first form of the fix did not report the end of the new pass.
