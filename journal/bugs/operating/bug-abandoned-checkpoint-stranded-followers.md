# The recipe for a declared fork stranded followers

> **Replaced.** No chain abandons blocks any more. See [One chain id, one history](../../recovery/one-chain-id-one-history.md).

**A follower that had lost its data kept the checkpoint of an abandoned set, and took every validator for a liar.**
Every node that is not restored with `--abandon-above` now follows one recipe, which drops its checkpoints.

**How it showed.** An independent tester (a model) changed the set above a backup, and followed "When every validator has lost its data" (B14).

**Cause.** The recipe had only nodes with a later block leave their `trust/`, and forgot a checkpoint in the config altogether.

**Fix.** The node is right to refuse: it cannot tell a declared fork from retired keys that forge one. So the fix is in the recipe, which is now commands that a test runs.

**Test.** `a_follower_without_data_leaves_a_set_that_was_abandoned`, which fails if the checkpoints stay.
