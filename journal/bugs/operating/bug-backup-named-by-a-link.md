# A node ran inside its backup

**If `BACKUP` or `SNAPSHOT` was a symbolic link, such as `latest`, the runbook's `cp` copied the link.** The node would then have changed the backup. The recipes now follow that link.

**Who found it.** A tester of the runbook, by reading. The test confirmed it.

**The cost.** None.

**The test** is `a_backup_that_is_named_by_a_link_is_copied`, which failed without the fix. It went with that recipe, when [`db restore`](../../operating/backups.md) came.
