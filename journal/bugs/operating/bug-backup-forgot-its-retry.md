# A passing error made a backup forget that it lacked the state

**If its node was wiped while it copied the state, `db backup --follow` raised no height for up to an hour, in silence.**
What is left to do is no longer remembered, but found anew at each step.

**How it showed.** An independent tester (a model) replaced a node's disk during the copy (B6). The folder had 134 blocks, and restored height 6.

**Cause.** The step cleared its oldest piece, and then left with an error that the loop forgave, before it had set the time of the next try.

**Fix.** [The same change](bug-backup-retried-by-blocks.md) as for a halt. Whatever the node cannot give is now a result of the step, `Behind`, and no error.
That covers a slip in `config.toml` too, which ended the command: the last settings stay. Errors of the folder's own disk still end it at once.

**Test.** `a_following_backup_outlasts_a_wipe_of_its_node_and_a_slip_in_its_config`. The old code fails it at the slip. The test does not hit the moment
between the two assignments, which only the tester's case does, by pausing the process.
