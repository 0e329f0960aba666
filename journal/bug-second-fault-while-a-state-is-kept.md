# A newer file cannot be set aside while a state is kept for a bad sector

This bug is open. It keeps one node off duty, and loses nothing.

**How it showed.** On ext4 over a failing device, one validator with the fill off had one bad sector in a run, and so
[kept its state](bug-passing-errors-taken-for-bad-sectors.md). 25 s later the sector with the extents of a newer segment
failed too. The node exited 49 times in 40 s with "much of NAME.log is unreadable", although three peers were complete.
Without the first sector it set the segment aside and stayed on duty. `015288e` could set no file aside, and exited too.

**Who found it.** A tester of the disks.

**The cause.** One state is kept at a time, and `has_room_for` in `node/src/state/aside.rs` sets a file aside only if that
state has it. A newer file is not in it. The hour after which the kept state would be deleted begins again at each start.

**No fix has been tried yet.** The node could keep a second state, or give up the first if f + 1 other validators are
complete. Until then, if other nodes are complete, run `kestrel db reset` or replace the disk.

**The test** is `a_newer_file_can_be_set_aside_while_a_state_is_kept_for_sectors` in `aside.rs`, an expected failure.

## The kept state can fill the disk

This is open too, and came with the keeping of states for sectors. The same tester gave one validator a lasting bad sector, a tight disk
and no fill. Merges replaced its files while the links kept the old ones, and after about 200 s it ended at every start for lack of room,
though three peers were complete. `015288e` ended once, and came back. The node looks at the free room for an anchor, but not for this state,
and its hour begins again at each start. No fix has been tried. The expected failure is
`a_state_that_is_kept_for_sectors_is_given_up_when_the_disk_fills_and_peers_are_complete`.
