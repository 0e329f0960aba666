# A change that was final was reported as refused

**The command took `invalid_change` as proof that no node had the change.** Once it has left the machine, the command now looks for its number in the blocks.

**How it showed.** An independent tester (a model) had a node pass a removal on, wait until it was final, and refuse it (T6). The honest node then refused it as a replay.

**Cost.** A true refusal by the nodes takes 10 s more, and says that the change may still apply. The command's own checks still refuse at once.

**Test.** `a_change_that_a_node_passes_on_and_then_refuses_is_called_final` failed without the fix.
