# A checkpoint above all blocks that were left kept a chain halted

**Validators whose checkpoint named a set of which no node had a block stayed blank, though their disks were sound.** They now ask
that set's members on which block it had built, and go on from there.

**How it showed.** Three of four validators crashed just before they learned that the first block of a new set was final. They were given the fourth's `--stale`
checkpoint, and the fourth was lost before they started. In both of two runs they logged that too many validators had empty disks, and made no block. Once
the checkpoint was taken out of their configurations, the chain went on within 3 s. By reading, a wiped validator's own checkpoint in `trust/` does the same with no operator.

**Who found it.** A tester who attacked [the fix for a renewed validator](bug-checkpoint-made-a-disk-blank.md), on `5266189`.

**The cause.** A node takes no block from before its checkpoint as its tip, and is blank until a peer gives it a later one. Here only their own votes could make one.

**What we did not build.**

- To keep the node's newest block as the tip, if it is the handover to the checkpoint's set. Only the retired set has signed that, and its keys
  [can forge another](../operating/bug-checkpoint-at-a-handover.md). We took this for proof that no fix was safe, and left the bug open. It refutes only this fix.
- To put the handover's hash into the checkpoint. Earlier builds refuse unknown fields, the word for `join --trust` would change, and
  checkpoints that exist would still halt the chain.

**The fix** (`chain/src/foundation.rs`). A node that has no tip asks each member of its checkpoint's set, with a nonce, which block it holds at that height. The member
signs the digest, or that it has none. A quorum of them voted on top of the true handover, and any quorum that answers has one of those that
neither lies nor has lost its disk. So a block is true if a quorum names no other. Retired keys have no say, and one holder is enough.

**The cost.** A new service, which is called only while a node with a checkpoint has no tip. Nodes on `441817a2` do not answer, so a quorum must have upgraded.
The argument needs a set that has made a block, which `validator checkpoint` sees to. For any other checkpoint, one lying member and the retired keys could choose the block, if no honest member that answers holds it.

**The tests.** `a_checkpoint_above_all_blocks_that_are_left_does_not_halt_the_chain` in `crates/chain` was the expected failure. Beside it are a wiped validator, and
a liar with a forged handover to the same set. `a_chain_whose_blocks_end_on_a_handover_goes_on_with_checkpoints_of_the_next_set` runs real processes, and fails on `c8a741eb`.
