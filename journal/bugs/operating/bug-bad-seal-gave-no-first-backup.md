# A bad sector in a seal gave no first backup

**A stopped node with one unreadable sector in a seal could not be backed up, although the seal's other half was sound.** The backup now mends its own copy of the seal.

**How it showed.** [The fix for bad sectors](bug-bad-sector-ended-a-backup.md) had left it open.

**Cause.** A piece counts only with both halves of its seal, so that a store replaces it in time. A stopped node replaces nothing, and the backup copied the damage.

**Fix.** In the copy, each page with a true checksum is written over its twin. Counting half a seal was rejected, since the backup would begin with no spare.

**Cost.** Each copied seal is read once more.

**Test.** `a_first_backup_is_made_over_a_bad_sector_in_each_seal` fails without the fix.
