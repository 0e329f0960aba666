# Records out of order overflowed the stack

**The check of whether a frame divides a cell went down for ever if the frame's records were not in order.** It now stops at the depth of a
key.

**How it showed.** The fuzz target `store_frame` crashed. No node writes such a frame, and damage would fail its checksum first.

**Who found it.** A run of the suite on `8d6352f`. The bug came with the fix for [lost divisions](bug-missed-changes.md).

**The cost.** None.

**The test.** The fixed inputs of `store_frame` in `cargo xtask fuzz --replay`.
