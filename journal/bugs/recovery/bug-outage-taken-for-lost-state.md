# Half a second of read errors destroyed the whole state

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

The store took every `EIO` for lost bytes, and gave them up for good. Now bytes are lost only if they fail nine reads
while other places of the disk can be read. An outage of any length fails reads or stops the node, and costs no data.

**How it showed.** On four validators under load, reads under `data/state` failed with `EIO` for 0.5 s, as they may on
shared storage. No byte was harmed. Each node went from the whole state to 0.2% of it, and stayed there.

**Who found it.** A tester of the core, on `13e0537`.

**The cause.** The first failed read started the search through all cells, which ran while the fault lasted, and each
cell became a hole. A start took segments and runs for lost in the same way, and so did a merge and `db verify`.

**The fix** is where all of those read, in `disk/folder/outage.rs`. A read that fails as on a bad sector is made eight
more times, 25 ms apart. Before and after each, *control reads* go past the page cache to eight places of the same file
and to about eight places of the runs. If four of them fail, or all in a very small store, the read ends with an error
like any other. So a start or a command ends, and a running node stops after 10 s at the latest. A synced segment of the
log of which no sector can be read gives an error too, [unless a bad sector explains it](bug-bad-sector-taken-for-outage.md).

The rule counts no time and no total of losses. A node that is restarted again and again would wear either down.

What a sync has failed to write [can be unreadable on a disk that works](bug-failed-sync-forgotten.md). So only runs
vouch for other files, and a segment or the unsynced cells of a heap are no control for themselves.

**The cost.** The first read of a bad sector takes 0.2 s longer, and more on a device that is slow to fail. [Without direct reads](bug-cached-copy-dropped.md) it also drops up to
nine files from the page cache. Nothing tells a file of which about half stays unreadable from an outage. One such file is
[set aside](bug-bad-sector-taken-for-outage.md#keeping-the-state-aside), and more need an operator. No format changes.

An error that is confined to a few sectors and lasts over 0.2 s still counts as bad sectors. What they held is fetched
again, or [taken from them if they recover](bug-passing-errors-taken-for-bad-sectors.md).

**The tests** are in `crates/cli/tests/cli/outages.rs`. `a_node_stops_rather_than_give_up_a_state_that_it_cannot_read`
and `read_errors_cost_nothing_at_a_start_or_in_a_check` failed without the fix.
