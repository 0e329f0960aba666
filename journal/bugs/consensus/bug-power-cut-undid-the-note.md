# A snapshot that lacked one vote passed after a power cut

**A vote left before [its note](bug-snapshot-of-the-last-view.md) was synced.** If the home and the votes are on different file systems, it now waits for that sync.

**Who found it.** It was the known remainder of that fix, and had only been read. We held up the syncs of `trust/` on a validator that the chain needed, and it voted for nine more blocks.
So on a slow disk a power cut could undo the notes of many votes, and not only of the last.

**Cause.** A thread synced the note, so that a view would take three syncs in a row and not five.

**Fix.** The thread is gone. Syncing the note beside the log is still no option, since a power cut could then leave the note ahead on every validator.

**Cost.** Two more syncs in a row for each view, on the home's disk, which must now be quick too. A home on one file system pays nothing. We did not measure it.

**Test.** `no_vote_leaves_before_its_note_on_another_disk_is_durable` fails without the fix. It cuts no power.
