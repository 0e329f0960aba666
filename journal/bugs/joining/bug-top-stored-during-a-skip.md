# A top of the fill that came during a skip made `fill` rise and then fall

After a jump, a node's `fill` could rise during [a skipped block](../../joining/certified-parent.md#skipping) and lose some of that when the head moved, which breaks `keeps-state`. No answer was wrong, and
nothing left the disk. The fill now stores no top while a skip is under way.

**How it showed.** In one run of `crowd.toml` in CI, a follower that had been killed with 46% of the state jumped from height 19 to 34. As it skipped block 36, its `fill` went from 0.0058 to 0.0038, which is exactly 1/512 less.
Its statuses show that the skip's requests were out, and unanswered, when the fill's first reply had come. That had 33 KB, the size of the trie's top ten levels.

**The cause.** A skip [asks the fill what it has under way](../../runs/attacking-skips-and-flat-paths.md#a-skip-threw-the-fill-away), and fetches the block's paths as deep as each chunk goes. For a top that is its last level, since a top brings no leaves.
But a store that has jumped keeps its older state. Wherever a hash of the top equals the old one, the whole subtree below counts again at once. If the skipped block had changed such a subtree, the skip had only its new hash, and the jump masked it again.
The simulator's random skips never follow a jump, so they had no such state.

**The fix** (`crates/sync/src/changes.rs`). A skip and the storing of tops exclude each other by a fair lock. A top that was stored first is seen by the skip, which then fetches whole paths for what counts. One that comes later waits until
the head has moved, and then makes only the unchanged subtrees count. The checker and the scenario are unchanged.

| Option | Why not |
|---|---|
| Whole paths below every top that is under way, if the store has older state | Any skip sets that flag, also on a node that began blank. The first top is the root's, so one skip would fetch and log a whole witness. Not built |
| The same, only where older state lies below the top | The store cannot see stale parts of a cell without reading it. Not built |
| The skip waits for the tops in flight | A peer that stalls could hold up every skip. Not built |

**The cost.** No bytes. A top can wait for one skip, and a skip for the tops that have arrived and wait for the fill's turn. If that takes the skip's 2 s, the node executes the block, as when no peer helps. Neither wait was timed on real nodes.

**The test** is `nor_is_older_state_that_a_top_of_the_fill_makes_count_again`. It begins a skip while the first top is in flight, and moves the head only after that has arrived. Without the fix the node went from 59.2 to 54.5%.
The planted bug is `top-stored-during-a-skip`. The failed run has no trace of the store, so that this was its cause is inferred from the bytes and their order.

**Wrong guess.** We first suspected a chunk of leaves or a fold that ended between the skip's look at the store and its jump. The fill had fetched no leaves yet.
