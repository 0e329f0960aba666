# Memory had no bound while the store opened

A store that is opening keeps what it is given in memory, and nothing counted that. With a slow disk the heap grew by 22
MB a block, to 3.3 GB in 130 s. Blocks and the paths of queries now wait in queues that are bounded, and a node whose
opening outlasts them is off duty until it has opened.

**How it showed.** The audit of `59d6e77` held the disk of a node with 20 million accounts to one operation a second. It
also cut the power of a loaded node with one core, whose opening then took 56 and 76 s on a healthy disk.

**The cause.** While the store opens, `finalize` and `import` only put their change in a list. So the backlog of blocks
and the queue of imports looked empty, and their bounds never acted. Every read walks through the waiting blocks, and
the thread that opens the store gave way to queries, so the longer it took the slower it became.

**The fix.**

- An opening store is given at most 32 blocks, or the bytes of one backlog. Then the backlog fills as on a slow disk.
- The opening runs at the priority of queries.
- The paths that queries fetch stay in the syncer's own queue until the store has opened. At 64 MB that refuses cold
  queries, as it always did when the store lagged. None is dropped.
- If the log says that the store is complete, those paths are not queued at all, so its queries are not refused.

**The cost** is availability. A node whose opening outlasts 32 to 48 blocks, or fewer large ones, abstains until it
ends: for 11 s in one of the audit's runs. An incomplete node, or one that has jumped, also refuses cold queries once 64
MB of paths wait. With the first two changes, the audit's two runs peaked at 1.2 and 2.3 GB.

**The tests** are `a_store_that_is_opening_is_given_only_so_many_blocks_and_the_node_then_waits_for_it` on real
processes, and those of `crates/sync/tests/sim/opening.rs`. Each bound has a planted bug that fails its test. No test
shows the priority.
