# Rot in unused slots failed every backup

**One rotten sector in the table of the newest file of blocks made each `db backup` exit with 1, though it had taken every block.** The headers now show that those slots were unused.

**How it showed.** An independent tester (a model) met it in a storm of rot, on a node that was `durable` and that `db verify` called sound. `441817a2` passed.

**Cause.** [An earlier fix](bug-backup-took-unread-blocks-for-none.md) demanded that every slot above the top be empty. Nothing mends a slot whose block does not exist yet, so on a halted chain it would have lasted for good.

**Fix.** A damaged slot is no sign of a block if the newest header is the top's, and the header's own slot for that height is empty.
Accounting for every byte of the file was considered, and not built: replaced records leave bytes that no slot names, and so does a running writer.

**Cost.** If a crash comes between a block and its header, and that block's slot then rots, a backup of the stopped node ends one block lower, and succeeds. It still names its true height.

**Test.** `rot_in_the_slots_of_blocks_fails_a_backup_only_if_they_may_have_been_used`.
