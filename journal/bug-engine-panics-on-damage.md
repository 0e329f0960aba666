# The consensus engine panics on a damaged file

The list of promises says that no damaged file makes a node panic. The engine did so at a start. Each start now reads the
engine's files first, and mends them or sets them aside. Damage that the engine meets later still makes it panic.

**How it showed.** In all five damages of `data/consensus` in three checks from outside, the log had a panic. The node
ran again 0.15 s later, under the same process id, and voted within seconds.

**Who found it.** The tester who checked the list of promises, on `13e0537`.

**The cause.** The engine is a library that panics where it could return an error, and a release build cannot unwind.

**The fix.** The journals are [compared with their copies](bug-wrong-bytes-in-the-votes.md). The store of recent blocks is
opened and read whole through the library's own storage types, which do return errors (`read_store` in
`consensus/blocks/start.rs`). An error counts as damage by [the same rule as before](bug-passing-error-cost-the-votes.md).
Any other ends the start with a message, and no longer with a panic.

**The cost.** Each start reads the store once more. That is the blocks of the last few dozen views, and more in a long halt.

**The tests.** `a_damaged_file_of_consensus_is_set_aside_without_a_panic` failed without the fix. The four tests in `rot.rs`
that damage the store or a journal on three validators now also refuse a panic.

## What is open

A check at the start cannot see damage that comes after it. The engine checks a block's checksum above the layer at which the
node sees its reads, so only a change to the library can turn that panic into an error. The node replaces its process, and
that start deals with the damage. The test is `a_file_of_consensus_that_is_damaged_while_the_node_runs_causes_no_panic`,
which is expected to fail.
