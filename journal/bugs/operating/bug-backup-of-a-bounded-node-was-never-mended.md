# The backup of a node with archives was never mended

**A block that rotted in a backup stayed rotten if the node had left it to its archives. Each run exited with 0, and `db restore` then refused the folder.** A backup now mends from the archives, and fails if it cannot.

**How it showed.** An independent tester (a model) flipped one bit in an old block of the folder, in 2 runs of 2. The node still served that block.

**Cause.** A backup read only the node's files, and took the damage for a harmless gap.

**Fix.** It asks the node's archives for each damaged block, and believes one only by the folder's headers. See [the decision](../../operating/backups-beside-archives.md).

**Tests.** `a_backup_mends_from_the_archives_what_its_node_has_left_to_them_and_fails_if_it_cannot`.
