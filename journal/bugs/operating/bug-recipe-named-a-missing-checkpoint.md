# The recipe for a lost home named a file that a backup may lack

**On a chain with its first set and no trusting period, a backup has no `checkpoint.json`, so the recipe's `init` failed.** The recipe now says that the genesis is then enough.

**How it showed.** An independent tester (a model) followed the recipe (P169) with `--trusting-period off`, three times. `441817a2` has it too.

**Cause.** Such a node saves no checkpoint, since the genesis names the same set and never expires. A backup copies only what the node has.

**Fix.** One sentence in the manual. Writing the file was the other choice, but backups that exist would still lack it.

**Test.** `checker/reproductions/backup_lacks_its_checkpoint.py` follows the earlier words, and so still exits with 1. Without `--checkpoint`, its `init` succeeds.

The same tester held P134's first wording against the command: wrong arguments give the usage and exit code 2, not one line and 1. [That was settled](bug-documents-contradicted-each-other.md) in favour of the command, since the manual's loops of payments end on that code.
