# A backup passed for complete without the newest blocks

**If a node had lost its newest blocks together with the end of its state, a backup of it succeeded without them and said nothing.** It now says `unconfirmed` unless it reaches a poll that was taken before it began.

**How it showed.** It was left open by [an earlier fix](bug-backup-ended-below-the-state.md), since nothing on that disk shows the loss. A review (a model) pointed out that the validators can.

**Cause.** A backup asked only its node's disk.

**Fix.** It first takes a poll through its node, and waits 3 s at most. An unconfirmed backup still succeeds, since that of a stopped node is the one that a disaster needs. See [the decision](../../operating/backups-beside-archives.md).

**Tests.** `a_backup_is_unconfirmed_without_a_poll_and_then_takes_the_newer_blocks_of_the_archives`.
