# One damaged record hid all later blocks without slots

**If the newest slots were zeros and one of those records was damaged, `db backup` ended below it, and succeeded.** It now finds the sound records that follow.

**How it showed.** An independent tester (a model) attacked [the fix for zeroed slots](bug-zeroed-slots-shortened-a-backup.md), and left this as a lead. `db verify` overlooked the same blocks.

**Cause.** The search went from each record to the next by its lengths, and stopped at the first that it could not decode.

**Fix.** It then tries every later byte, up to the next record that has a slot. Only bytes that begin a header of that file's heights are decoded. What it finds is verified like any block.
The damaged block is a gap, so the backup fails unless the state is sealed above it. On a loaded chain we drew twelve such damages, of 1 to 4,096 bytes, and no backup succeeded.

**Cost.** Each step reads a damaged record of the newest file a few more times. If a power cut has torn one record and kept a later one, a backup fails until the node has fetched the first.

**Test.** `a_backup_sees_the_blocks_without_slots_that_follow_a_damaged_one` fails without the fix.
