# A wiped node ignored its checkpoint, and believed retired founders

**The latest validator set that a home knows always wins, whatever the dates are.**

**How it showed.** An independent tester (a model) replaced all four founders, and wiped a follower whose `trust/` named
the new set. It dialled only the founders, and `kestrel join` renewed nothing (O4). When the founders ran again from
their first homes, it followed them, gave a false balance, and wrote their set over `trust/` (O4b).

**Cause.** The node's own checkpoint was built as a way past an expired genesis, and was used only then. "The operator's
word comes first" was even demanded by a unit test. But a genesis that has not expired says only that the founders *were* in
office lately. `--accept-expired` dropped the checkpoint too, and a chain with no trusting period wrote none.

**Fix.** `Known::newest` in `chain/trusting/known.rs` chooses the set by its serial, and the date apart from that. A
renewal merges with the files, so neither goes back. It happens on every chain, and as soon as a later set has signed the
tip, so a wipe just after a change forgets nothing. `join` always renews.

**A wrong first draft** saved the set that the node trusted at its height. That would have copied an operator's checkpoint
into `trust/` before any block of it was seen, and made a mistaken one permanent. It now saves the set that signed the tip.

**The fix broke an older test in three runs of five.** Validators that all started while no read worked now began at their own checkpoints, and
waited for each other's earlier handovers. Reading again took only later ones from the disk, and now takes both.
`so_do_validators_that_then_begin_at_their_own_checkpoints` forces that case.

**Cost.** An older checkpoint in the settings no longer overrules `trust/`. To go back on purpose, as after abandoning
blocks, remove the checkpoints there. A second independent tester (a model) saw `join` succeed on such a home, so it now fails if the nodes do not lead to the home's set.
`join` on an existing home now asks the nodes, and only warns if they fail and the home has not expired.

The same tester found that the recipe for fewer than f + 1 disks now needed that step too.

**Tests.** `a_wiped_node_begins_at_its_own_checkpoint_though_genesis_has_not_expired`. The unit test that demanded the bug is now
`the_latest_set_wins_and_a_recent_date_counts_only_together_with_its_set`, with its other cases kept.
