# Zeroed slots made a backup end too low

**If the newest slots of both the blocks and the headers were zeros, `db backup` succeeded without those blocks.** It now finds their records, and takes them.

**How it showed.** [An earlier fix](bug-rot-in-unused-slots-failed-backups.md) left it as an expected failure.

**Cause.** Zeros mean that a slot was never used, and the backup read only what a slot named.

**A plan that we dropped unbuilt.** The backup was to fail over any record without a slot but the last. But a node writes several blocks before one sync, so a power cut can leave the very same bytes, and that backup must succeed.

**Fix.** The backup decodes the records that no slot names, as `db verify` does. Those above the top get slots in memory, and are verified and copied like any other. The node's files are not changed.

**Cost.** Each step reads the newest table a few more times. A block whose record and both slots are all destroyed leaves no trace that a torn write would not, so the backup ends below it, and names its height.

**Test.** `a_backup_takes_the_newest_blocks_although_their_slots_in_both_files_are_zeros` fails without the fix.
`a_backup_fails_while_the_newest_blocks_cannot_be_read` hid blocks by their slots alone, and now damages their records too.
A review noted that its old trigger, zeros in the slots of the blocks alone, was then in no test. It is back, and that backup must take every block.
