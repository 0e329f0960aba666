# A block that a backup failed to give was called gone

**After one passing read error in a folder of `backups`, the node answered 410, which no client retries.** A block is now gone only if every folder has been read and lacks it.

**How it showed.** An independent tester (a model) failed one read (B11). That request got 503, the next got 410, and `kestrel watch` ended. After the next listing the block was served again.

**Cause.** A folder had only a set of held heights, and a failure took the height out of it. An unreadable table, and a folder that could not be listed, counted as empty too.

**Fix.** A listing also has the heights that are in doubt, and a folder that is not there or cannot be listed may have any. Those get 503.

**Cost.** While `backups` names a folder that does not exist, blocks beyond the node's history get 503 and not 410. Nothing tells a wrong path from a disk that is not mounted.

**Test.** `a_block_is_gone_only_if_every_backup_was_read_and_lacks_it`.
