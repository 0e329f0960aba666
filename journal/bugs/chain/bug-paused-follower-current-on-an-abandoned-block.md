# A follower that was paused was current on an abandoned block

> **Replaced.** No chain abandons blocks any more. See [One chain id, one history](../../recovery/one-chain-id-one-history.md).

**A follower that was paused or cut off during `--abandon-above`, and came back as the new chain stood at its own height, answered from its abandoned block.** It now exits with 3 instead.

**How it showed.** An independent tester (a model) attacked [the fix for nodes that restart](bug-member-current-on-abandoned-blocks.md) on real processes. `kestrel balance` printed 777 as verified where the chain had 0.
That lasted about 0.7 s, until the next block. It showed in 2 of 2 runs with a pause and 1 of 1 with a cut, and also before that fix.

**Cause.** A relay passes on only heights, so a node compares heads with it if the heights are equal. It skipped that once any poll had confirmed its tip. Only a poll that found the validators below the tip undid this,
and a node that is away makes none.

**Fix.** A confirmation counts only while the node is current. The tester's script then showed no false answer in two runs with a pause and two with a cut.

**Not chosen.** To compare on every poll would also cover an abandonment that is done, and has made its blocks, within one lease of 3.5 s. In a halt it would add a call to each poll of each follower. It was not tried.

**The cost.** A node that has lost its lease, and finds the chain at its own height, takes one more round trip if it polls through a relay.
A later tester (a model) showed that this can last: at a round trip of 1.4 s on a halted chain, two round trips leave too little of the lease. After a pause of 4 s the follower was unready in 46 and 60 of 60 checks, and in none before the fix.
On a live chain it was 22 against 13, in one run each. The fix stays, since a false balance is worse. Comparing the heads while the poll is under way should end that, and was not tried. Only a script showed it (`checker/reproductions/distant_follower_stays_unready.py` at `728ee5cb`).

The second round trip went with [abandoned blocks](../../recovery/one-chain-id-one-history.md), but the script cannot confirm that. It halts the chain by cutting the mesh, and since [terms](../../consensus/terms.md#replaced-primaries-answered-from-the-past)
validators without a mesh make nobody current. So it now fails in 60 of 60 checks, with and without its pause.

**The test** is `a_follower_that_was_cut_off_is_not_current_on_another_block_at_its_height`.
