# A chain that halted at a change of the set could not be restarted with a checkpoint

**A checkpoint could name a set that had signed nothing, and a node that was given it never voted.** The command, and a node
that renews its own checkpoint, now name the set that signed the newest block.

**How it showed.** A tester of the operator's tools halted a chain on the last block of a set, and brought the newcomer
back with an empty disk. With a trusting period, `validator checkpoint` failed. Without one it succeeded, but the
newcomer took no block, and the chain stayed halted for the 90 s that it was watched.

**The cause.** The command pinned the newest set that the handovers led to. A node believes no block from before its
checkpoint, so it refused the block on which that set had to build.

**The fix.** `validator checkpoint --stale` gives the set before if no node shows a block of the newest, and says so.
Without that flag the set has always signed a block. A node's own checkpoint follows the same rule, since the command
starts from it on an old chain.

We did not let a pinned node take that one block. Only the retired set has signed it, so its keys could forge another
that leads to the same new set, and a checkpoint is there to shut them out.

**The cost.** Such a checkpoint trusts the retiring set, as one from a block earlier would. A checkpoint that an earlier
build made during such a halt must be made again.

**The tests.** `a_chain_that_halts_on_the_last_block_of_a_set_is_restarted_with_a_new_checkpoint` in `crates/cli`, and
`a_nodes_own_checkpoint_is_of_the_set_that_signed_its_tip` in `crates/chain`.
