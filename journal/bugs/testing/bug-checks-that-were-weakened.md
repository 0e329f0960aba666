# Checks that had been weakened

A review of the code listed twenty checks that were loosened between `385e602` and `441817a2`, and this is what became of those that hid something.

| What was loosened | Now |
|---|---|
| A fill from sparse peers was allowed to fetch more than the whole state, and its expected failure went | The expected failure is back, beside the test of the least that is possible |
| The test that followers relay blocks left the gate, on a guess that it was a flake. Its stand-in does not run the server | The gate runs it again on real servers, with the same bound on copies. It may take up to twenty rounds to get there, since followers rightly leave a relay that a busy machine makes late. The timed form still allows one |
| The disaster test took a plain backup after `--follow`, and so no longer restored from that alone | It restores from `--follow` alone again |
| A leader's word could make a joiner fetch a full block in every view, and the expected failure for wasted turns went | [Bounded by what that leader has carried](../joining/bug-leaders-that-waste-their-turns.md#with-slices). The scenario still fails |
| `refusal` allowed `gone` at any named height | It allows that only for a height that need not be kept |
| Wiping in turn was tested with the fill on for one validator | Its expected failure is back, in `cli/tests/cli/gates.rs` |
| The tests of checks without direct reads were deleted | [They are back](../recovery/bug-check-dropped-the-last-copy.md) |
| `fates` was bounded by `history_blocks`, and P26 was not | The known gaps of [the promises](../../../docs/promises.md#known-gaps) say so |
| No test demanded the whole history of the follower that brings an old snapshot | A second form of that test does. The first demanded it of peers that were all set to drop it, which was a race, so here one of them keeps it |
| The lab computed no roots beside the filler, so nothing checked them independently at the real size | With `watch.last_root` it hashes the whole replayed state once, for the last block. `scenarios/tests/computed.toml` does so in the gate. A trie of the top hashes, updated in every block, was not built: it would need the same first pass, and a wrong account stays in every later root unless a later block puts it right. The lab shares the trie's hashing with the node, but not its store, its witnesses or its ledger |
| `power-cut-and-rot` waits before its audit, and so hid the known gap in P7 | The wait stays: without it the run broke P7 in only 3 of 32 tries. `a_node_does_not_say_complete_over_rot_that_it_has_not_read` shows the gap every time, as an expected failure. No fix is possible, since a sector can rot between the last read and the reply |
| Two tests demanded that a validator stay on duty with an archive that refuses some blocks | The node [is meant to stop](../consensus/bug-old-block-holds-back-the-next-epoch.md#what-remains), as P35 says of a full disk. That it ends is a known issue, with an expected failure |
| Six scenarios lowered the limit on blocks, and so hid a slow join behind a backlog | [They have the default again](../joining/bug-backlog-kept-a-joiner-off-duty.md) |
