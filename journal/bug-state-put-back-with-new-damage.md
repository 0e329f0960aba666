# A kept state was put back although it had new bad sectors

A node now reads a kept state before it puts it back, and leaves it alone while it has bad sectors that were not yet
lost when it was kept.

**How it showed.** On ext4 over a failing device, three sectors of a run failed on all four validators. Each
[kept its state](bug-passing-errors-taken-for-bad-sectors.md) of height 7, and went on to height 47 with 97% of the accounts.
Then those sectors recovered, and another went bad for good. Each node put height 7 back, and its replay stood still at
height 8 or 9. The chain halted, and every account gave 503, also after a restart.

**Who found it.** A tester of the disks. It came with the keeping of states for sectors: `015288e` went on making blocks.

**The cause.** Before it put a state back, the node checked one listed sector, the end of the log and the blocks since.
Nothing checked the other sectors, which those blocks need. The state in use had newer versions of their accounts.

**The fix.** `keeper::newly_damaged` reads all files of the kept state from the disk, but for one that was set aside as a
whole. If a sector fails that was not yet lost when the state was kept, the node goes on with the state that it has, and
tries again later. The line `kept` in the list of sectors marks that moment.

A first attempt allowed every sector on the list, and the chain still halted. The state in use met the new bad sector
within seconds and listed it, although blocks had used it before it failed.

**The cost.** Putting a state back takes one more read of all of it, which also drops its files from the page cache. While
it is refused, those reads take up to a fifth of the time. The check cannot tell whether the replay needs a sector, or since
when it has been bad. So one lasting bad sector that was found after the state was kept leaves the recovered accounts
unavailable, unless a peer has them. The list gains one line, which earlier builds skip.

**The tests** are `a_kept_state_is_not_put_back_while_it_has_new_bad_sectors`, which failed without the fix, and
`a_kept_state_is_not_put_back_with_a_new_bad_sector_that_the_node_has_met`, which failed with the first attempt. They are in
`crates/cli/tests/cli/outages.rs`. In the case that first showed it, the chain now goes on with 96% of the accounts. Without
the second fault, all four validators still end whole.

## What remains

The replay can still stand still if a sector fails after the check, or in the file that was set aside, or if bytes have
rotted without a read error.

The full fix is to return to `replaced-HEIGHT` when the replay stands still, as is done for a rewind. That would also make
the refusal needless. It has not been tried yet. The expected failure is `a_kept_state_is_not_put_back_if_it_has_rotted`.
It shows that such a state is put back, and not the halt itself.
