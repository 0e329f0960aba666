# Rot in unused slots failed every backup

**One rotten sector in the table of the newest file of blocks made each `db backup` exit with 1, though it had taken every block.** The records in that file now show that those slots were unused.

**How it showed.** An independent tester (a model) met it in a storm of rot, on a node that was `durable` and that `db verify` called sound. `441817a2` passed.

**Cause.** [An earlier fix](bug-backup-took-unread-blocks-for-none.md) demanded that every slot above the top be empty. Nothing mends a slot whose block does not exist yet, so on a halted chain it would have lasted for good.

**A first fix that failed.** We let an empty slot in the file of headers vouch for the damaged one. Another tester zeroed the same sector of the headers, and a backup then succeeded with 31 of 43 blocks.
It also still failed beside a running node, and over two flipped bits. We had set the present fix aside, since replaced records leave bytes that no slot names. But those can be read.

**Fix.** A damaged slot was unused if all bytes of the file belong to other records: those that other slots name, and those between them, which are decoded.

A third tester cut the last records off both files, and the rest then filled the file too. So a slot that points just at the file's end counts as used.
A fourth cut both files inside their tables, where no slot points, and the backup succeeded at height 0. Such a file now ends where its first record began. The test is `a_backup_fails_if_both_files_are_cut_inside_their_tables`.

Slots that have become zeros in both files were [a bug of their own](bug-zeroed-slots-shortened-a-backup.md).

**Cost.** A file that also has a torn or damaged record without a slot still fails the backup, until the chain has passed the rotten slots.

**Test.** `rot_in_the_slots_of_blocks_fails_a_backup_only_if_they_may_have_been_used`.
