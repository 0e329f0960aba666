# A backup needed two files that hold none of its data

**Without its empty file `readers`, or with one bad byte in its `genesis.json`, a sound backup did not restore.** The second also ended each later backup. Neither does now.

**How it showed.** An independent tester (a model) saw both while damaging a backup's files in turn. The tests below repeat them.

**Cause.** A restore had to lock `readers`, and both commands knew the folder's chain by `genesis.json` alone. A changed digit in it made the folder "another chain's".

**Fix.** A restore goes without a lock that it cannot open, since it verifies all that it takes. If the genesis is unreadable or differs, the folder's first header decides, which names the genesis block by hash.
A folder without that header goes by its checkpoint. A backup then writes the file again. Always writing it again was rejected, since a mistyped folder would lose another chain's genesis.

**Cost.** None. A folder with neither a first header nor a checkpoint is still refused, and the error names the file.

**Tests.** `a_backup_without_its_lock_for_readers_restores` and `a_backup_whose_genesis_is_damaged_restores_and_is_mended` fail without the fix.
