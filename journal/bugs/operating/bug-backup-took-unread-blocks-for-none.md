# A backup took blocks that it could not read for the end of the chain

**With one bad sector in the node's newest file of blocks, `db backup` copied nothing and exited with 0.**
It now takes what it can, and then fails unless it can show that the node has nothing higher.

**How it showed.** An independent tester (a model) made that file's table unreadable (B4). The node had 25 blocks, and the command reported "every block" at height 10.

**Cause.** The archive counts what it cannot read as missing, which suits a node that has peers. The backup asked the same code for the newest block.

**Fix.** `BlockFolder::ensure_end_at` demands that each slot above the top is empty or has a block that decodes, that no header is higher, and that this build speaks
the archive's protocol. A node without any block no longer passes either, if the folder has some.

Counting failed reads was considered, and not built. It misses rot and wiped slots, and a bad sector in a file that the node has already replaced would fail every run.

**Cost.** A node that lost its last block in a power cut must run once before a backup of it succeeds. The folder still gains all blocks below.

**Test.** `a_backup_fails_while_the_newest_blocks_cannot_be_read`.
