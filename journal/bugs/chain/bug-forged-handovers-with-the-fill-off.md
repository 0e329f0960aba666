# A node with the fill off kept forged handovers

> **Replaced.** See [header-file](../../chain/header-file.md).

**Every node now compares its handovers with those of its peers, whether or not its state is complete.** Before, a node with `fill = false`
kept a list that retired keys had forged, and served it as final, although its peers had the true one.

**Who found it.** A tester, on `ae96608`, with a node that started from a checkpoint and first reached a forger.

**The cause.** [The comparison](bug-what-retired-keys-can-still-do.md#a-forged-handover-stays) waited until the node might fetch old blocks, so that
the fill had the link to itself. A node may do that only once its state is complete, and with the fill off it never is.

**The fix** removes that wait, in `crates/chain/src/history/rival_lists.rs`.

**The cost.** If the set has ever changed, a joiner downloads and checks four lists of handovers several times during its fill, in the background.
If retired keys have leaked, it can also download blocks at up to 4 MB a second beside the fill. We have not timed either.

**The test** is `forgeries::so_does_a_node_whose_state_is_never_complete` in `crates/chain`, which failed without the fix.

**Two planted bugs survived.** `forged-handover-stays` and `made-up-set-stays` turned off only an older way in which a node gives up a forged handover, and
the comparison then made their tests pass. They now turn off the comparison too.
