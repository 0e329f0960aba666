# A restore ignored `history_mb`

**`db restore` copied the whole history, so a node with archives could not be restored on its own disk.** It now takes the newest files that fit the node's bound.

**How it showed.** An independent tester (a model) had a follower that was durable on 1 MB of its 12 MB, beside 16 MB of history. The restore ended with "No space left on device", in 2 runs of 2.

**Cause.** The command knew only of `history_blocks`.

**Fix.** It asks the code by which the node finds its bound. It always takes all headers, the newest `indexed_blocks`, and the blocks that the state needs.

**Tests.** `a_restore_takes_no_more_old_blocks_than_history_mb_allows`.
