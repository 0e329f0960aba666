# An upgrade went on while the last node was still reading its state

**The recipe waited only until the restarted validator voted.** It now also waits until that has read its state.

**How it showed.** With an opening that was slowed to 30 s, all four validators were reading their states at once. Blocks were empty for over 20 s, and the nodes refused queries
for a while, in three of three runs. Nothing was lost.

**Who found it.** A tester of the runbook, on `c9fa989`.

**The cause.** A node votes while its store opens, with accounts from its peers, so the margin is back within seconds.

**The cost.** Each node's upgrade takes as long as its opening.

**The test** is `an_upgrade_goes_on_to_the_next_node_only_once_this_one_has_read_its_state`, which failed without the fix.
