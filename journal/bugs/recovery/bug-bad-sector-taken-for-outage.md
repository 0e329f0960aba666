# One bad sector kept a node from starting, or took it off duty

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [seals](../../recovery/seals.md).

[Telling an outage from a bad sector](bug-outage-taken-for-lost-state.md) brought three faults of its own. None lost data.

**How it showed.** On ext4, on a device with lasting bad sectors:

1. One bad sector among the extents of a segment of the log makes the whole segment unreadable. Every start ended with
   an error, although the runs could be read.
2. With 64 KB bad in a run, a validator made 12,000 failed reads and was whole after 34 s or more, where it had taken
   4 s. With one sector that took 0.1 s to fail, it did not sign for 38 s.
3. After an outage, the state was read without io_uring until the next restart.

**Who found it.** A tester of the core, on `e69ea2a`.

**The causes.** The store took a file that fails everywhere for more than one sector can do. It remembered only the last
bytes that it had lost, so each cell of a sector paid for nine reads and 0.2 s, each time. And it took a file's error
for a failure of the ring.

**The fixes.**

1. The node [keeps its state aside](#keeping-the-state-aside), and goes on without that file.
2. An open file remembers the sectors that have failed all their reads. A read that covers one is still made once, in
   case the sector works again, and is lost at once if it fails. Threads take turns to try the sectors of a file.
3. A ring stops before a read that gives the file's own error, waits for its other reads, and stays in use.

**The tests** of the last two are `a_bad_sector_is_tried_once_for_all_of_its_cells` and
`an_error_of_a_file_leaves_the_ring_in_use` in `crates/store`. Each failed without its fix.

## Keeping the state aside

We first had the store ask the file system where a place is (`lseek` with `SEEK_DATA`), and give the file up if that
failed too while the runs could be read. A second tester then failed that one sector for 2 s on all four validators. Each
deleted its sound segment, and the state was lost, so we undid that. No test of the disk can tell damage from an error
that will pass. So the node now guesses, in a way that it can take back.

1. If half of the control reads of one file fail and those of most other runs work, the store leaves the empty file
   `NAME.unreadable`, and the read fails as before. For a segment, the file system must also have lost its extents.
2. The node starts itself again. If the file still fails so, it makes hard links to all files of the store in
   `unread-NAME`. Only then does it replace the file by a copy with zeros for the bad sectors, which is rot like any other.
3. It searches all cells for damage, and keeps every block. Once it is complete and as far on as its blocks were, it
   deletes the links. A file that is still unreadable moves to `damaged/`. We read that ext4 counts the deletion of a
   file with lost extents as an error of the file system, and did not try it.
4. Until then, unless f + 1 other validators are complete, it tries the file every 2 s. If that can be read, the node
   starts itself again and puts the whole kept state back, so it is where it would be had it stayed down. The state that it
   had meanwhile stays in `replaced-HEIGHT` until it is complete at that height.

The whole state is kept because one file cannot be put back alone. Later frames are built on the tree without it.

On ext4 over a failing device, with the log's extents failing on all four validators for 2 s or for 20 s, each set its
state aside, put it back within 2 s of the fault's end, and was whole. With the sector bad for good on one validator, that
was whole after 3 s. So was one with 256 KB of a run bad, after the 10 s for which a running node bears a read error.

**The cost.** Up to two more copies of the state on disk, and all blocks whatever `history_blocks` says, until the node is
complete. One restart, and another to put the state back, after which the node executes the blocks since or jumps.
The start that replaces the file tries each of its sectors once, which can take minutes on a device that is slow to fail.
It needs room for that file, and hard links. No format changes: an earlier build ignores the new names, but does not put
the state back.

**The tests** are in `crates/cli/tests/cli/outages.rs`:
`a_segment_whose_map_is_lost_is_given_up_only_while_the_runs_can_be_read`,
`a_run_of_which_over_half_stays_unreadable_counts_as_damaged` and
`a_file_that_every_validator_has_set_aside_is_used_again_once_it_can_be_read`. Each failed without the fix.

## Several files at once

At first all other runs had to work, so two runs that stayed unreadable ended every start. Now more of them must work than fail.
The node sets the files aside one after another, and [keeps a state for each](bug-second-fault-while-a-state-is-kept.md). The
first of those has them all. The cost is that more outages of a part of a disk lead to restarts and to fetching, where the node had stopped.
The test is `two_runs_of_four_are_set_aside_and_used_again_once_they_can_be_read`.

## What remains

If over half of the runs fail, or every sector of a segment or of a small state's only run does, the node stops and gives up
nothing, as in an outage. The expected failure is `two_runs_that_stay_unreadable_count_as_damaged`, whose state has no other run. To set
all runs aside would contradict `read_errors_cost_nothing_at_a_start_or_in_a_check`, in which the same reads fail and the node must stop. It also stops if a
file [cannot be opened](bug-bad-inode-in-the-state.md).
