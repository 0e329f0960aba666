# `safe-to-wipe` took a peer's two addresses for two copies

**The gate passed with one other copy of the old blocks, where it promises two.** Copies are now counted by the holder's key.

**How it showed.** Two independent testers (models) named the only other keeper in `peers` by a second address (O6, R2). The wait exited with 0.

**Cause.** The same count by address as in [the bug of readiness](bug-one-host-made-a-node-ready.md).

**Fix.** Claims and shown blocks are merged by key, and an answer in the node's own key is dropped. The cost: a validator and its standby count as one copy.

**Test.** `a_keeper_with_three_addresses_is_one_copy` fails on the earlier build with "safe-to-wipe has passed". It also sees the gate open once a third keeper is up.
