# A key's rotation moved the validator's mesh address

**`kestrel validator replace` now refuses to give a node a new key together with another mesh address, where nothing listens.**

**How it showed.** A tester found it on `bfc7f81`. Four validators had their mesh on a private address, and rotated their keys in turn as the runbook says. Each rotation
put the public host in the set. The first two did no visible harm, since such a node still dials out and votes. The third halted the chain in two runs of two, until the
nodes listened on the public address too. Nothing was lost.

**The cause.** `validator candidate` takes the mesh address from the advertised host. `replace` tries a newcomer's mesh port only once the newcomer has answered at its
state address. In a rotation the old key still answers there, so the port was never tried, and the only warning was the one that the runbook calls right.

**The fix.** The command tries the port if a rotation changes it. An address that stays is not tried, since the governors need not be able to reach a private network.
The runbook says to pass the addresses that the set has. The first fix knew a rotation only by an unchanged state address, and a second tester halted the chain with
one that changed both. The second fix missed a node that was stopped, as a third tester showed. The port is now tried in every replacement that changes it.

**The cost.** A replacement by a node whose mesh port is not yet open, or is out of the governors' reach, needs `--force`.

**The test** is `a_rotation_does_not_move_a_validator_to_where_nothing_listens` in `crates/cli`, which failed without the fix.
