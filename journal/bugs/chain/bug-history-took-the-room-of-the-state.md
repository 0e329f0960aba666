# The history took the room that the state needed

> **Replaced.** See [replacing-machines](../../recovery/replacing-machines.md).

**While its state is incomplete, a node now fetches old blocks only until half of the free room is gone.** That is half of the most that was free since its fill began to stand still.

**How it showed.** A tester let a follower join with a disk of 24 MB, beside a state of 7 MB and a history of 21 MB. Nobody supplied the state for 70 s. On `3c7d676` the follower fetched the history,
and then stopped on a full disk again and again, with 20 to 28% of the state. On `1f2308f` it was complete before the history filled the disk. Nothing that it held was lost.

**The cause.** [Fetching the history while the fill stands still](bug-no-history-while-the-state-is-lost.md) took no account of the disk.

**The fix** is `Room` in `crates/node/src/duty.rs`. In the same case on real nodes, the follower stopped with 30 of 78 blocks left, and was complete as soon as the state was back. Beside it, one without the fix
stayed at 22%. With 60 MB, both fetched all blocks in the outage. A disk that is too small for the history still fills once the state is complete.

**The cost.** A node whose missing blocks take over half of its free room fetches only the newest of them while the state is lost, and peers may delete the others meanwhile. From then on it does not check its blocks either,
until its state is complete. No format changes.

**The test** is `the_history_leaves_half_of_the_room_to_the_state_and_goes_on_once_room_is_added` in that file. It covers the rule, and no test in CI runs a whole node on such a disk.

## What remains

No header says how large the state is, so half may be too little. The node also counts anew after a restart, and after each gain of its fill. Waiting for the state in all cases would bring back
the worse bug. The expected failure is `the_history_leaves_room_for_a_state_that_needs_most_of_the_disk`.
