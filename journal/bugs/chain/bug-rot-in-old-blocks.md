# Rot in an old block was never noticed

Nothing read an old block again, so a damaged one was lost with the other copy while every check passed. A node now
reads all its blocks after each start and then twice a day, `kestrel db verify` reads them too, and
`history_blocks_left` is null until a 0 would be true.

## How it showed

The audit of `59d6e77` flipped one bit of block 20. `db verify` said `sound`, and the status said that no block was left
to fetch. The other keeper of the history was retired, and no node served that block again. The audit also read that a
power cut can leave a slot without its record, and that a record whose sync had failed was not written again.

## The cause

A block counted as held if its slot in the file's table was not empty. That is only a claim.

## The fix

The archive keeps an inventory (`chain/archive/inventory.rs`). A block is confirmed only once this process has synced
it, or has read it from the disk. A record whose sync fails becomes a gap, although it still reads back from the page
cache, and is written again in a new place. A scrub (`chain/scrub.rs`) reads the newest blocks first, and then the rest
from a random place. It drops them from the page cache before and after. Consensus is told that a block is held only if
it is confirmed.

One damaged byte also spoilt the whole file of handovers, without which no later block can be verified. There are now
two copies, and the scrub mends one from the other.

Zeros in a file's table look like blocks that were never there. So at first `kestrel db verify` called such a disk sound,
and if they were the newest blocks it did not even count them as missing. It now looks for records that have lost their
slots, and reports them as damage. `zeros_in_a_table_are_reported_as_damage_and_a_gap_or_a_crash_is_not` shows that. A
file that is gone or wiped whole still only counts as missing, and not even that if it was the newest, [until later](../operating/bug-verify-missed-the-newest-files.md).

## What it costs

The scrub reads up to 4 MB a second, after 64 MB without a pause, and takes its turns like other background work. Its
effect on votes was not measured. A terabyte takes three days, for which time after a start `history_blocks_left` is
null unless something is known to be missing. It is also null on a node that is not current. That field was always a
number before. A validator that skips blocks after a start first reads up to 64 of its own. The folder has one more
file, `handovers-copy-v1`, which older builds ignore.

## The tests

`rot_in_an_old_block_is_reported_and_repaired_although_nobody_reads_it` and the tests beside it,
`a_record_whose_sync_failed_is_a_gap_until_it_is_written_again`, `a_slot_without_its_record_is_never_confirmed`, and
`a_disk_is_checked_and_replaced_without_the_loss_of_a_block`. No test shows that the page cache is bypassed. By
hand, we saw that the tests which check a file just written read from the device, and that those which only get a block
do not.
