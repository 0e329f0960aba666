# A full disk was reported as an unreadable store of blocks

**A validator that started on a full disk could end with `consensus cannot read its store of blocks`.** It now says that the
disk is full, as the runbook promises. Nothing was lost or set aside.

**How it showed.** A tester saw it once, in a fault run of 25 minutes. The message ended in `No space left on device`.

**The cause.** The node told a full disk only by a trial write after the failure. That write passes if room has come back
meanwhile. What freed the room in that run was not traced.

**The fix.** An error or a panic that names a lack of room or of quota now counts as a full disk too. It costs nothing.
Where the engine hides the cause of a failed write, the trial write still decides.

**A full disk is not taken for damage.** Every failed call of the engine is noted. After one, the store is set aside only if a
sector of it fails again and again while the disk works. The engine takes a file whose creation was cut short for a new one.
In a sweep of 32 fillings of a real disk, which left from 0 to 1,100 pages free for a validator, nothing was set aside.

**The tests.** `a_write_that_found_no_room_is_reported_so_though_there_is_room_again` failed without the fix.
`a_store_of_blocks_that_finds_no_room_is_not_taken_for_damaged` guards what already held.
