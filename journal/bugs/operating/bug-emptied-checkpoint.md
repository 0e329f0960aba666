# The runbook's command for a checkpoint could keep a node from starting

**The runbook redirected `kestrel validator checkpoint` into `checkpoint.json`, which may be the node's own.** It now names
`new-checkpoint.json`, and says why.

**How it showed.** The audit of `59d6e77` ran the command as the runbook says, as the user whose home folder is the node's.
The node had begun from a checkpoint. The command failed, and so did the node's next start.

**The cause.** `kestrel init --checkpoint` keeps its checkpoint in the home as `checkpoint.json`. The shell empties the
target of a redirection before it starts the command, so the file was lost before anything read it.

**The fix.** The recipe uses a name that no node reads, which is also the one that the recipe for renewing a node expects.
We read the runbook's other redirections. The only other one that names a file of a home is that of `kestrel genesis`,
which is run before any home exists.

**The cost.** None.

**The test.** `checkpoints::the_runbooks_command_for_a_checkpoint_leaves_the_nodes_own_alone` in `crates/cli` takes the
line from the runbook, runs it in such a home, and restarts the node.
