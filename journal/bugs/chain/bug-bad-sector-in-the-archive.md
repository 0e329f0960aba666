# A bad sector in the archive was never repaired, and could end every start

Only a wrong checksum made a block count as missing, but a failing disk returns an error and no wrong bytes. Under the
newest block that ended every start. An unreadable record is now a gap, and a file whose table is unreadable is replaced
by a copy.

## How it showed

The audit of `59d6e77` made reads of one byte fail with `EIO`. Under block 5, the node gave 503 for good while three
peers held it. Under the newest block, each start ended with `cannot open the block archive`. In a file's table, the
error counted as no gap at all.

## The cause

Errors of reading were passed up, or logged and dropped. Besides, one wrong read erased the record's slot, although the
record might be intact and the last copy.

## The fix

An error that means lost data makes a gap, which is kept in memory, and the slot stays until a new record replaces it. A
table is read by sector, so a bad one costs 256 heights. Part of a bad sector cannot be overwritten, so a write that
meets one copies the file's intact records to a new file (`chain/archive/write.rs`). If any record was left behind, the
old file stays as `*.damaged1`. A table of the index of transfers with a bad sector is made again, and unreadable
handovers are read from their second copy.

A review found two more ways to lose the better copy. After a single failed read, a write replaced a record by one
without its certificate, so it now reads twice. And a damaged file for which no hard link could be made was
overwritten, so it is now renamed instead.

## What it costs

Writes to the archive wait while a file is copied, which is up to 1,024 blocks. A file is copied at most once in ten
minutes. The operator deletes the old one.

## The tests

`a_bad_sector_under_the_newest_block_is_a_gap_and_is_repaired`, `a_bad_sector_in_a_table_is_a_gap_and_is_repaired`,
`a_read_that_fails_once_discards_no_record`, `a_read_that_fails_once_lets_no_bare_copy_replace_a_certificate`,
`a_damaged_file_is_kept_also_if_it_cannot_be_linked`, and `a_bad_sector_counts_as_damage` for the index. They inject the
error, and no real bad sector was tried. A folder that cannot be listed still ends the start.
