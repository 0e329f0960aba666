# Two seconds of read errors hid every block of the newest file

A write that met a read error copied the file's readable blocks to a new file, and in an outage there were none. The old
file was kept, but nothing read it. A block that the current file lacks is now looked for there too.

**How it showed.** Reads under `data/chain` failed with `EIO` for 2 s on four validators, and then worked again. All gave
503 for the older blocks of that file, also after a restart, although each had them intact in `0000000000.damaged1`.

**Who found it.** A tester of the core, on `13e0537`.

**The cause.** [The repair of a bad sector](bug-bad-sector-in-the-archive.md) took every `EIO` for lasting.

**The fix.** No node can know whether an error will pass, so it no longer has to. It serves such blocks from the replaced
file. They still count as missing, so the nodes fetch them from each other and write them anew, and the old file is not
needed once the history is whole.

**The cost** is a read of a replaced file's table every 10 s, while blocks are not found. At first it was read for each
height, which a tester showed to delay a start by 24 s on a disk that takes 0.1 s to fail.

**The test** is `blocks_that_a_passing_fault_left_in_a_replaced_file_are_still_found`, which failed without the fix.
