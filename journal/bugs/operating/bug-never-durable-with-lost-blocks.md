# A node with declared losses was never durable

**With `lost_blocks`, `kestrel wait --for durable` never passed, so "Replace a disk" could not end.** Blocks that are declared lost, and that no peer offers, no longer count against it.

**How it showed.** An independent tester (a model) followed that recipe on such a chain.

**Cause.** Only `/health/ready` knew of the declaration.

**Fix.** `durable` does too. `history_blocks_left` still counts those blocks, and `--for history` still fails for them. It costs nothing.

**Test.** `a_keeper_is_not_ready_without_its_blocks_until_it_finds_them_or_they_are_declared_lost` now waits for it, and fails without the fix.
