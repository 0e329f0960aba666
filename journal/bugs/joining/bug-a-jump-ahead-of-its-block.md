# A jump outlived its block in a crash, and the validator could not vote for that block

The chain halted although three of four validators were up. A node now syncs a block to its archive before it jumps to its state.

**How it showed.** Only one validator knew that a block was final. A wiped one jumped to that block, and was killed before it had archived it.
The first went down. The other two needed the vote of the wiped one for that block, and it never came.

**Who found it.** A tester who killed nodes at chosen steps, on `de616d2`.

**The cause.** The tip is shown before it is written, so a jump could reach the disk first. After the crash the node had lost the block and its
certificate. To vote for the block it needed the state before it, which a node that has jumped does not have.

**The fix,** in `node/src/state/apply.rs`. A jump first syncs the tip. If that fails, the node stays where it is, and tries again.
A state that was executed may still reach the disk before its block, since the store keeps the states before it, as many as `retain_blocks`.

**The cost.** A jump waits for one sync of the archive. A node whose archive cannot be written does not jump.

**The test** is `a_node_does_not_jump_to_a_block_that_a_crash_can_take_from_it` in `cli`.

## The same at a start

A developer found by reading that a start has a jump of its own. A complete node goes on at once from the newest block of its archive, and executes
the blocks up to there behind that. A damaged cell turns the rest into a jump. The last process may have ended before it synced that block, so a
power cut could then take it. The start now syncs the tip first (`node/src/state/open.rs`), and if that fails it replays the blocks like any others.
That costs one sync, and only if the state is behind the archive.

The test is `a_start_does_not_skip_to_a_block_that_a_power_cut_can_take_from_it` in `crates/node`. The other jumps were sound, since a block from
before the start is written and synced again: see `the_tip_that_a_start_has_found_is_synced_before_a_jump` in `crates/chain`.
