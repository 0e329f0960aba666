# A node fetched no old blocks while nobody supplied the state

> **Replaced.** See [replacing-machines](../../recovery/replacing-machines.md).

**A node whose fill has gained nothing for 20 s now fetches and checks its history**, and stops as soon as the fill moves again.

**How it showed.** In a test, every validator had lost its state. A follower that was set to keep all blocks lacked the first twenty, and did not fetch them from the validators, which had them.
The chain goes on with empty blocks in such an outage. So validators with `history_blocks` would in time delete blocks that [a snapshot needs](../../../docs/disasters.md#bring-back-a-lost-state).

**Who found it.** A tester, by reading the code.

**The cause.** The history waited for a complete state, so that the fill has the link to itself. A fill that nobody supplies never ends.

**The fix** is `allow_history` in `crates/node/src/duty.rs`. A node with the fill off fetches no history while it is incomplete, as before.

**The cost.** An incomplete node whose fill stands still uses the link and the disk for old blocks, at the low rate of a complete one. It [stops once half of the free room is gone](bug-history-took-the-room-of-the-state.md).

**The test** is `a_node_fetches_the_blocks_that_it_lacks_while_nobody_supplies_the_state` in `crates/cli`. It failed without the fix.
