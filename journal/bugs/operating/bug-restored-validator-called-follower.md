# A restored validator was called a follower

**`kestrel status` now says `role follower` only if the node is ready, or validators have told it who is signing in the set that it
knows.** Before, any height was enough.

**How it showed.** A validator whose key was not in genesis started from an older backup or from a snapshot, with its peers out of
reach. In four of four runs the runbook's wait for `follower` ended. The recipe's next line would have overwritten a key that was in office.

**Who found it.** A tester of the operator's tools, on `d659a5b`.

**The cause.** [The earlier fix](bug-starting-validator-called-follower.md) took a height for knowledge of the set. A backup or a snapshot
has a height, while the newest set that the node knows may be that of genesis.

**The fix.** A node outside the set has a `quorum_margin` only if a validator has reported on that very set, or fresh certificates show it.
To ask for `ready` alone would not do, since the new set may be halted until this machine takes up its new key.

**The cost.** A true follower that reaches nobody says `not known yet`. The JSON is unchanged, so a program must read `role` together
with `ready` and `quorum_margin`.

**The test** is `a_node_that_may_not_know_the_present_set_is_not_called_a_follower` in `crates/cli`.

## What remains

A second tester found that the node still says `follower` if the only validator in reach is as far behind as itself. It cannot tell that
from a true halt. So the recipe now keeps the old key until the node votes with the new one, which the test of that recipe checks.
To say `not known yet` in every halt would keep that recipe waiting just when the set needs the new key. The test is
`a_validator_with_old_data_is_not_called_a_follower_beside_another_that_is_as_old` in `crates/cli`, which is expected to fail.

That is fixed since, and the test passes. The margin no longer counts as knowledge of the set. A node says `follower` if it is ready, or if this very process has voted and then left the set, which covers a
rotation during a halt. Otherwise it names the height at which it was no validator, and says that this may be old.
