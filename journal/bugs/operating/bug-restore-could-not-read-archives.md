# No command could read the archives

**Nodes deleted blocks on the archives' word, but neither `db restore` nor `db backup` could get one back from there.** Both now do.

**How it showed.** The first design of archives listed it as left to do. Nobody had run into it.

**Cause.** Only a running node read archives, and only below its own tip.

**Fix.** A restore takes from them the blocks that its backup has lost. The backup of a stopped node takes the final blocks that follow the node's last. See [the decision](../../operating/backups-beside-archives.md).

**Tests.** `a_restore_takes_damaged_blocks_from_the_archives`, and `a_backup_is_unconfirmed_without_a_poll_and_then_takes_the_newer_blocks_of_the_archives`, which crosses a change of the set.
