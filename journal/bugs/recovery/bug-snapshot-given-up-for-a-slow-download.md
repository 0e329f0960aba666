# A validator gave up the only whole state while its blocks were still coming

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

**A complete validator now goes on downloading a gap for as long as the blocks come faster than the chain makes them.**
Before, it jumped after 3 s or a minute, which undid [the runbook's last resort](../../../docs/disasters.md#bring-back-a-lost-state).

**How it showed.** A tester of the operator's tools gave one validator a snapshot. The blocks since then were on a
follower with a link of 400 KB a second. In 3 of 3 runs the validator jumped within 7 s, and no node was complete. The one
run that was left alone recovered after 401 s. Nothing was lost.

**The cause.** A gap is filled from the top, so the head cannot move until all of it has come. Each try ended after
1.5 s, dropped the replies that were on their way, and counted as a failure. After 3 s of failures beyond
`history_blocks`, or a minute in any case, incomplete peers were reason enough to jump.

**The fix.** Once a complete validator has been refused a jump, its download outlasts the tries
(`node/state/download.rs`). Each block that comes takes one block time off the time that counts as failure, down to zero.
The shortcut after 3 s also needs a download that every peer has failed. A peer that drips blocks or stays silent can thus
add at most a minute and the time that the node was away. A node that finds f + 1 complete validators still jumps at once,
and one that finds a single one after 3 s.

**The cost.** If no other validator is complete and nobody has the whole gap, the node first downloads the part that peers
do have. A silent peer can put off the shortcut by the 10 s of a call.

**A restart of the source.** At first, 3 s in which every peer failed still ended a download of hours, if the validator had
`history_blocks`. It now waits half as long as the blocks have been coming, at least 3 s and at most a minute. If the rest is really
gone, it is off duty for that much longer. `the_last_whole_state_is_kept_while_the_node_with_its_blocks_restarts` was the
expected failure, and `a_node_that_does_not_return_is_awaited_for_half_the_download_and_a_minute_at_most` has the bounds.

**What remains.** After a longer outage the validator still jumps, and later goes back to its anchor. The runbook says to turn
`history_blocks` off meanwhile. Early in a download the node hears just what it would hear if every peer had dropped the blocks, and then only a jump
brings it back on duty. So any longer wait is also that much longer off duty, and is outlasted by a longer outage.
`the_last_whole_state_is_kept_if_that_node_restarts_as_the_download_begins` is the expected failure.

**The tests.** `the_last_whole_state_is_not_given_up_while_its_blocks_are_coming`,
`blocks_that_drip_or_stop_do_not_keep_a_validator_from_jumping` and `a_reply_that_takes_longer_than_a_try_is_not_lost` in
`crates/node`. In the tester's case the validator is now complete at the tip after 14 s, without a jump.
