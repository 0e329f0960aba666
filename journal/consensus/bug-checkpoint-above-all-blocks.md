# A checkpoint above all blocks that are left keeps a chain halted

**Validators whose checkpoint names a set of which no node has a block stay blank, though their disks are sound.** This is open. Nothing is lost, and
[the runbook](../../docs/disasters.md#restart-a-halted-chain) has the way out.

**How it showed.** Three of four validators crashed just before they learned that the first block of a new set was final. They were given the fourth's `--stale`
checkpoint, and the fourth was lost before they started. In both of two runs they logged that too many validators had empty disks, and made no block. Once
the checkpoint was taken out of their configurations, the chain went on within 3 s.

**Who found it.** A tester who attacked [the fix for a renewed validator](bug-checkpoint-made-a-disk-blank.md), on `5266189`.

**The cause.** A node takes no block from before its checkpoint as its tip, and is blank until a peer gives it a later one. Here only their own votes could make one.

**Why it is open.** We read the code for one fix and did not build it: to keep the node's newest block as the tip, if it is the handover to the checkpoint's set. Only the retired
set has signed that block. Its keys can forge another that leads to the same set, and a node that they had misled would then build on it. A checkpoint is there to shut
those keys out, which is why [an earlier fix refused the same step](../operating/bug-checkpoint-at-a-handover.md). A fork is worse than this halt, so the operator decides whether to believe that set.

**The tests** are in `crates/chain`. `a_checkpoint_above_all_blocks_that_are_left_does_not_halt_the_chain` is an expected failure, and
`validators_may_vote_once_a_checkpoint_above_all_blocks_is_taken_away` shows the way out. Neither they nor the tester tried it on nodes that had expired.
