# The evidence for a vote did not name its fees

> **Replaced.** [Consensus now hands its rules to the node](../../chain/one-rules-value.md), and the cache goes by the validator set.

**An execution under one protocol's fees could pass for one under another's.** A `Transition` and the cache of executions now both include the tariff.

**Who found it.** A review of the code. The gap had [once opened a way to a wrong vote](../../runs/attacking-the-faster-node.md), and that fix guarded one caller.
We found no second way, so this was shown only on the cache itself.

**The cause.** An execution was known by its parent and its transfers. It took its fees from the sets that were final when it ran, and those change at a switch.

**The fix.** The cache's key has the tariff, so an execution from before a switch became known is done again. Consensus derives the tariff from the epoch's own
set, and signs only for a `Transition` that names the same. No format changes.

**The tests** are `an_execution_under_the_old_fees_does_not_count_once_a_switch_is_known`, which fails with the old key, and `only_executing_a_block_on_its_parents_state_confirms_it`.
