# One failed write left a follower with a hole that it did not report

A block whose write had failed counted as held while it was in memory, and then left the memory unnoticed. Now only the
disk counts, and such a block is written again from memory, or else fetched.

## How it showed

The audit of `59d6e77` failed one write of a follower, as on a disk that is full for a moment. The node lacked that
block until its next start, and said that none was missing. Every stream of payments ended at that height.

## The cause

The failure woke the backfill, which took the block for held because it was among the twelve in memory, set the count to
0, and slept until the next signal. None came.

## The fix

The count is no longer stored, but computed from the archive's inventory whenever it is asked for. Only the tip is left
out, which is shown just before it is written, and not even that after a failed write. Each round of the backfill first
writes the blocks that are only in memory, also on a node that is incomplete or has no peer. A round begins after each
failure, and at least every 30 s.

At first that was not so while a round was still fetching old blocks, which can take days: a new gap was counted, but
waited for the end of the round. Now the newest blocks are looked after every 3 s beside it.

## What it costs

Nothing that we could name.

## The tests

`a_block_whose_write_failed_is_reported_and_written_again_without_any_peer`,
`a_block_that_left_the_memory_unwritten_is_fetched_again` and `a_new_gap_does_not_wait_for_a_long_backfill`.

The second once failed to see exactly 8 blocks missing. It fails the disk by moving the folder, and the scrub, if it ran
just then, rightly counted the older blocks as missing too. Now the scrub is held back until the folder has returned, and
the exact count is taken before that, when no write can change it.
