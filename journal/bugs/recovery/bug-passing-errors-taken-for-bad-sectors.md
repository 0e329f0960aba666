# Sectors that failed for some seconds were given up for good

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node now keeps its state as hard links before it goes on without any sector, and puts that state back if a sector
recovers and is needed. So it no longer costs data to mistake a passing read error for a lasting one.

**How it showed.** On ext4 over a failing device, with the same fault on all four validators, and no byte harmed:

1. The sector with the extents of a segment of the log failed for 8 or 14 s at a start, and recovered while the segment
   was being read. Or 60 to 90% of a segment failed for 4 s. Every node lost the whole state. A fault of 45 s cost nothing.
2. 30% of a run failed for 15 s. Or 60% did, and then only 30%. Some accounts were lost.

**Who found it.** A tester of the disks, on `42aeb19`.

**The cause.** The store guesses whether an error will last. Two earlier fixes
[improved that guess](bug-outage-taken-for-lost-state.md), and made it [reversible for a whole
file](bug-bad-sector-taken-for-outage.md#keeping-the-state-aside). But the guess "these are a few bad sectors" was still
final. Later frames were built on the loss, so the sectors were of no use once they worked again.

**The fix** adds no rule about when to guess. It is in `store/src/disk/folder/keeper.rs`.

1. Every read that counts as lost is noted, in the one place through which all of them pass.
2. Before the store writes its next frame, and before an opening deletes or merges anything, it links its files into
   `unread-sectors` and lists the sectors there. The next frame begins a new segment, so the kept state is the one that
   a crash at that moment would have left. The node does not stop for this.
3. While a state is kept, later losses only add to its list, and the node keeps all blocks.
4. Once the node is complete, it deletes the links. Until then, unless f + 1 other validators are complete, it tries up to
   eight entries of the list every 2 s. If one can be read, it starts itself again and puts the kept state back. Should
   other sectors still fail, the state is kept again for those. It does not put back a state with
   [bad sectors that were not yet lost when it was kept](bug-state-put-back-with-new-damage.md).

A node that never becomes complete, as with the fill off, deletes the links only [when they are about to fill its disk](bug-kept-state-deleted-on-a-low-disk.md), if f + 1 validators are complete.

The same runs showed two smaller faults, which are fixed too. The folder `unread-NAME.run` was taken for a run, so the next
bad sector ended the node with "Is a directory". And what a full disk or a crash left of a replacement or of a kept state
was never deleted, and could take the last room. Each start now deletes it.

**The cost.** A bad sector costs one link for each file of the state and three syncs, during which no block is stored.
Until the node is complete again, files that it would have deleted stay, and so do all blocks. On a disk with no room
for one folder and the list, it stops rather than give the sector up. Where few validators are complete, each recovery of
sectors costs a restart. No format changes: an earlier build does not put that state back.

**The tests** are `most_of_a_segment_that_every_validator_has_given_up_is_used_again_once_it_can_be_read` and
`one_sector_that_every_validator_has_given_up_is_used_again_once_it_can_be_read` in `crates/cli/tests/cli/outages.rs`, and
for the smaller faults `a_folder_is_no_control_whatever_its_name` and `a_start_deletes_what_a_crash_left_unfinished`.

Each failed without its fix. On ext4 over a failing device, all four validators now end whole in each of the cases above.
So they did with a fault that came and went, with kills, and with power cuts. One validator with lasting bad sectors was
repaired by its peers as before.

**What is not covered.** If no hard link can be made, the node [stops](bug-state-given-up-without-links.md). And only the oldest
state is kept, so while a node is still fetching what one lasting fault took, a second one in a newer file does not bring
that state back.
