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
| `fates` was bounded by `history_blocks`, and P26 was not | The known gaps of [the promises](../../docs/promises.md#known-gaps) say so |

These are not restored yet:

- Six scenarios lower the limit on blocks, and so hide a slow join behind a backlog.
- `power-cut-and-rot` waits before its audit, and so hides the known gap in P7.
- Nothing checks roots independently at the real size.
- No test demands the whole history of the follower that brings an old snapshot.
