# Honest nodes were blamed for a wrong clock

**`onFault` named every node whenever the newest block's time was 30 s off.** It now names only a node that another has shown to
be behind.

**How it showed.** An independent tester (a model) skewed two validators' clocks, and counted 8,223 such reports. The Rust client
had the same rule.

**Cause.** A block's time is its leader's word, and is compared with the client's clock. Neither is the fault of the node that
answers.

**Fix.** The other nodes are still asked. Afterwards, a node is reported if its height is more than five below the best, and one
more for each second of the call. So a lone node that is stuck is no longer reported.

**Test.** `a_node_is_blamed_for_an_old_answer_only_if_another_has_a_newer_one`, and its like in TypeScript.
