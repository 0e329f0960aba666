# `kestrel validator` used only one of its nodes

**Changes, `list` and `checkpoint` went through whichever node answered first.** They now go on to the next, a change is sent
to all, and a checkpoint needs a quorum's word that its set is the newest.

**How it showed.** A tester of the clients cut a follower off, changed the set, and named that follower beside a healthy
node that was 50 ms further away. `validator add` failed after 30 s, and `validator checkpoint` printed the retired set
without a warning.

**The cause.** The commands kept the fastest node to give its status. `follow_sets` believed the first empty list of
handovers, which a node gives also when it is out of touch.

**The fix.** The commands ask through `Nodes`, as the others do. While it waits for a block, a command sends its change to
every node, so one that drops it does no harm. `checkpoint` prints the set of `recent_block`. `follow_sets` asks every node.

**The cost.** A checkpoint takes a poll. No client can tell a halted chain from nodes that are all cut off, so without a
quorum it needs `--stale`, which takes the newest set that any of the nodes knows.

**The tests.** `a_node_that_is_cut_off_neither_stops_a_command_nor_gives_it_a_retired_set` and
`a_node_that_swallows_a_change_cannot_pass_it_off_as_final` in `crates/cli`.
