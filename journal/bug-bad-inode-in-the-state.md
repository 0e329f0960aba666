# One bad inode among the files of the state ended every start

A node now moves such a state to `data/state.damaged1` and fetches it again, provided that f + 1 other validators are complete.

**How it showed.** If a run of the state could not be opened, each start ended with the system's error, although peers were complete. Nothing was lost.

**Who found it.** A developer, while making the node [set unreadable files aside](bug-bad-sector-taken-for-outage.md).

**The cause.** The node gives up a file only once it has kept a link to it, in case the error passes. To link, rename or remove
a file all need its inode.

**The fix.** As [for the votes](bug-bad-inode-in-the-votes.md), the whole folder is moved aside if a file's inode fails for half a second while the
rest of the disk works. Nothing is deleted, but only an operator brings that folder back. An error that passes may strike every validator, so the
node first asks whether f + 1 others are complete at its newest block. If not, the start ends as before, and the next one asks again.

**The cost.** The node fetches the whole state for one bad file, and the old folder takes its room until an operator deletes it. Each start
examines every file of the state.

**The tests** are `a_file_of_the_state_that_cannot_be_opened_ends_no_start`, which was an expected failure and now waits for the peers first, and
`a_state_with_such_a_file_stays_while_too_few_others_are_complete`, in `crates/cli`.

## What remains

The start still ends if `data/state.damaged1` exists, so that a disk which goes on failing is not filled with such folders. So it does if `data/state` is a
link or a mount point, since the new state would land on another disk. Check the file system, or run `kestrel db reset` if other nodes are complete.
The expected failure is `nor_does_a_second_such_file`.
