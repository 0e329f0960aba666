# A node that had just become whole jumped over one block

**Its `fill` fell from 1 to 0, which breaks `keeps-state`. Its disk lost nothing.** It now replays that block.

**How it showed.** CI refused `07caa5fc` over `keeps-state` in `last-holder-rots`, and the record was lost. We stopped the unharmed node one block before the others, which the scenario leaves to chance. One of four runs then broke that promise. This is the likely cause of the refusal, but nothing is left to prove it.

**Cause.** The next block needs a cell that has rotted on the only peer, so the replay fails, and the node [jumps to that block](../joining/bug-jump-over-one-block.md) without its paths. In the real run, a roll had made it complete 1.5 s before. It had fetched 0.2 MB by then.

A simulation of the scenario recovered the state in all of 1,000 seeds. The share never fell without a jump, and in 168 it fell by a jump over one block. Half of those 1,000 stop the node early on purpose.

**Fix.** The repair never tells a complete node to jump to the next block, and the node looks again after it has waited for the paths.

An incomplete node still jumps, since a halted chain may need its vote. Its `fill` then falls too, and `keeps-state` reports that.

**An attempt that was undone.** We had the checker excuse such a jump if the node was incomplete, had been behind for 3 s, and a disk had rotted. A second check (by a model) found that less strict, so the checker is as it was.

**Afterwards.** The four runs passed on a release build with that excuse. One had such a jump, and would fail without it. On a development build whose cores a compiler shared, all four had timed out while still filling.

**Tests.** Seed 112 failed without the fix, and is `a_stuck_node_whose_roll_has_just_ended_replays_the_one_block_that_it_lacks`. No test forces the node's second look.
