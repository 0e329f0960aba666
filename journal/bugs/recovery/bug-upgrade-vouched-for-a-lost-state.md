# An upgrade vouched for a state that was lost

**A validator that lost its state's disk and came back with a new build was ready without any reading, and the next wipe lost accounts.** An upgrade now vouches for no state.

**Who found it.** An independent tester (a model), in 2 runs of 2, within an hour of [the change that caused it](../../recovery/only-a-reading-lets-go.md).

**How it showed.** One bit had flipped in the states of two other validators. The upgraded one answered 200 within 4 s, a fourth was wiped, and no node was complete any more.

**Cause.** Blocks without a note of readings meant that an earlier build had run there, and all that the node lacked then was taken for no new loss. But the state has a disk of its own.

**Fix.** A lacking state is always awaited. The tester proposed that only for a state that is empty or copied, but an empty one counts as kept from its second start on.
A node that fetches blocks and has no archive awaits its lacking history too, since it may be in the middle of a join. The note is written from the first start, so that a copied state stays a copy.

**Cost.** An incomplete node waits for one reading after its upgrade.

**What remains** (*reasoned*). A node with archives or with its fill off still takes the history that it lacks at the upgrade for no loss, also if it is still joining or its note was deleted.
Otherwise each upgrade would read all archives back, which takes two weeks at a year's size.

**Tests.** `an_upgrade_vouches_for_no_state_that_the_node_lacks`, `an_upgrade_vouches_for_no_block_that_the_node_has_yet_to_fetch` and `a_state_that_was_copied_in_with_an_upgrade_is_still_a_copy_after_a_restart`.
