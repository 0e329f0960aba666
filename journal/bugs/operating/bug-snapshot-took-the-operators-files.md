# A snapshot took the operator's files

**`db snapshot` copied every loose file of `data/state`, a copy of `node.key` too.** It now takes only what a node has made.

**How it showed.** An independent tester (a model) kept a key on the state's disk, as the runbook allows, and found it in a snapshot. With root's `aquota.user` there, the command failed and named no file.

**Cause.** The other commands had learned which names are the node's, and this one had been overlooked, since it moves and deletes nothing.

**Fix.** It goes by the same list, in `node/src/home/names.rs`. A list inside the store was not made: the node keeps marks in that folder of which the store knows nothing.

**Cost.** None.

**Test.** `a_snapshot_leaves_out_the_files_of_the_operator`.
