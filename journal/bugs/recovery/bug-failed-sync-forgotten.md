# A failed sync was forgotten at the next start

After a failed sync, Linux keeps the pages readable and never writes them. The next start read them, and took them for
durable. Now a start drops the end of the log, its heaps and the journal of votes from the page cache before it reads them.

**How it showed.** One sync of the log failed on each of four validators. Each stopped, was restarted, and said that it
was complete. After a clean reboot 25 blocks later, all had lost the same 13 to 39% of the state. It was first seen with
a model of the cache, and then on ext4, on a thin device that was full for a moment.

**Who found it.** A tester of the core, on `13e0537`.

**The cause.** `Log::open` read what came after the last known sync, and synced the files. That sync succeeds without
writing those pages. Later frames built on them, and said that they were durable.

**The fix.** Each such file is first dropped from the cache. That leaves the pages that still have to be written, and the
sync that follows writes them or fails the start. A frame that the disk lacks now ends the log as after a power cut, and
its block is executed again. The same case on ext4 then lost nothing. A start [has since come to drop](bug-cached-copy-dropped.md)
only what it cannot see on the device.

On that ext4 the bytes of a failed sync gave `EIO` until the next mount. At the end of the log that counts as torn, and
not as [an outage](bug-outage-taken-for-lost-state.md).

| Other files | After a failed sync |
|---|---|
| Runs, tables of the index, checkpoints and marks | They are written as drafts, and get no name |
| Voted blocks | The file is written whole again before any vote |
| The archive | It already reads what an earlier process wrote from the disk |
| The engine's journal of votes | It is now dropped from the cache too. The engine asks for that as it writes, which only newer kernels obey |
| The engine's recent blocks and certificates | They are left alone, since the voted blocks and the archive have what must last |

If a failed sync leaves any file of the engine unreadable, as on that ext4, it cannot be told from one with a bad sector.
The node then [gives up the damaged part](../consensus/bug-damaged-blocks-cost-the-votes.md), and keeps its other votes.

**The cost.** A start reads the last segments of the log from the disk, and the cells of its last heaps when they are next
needed. No format changes. Only Linux is asked to drop pages.

**The tests.** `what_a_failed_sync_left_in_the_cache_is_not_taken_for_durable` in `crates/store` fails each sync in turn on
the simulated disk, which now keeps such bytes as Linux does. In `crates/cli`,
`a_start_reads_the_votes_and_the_end_of_the_log_from_the_disk` checks that a real node asks the kernel. Both failed
without the fix.
