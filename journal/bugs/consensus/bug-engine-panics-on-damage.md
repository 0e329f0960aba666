# The consensus engine panics on a damaged file

> **Replaced.** The design that this entry describes is gone, or most of it. See [The vote log](../../consensus/vote-log.md).

Replaced by [vote-log](../../consensus/vote-log.md).

The list of promises says that no damaged file makes a node panic. The engine did so at a start. Each start now reads the
engine's files first, and mends them or sets them aside. Damage that comes later leads to another such start.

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

## Damage while the node runs

A check at the start cannot see damage that comes after it. The engine panicked, and the node replaced its process.

**The fix,** in `consensus/files/alarm.rs`. All of the engine's calls pass through the node. Once the start has checked the files, three
things raise an alarm: a file that does not open for its contents, a read that fails, and a block or certificate with a wrong checksum.
That call then never returns, so the engine signs nothing that rests on it. Consensus starts again within the process, as it does when the
clock is set back, and that start deals with the damage. The API and the state port stay up.

**The limits.** A fourth alarm within a minute is not raised, so that a bad disk cannot make a loop. And the engine reads its journals and
its indexes once more just after the check, with no alarm for their checksums. In both cases the old way remains: the panic is caught,
and the process replaces itself. A write that fails still ends the node with an error, also if its file was deleted.

**The same case afterwards.** One validator of four was restarted 118 times, each time with up to three files of consensus flipped, zeroed,
cut or deleted, and every fourth time with more such damage while it ran. It never panicked, and none of that damage raised the alarm. Twice
it ended with an error, when the engine deleted an old view's file that was gone already. That is no error now, as
`an_old_file_that_has_vanished_can_still_be_removed` shows.

**The cost.** A block that is read from the store has its checksum computed twice. No format changes.

**The tests** are `a_file_of_consensus_that_is_damaged_while_the_node_runs_causes_no_panic`, and in `crates/consensus`
`no_damage_to_a_store_that_is_open_reaches_the_engine`. Both failed without the fix.
