# A newer file could not be set aside while a state is kept for a bad sector

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node now keeps a state for each file that it sets aside, and gives them up if they are about to fill its disk while f + 1 other
validators are complete. Both bugs kept one node off duty, and lost nothing.

**How it showed.** On ext4 over a failing device, one validator with the fill off had one bad sector in a run, and so
[kept its state](bug-passing-errors-taken-for-bad-sectors.md). 25 s later the sector with the extents of a newer segment
failed too. The node exited 49 times in 40 s with "much of NAME.log is unreadable", although three peers were complete.
Without the first sector it set the segment aside and stayed on duty. `015288e` could set no file aside, and exited too.

**Who found it.** A tester of the disks.

**The cause.** One state was kept at a time, and a file was set aside only if that state had it. A newer file is not in it.

**The fix** is in `node/src/state/aside.rs`. Each further file has its own state kept, as `later-NUMBER-FILE`. The node puts back
the oldest state whose file or sector has recovered. The states after it lack what has recovered, so they are never put back.
They stay as `spare-NUMBER-FILE` until the node is complete. If the file that replaced an unreadable one fails too, the node still stops.

**The cost.** One restart and one set of links for each file. An earlier build neither uses nor deletes the new folders.

**The tests** are `a_newer_file_can_be_set_aside_while_a_state_is_kept_for_sectors` and
`each_file_has_its_own_state_until_an_older_one_is_put_back` in `aside.rs`, and
`a_newer_file_that_was_set_aside_is_used_again_once_it_can_be_read` in `crates/cli`. The run on ext4 has not been repeated.

## The kept state could fill the disk

This came with the keeping of states for sectors. The same tester gave one validator a lasting bad sector, a tight disk
and no fill. Merges replaced its files while the links kept the old ones, and after about 200 s it ended at every start for lack of room,
though three peers were complete. `015288e` ended once, and came back. The node looked at the free room for an anchor, but not for this state.

**The fix.** If the states that it keeps aside [are about to fill the disk](bug-kept-state-deleted-on-a-low-disk.md) and f + 1 other
validators are complete, the node deletes them. A start
asks before its first write, since a full disk would end it there. Without those validators a kept state may be the last copy, and
stays.

**The cost.** Such a start waits up to 4 s for its peers.

**The tests** are `a_state_that_is_kept_for_sectors_is_given_up_when_the_disk_fills_and_peers_are_complete` and
`a_kept_state_that_has_filled_the_disk_is_given_up_at_a_start_only_if_peers_are_complete` in `crates/cli`, and
`a_node_that_is_not_complete_can_give_up_every_kind_of_state` in `aside.rs`.
