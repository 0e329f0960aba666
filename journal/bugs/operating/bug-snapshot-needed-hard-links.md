# A snapshot needed hard links

**`db snapshot` failed on a file system without hard links.** It now copies each file that it cannot link.

**How it showed.** A review of the code found it. With links refused, the command said "Operation not permitted".

**Cause.** It copied only after the error for another device.

**Fix.** It copies after any error, since file systems refuse links with several. If the copy fails too, that error is given.

An independent tester (a model) found that our first copy dropped each file's permissions. They are now given as the file is made.

**Cost.** None.

**Test.** `a_snapshot_is_copied_where_there_are_no_hard_links` fails without the fix.
