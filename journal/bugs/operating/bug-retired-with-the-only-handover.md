# The runbook let a machine go that had the only copy of a handover

**The runbook now keeps a leaving machine until the new set has built on the old set's last block.** Before, an operator
who followed it could lose a final block, and halt the chain for good.

**How it showed.** A tester of the operator's tools replaced three or four of four validators in one epoch. The new
machines lost power half a second before the handover. The old ones passed every check of the runbook and were deleted,
with the only copies of that block and of a final payment in it. That happened in 6 of 6 runs.

**The cause.** Both checks spoke of the leaving node alone. It says `follower` once it has the handover, and
`data/chain/voted/` empties once the block is in its own archive.

**The fix.** [A further step](../../../docs/runbook.md#wait-for-the-new-set) waits until the leaving node is above the new
set's first height. Only a quorum of the new set can bring it there. The history is checked after that.

**The cost.** Two more blocks of waiting.

**The test.** `an_old_machine_is_kept_until_the_new_set_has_built_on_the_handover` in `crates/cli` runs the step as it is
written, and checks that it returns only above that height. In the tester's case the step held the old machines until the
new ones were back, and the chain went on with the payment.
