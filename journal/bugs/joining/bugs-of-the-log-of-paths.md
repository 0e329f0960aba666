# Three ways in which logged paths were fetched again

**A skipped block, a file that could not be opened, and a rollback each cost paths that a joiner had verified and logged.** No answer was wrong. The first two are mended, and the third is after a clean stop.
An independent tester (a model) had [found them](../../runs/attacking-the-log-of-paths.md).

## A skip

A skip fetches the new paths down to the store's holes. In a slot that is logged, the hole is at depth 9, so all that the log had of that slot hung from nothing, and `fill` could be too high.

| Option | Assessment |
|---|---|
| Report less, as after a jump | True, but the paths are still fetched again |
| Keep the logged keys in memory, and fetch down to them | At the peak that is 400 KB more each second, and after a minute the skip costs nearly a whole witness anyway |
| Fetch the whole paths later | A witness for each skip, on a link that was just too slow |
| **Whole paths in logged slots, and no skip if those are half of all** | Built. It also deletes the rule for a fold that overtakes a skip |

**The cost.** A late validator that logs most paths now executes the block after all. The next block's vote does not wait for that, and from four blocks behind it jumps as before. After a jump, and at a blank start, a skip is still free.
A node that does not vote first folds for up to 700 ms, or one executed block would end its skipping for good.

We first took a hole at depth 8 for a jump's. A slot that is half folded has its mask there too, and the new test lost all 256 slots.

## A file that cannot be opened

It counted as empty, and went with the first note. It now gets a mark, stays, and is tried in each turn of maintenance. Its paths are then stored like a query's.
Our first form lost 366 of 5,200 keys: the slices on both sides of the gap were folded as one batch, which drops what the newest does not lead to. The gap now ends a batch, and the file is read only once all older ones are folded.
If the node has jumped meanwhile, only those of its paths are taken that the head names.

`db verify` names such a file, and one with a damaged head. A head is damaged, and not torn, if a sound one follows it or a frame has its record's checksum. That leaves out a query's record at the very end of a file.

## A rollback

`728ee5cb` cannot read the log. A clean stop now folds it on all cores for up to 8 s, and says so if some is left. `kestrel db fold` does the rest. A stop of a filling node therefore takes longer, which we did not time at the real size.
**A rollback straight after a crash still hides those paths.** Only to store every path in cells at once would prevent that, and that [kept joiners off duty](../../joining/log-of-paths.md).

We ran that once on real processes: a joiner with the fill off, beside three validators of `728ee5cb`, was killed after a block of 4,000 new payees. That release then started alone on its data, and was asked for 20 of them.

| Before the rollback | Answered |
|---|--:|
| Nothing | 0 |
| `kestrel db fold` | 20 |
| Nothing, but `db fold` after that release had run for 3 s | 20 |

The old release could be kept from data with a log, as it is from protocol 3. That would make an operator fold first, but turns a cost of time into a rollback that fails, so it was not built.

## Tests

`logged_paths_that_no_skipped_block_has_changed_are_not_fetched_again`, `a_file_that_cannot_be_opened_is_kept_and_read_once_it_can_be`, `a_check_finds_a_damaged_head_of_a_block_or_a_query` and `a_rollback_finds_all_that_was_folded_for_it`.
`scenarios/faults/joiner-logs-paths.toml` kills and pauses such a joiner. `a_rollback_straight_after_a_crash_finds_the_logged_paths` is expected to fail.
`db_fold_stores_the_paths_that_a_killed_joiner_had_only_logged` runs the command.
