# The operator's files in a node's folders were moved or deleted

**`db set-aside` and `db reset` took an operator's loose files along, so the recipes then deleted them. A start deleted some outright.**
Only names that a node gives are now moved or deleted.

**How it showed.** An independent tester (a model) linked `data/chain` to a disk that also held `backup.tar`, and followed "Replace a disk".
[The fix for subfolders](bug-set-aside-took-a-backup.md) had left this open.

**Cause.** Whatever lay in one of the four folders was taken for the node's. A search for every deletion found five more places:

| Place | What it took |
|---|---|
| `db reset` | All of `data/state`, with the advice to remove it |
| `db restore`, `db put-back` | Empty files, and any file after a restore that was cut short. Otherwise they refused the home |
| Each start | Every file in `data/index` that was no table |
| Taking over the votes of format 2 | All in `data/consensus` that began with `votes-` or `recent-` |
| Opening the store | Files that ended in `.gap` and the like |

**Fix.** `node/home/names.rs` has the names that this build and the earlier ones give. The last three places match their own names more narrowly.
A list of the files that a node has made was rejected, since older homes have none.

**Cost.** A new kind of file must be added there. An operator's file with a node's name, such as `data/chain/checkpoint.json`, still counts as the node's.

**Test.** `a_file_that_no_node_has_made_is_neither_moved_nor_deleted` fails without the fix. It also fails if `db set-aside` leaves behind anything that its node has made.
