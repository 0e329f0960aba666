# One start on an empty disk hid an old snapshot

**A start deleted [the home's note of its last vote](bug-snapshot-beside-a-current-home.md) if its disk lacked that vote.** The note now never falls. Instead, the disk records that it knows of its lack.

**How it showed.** An independent tester (a model) started three validators of four once on empty volumes, and then mounted their snapshots. They made other final blocks at heights that had some.
A review of the code added that a snapshot which was noticed took the note with it too.

**Cause.** The note had to go so that an operator could lift a blank mark, and so that `--abandon-above` could go back to lower rounds. But "this lack is known" is a fact about one disk, and it was kept in the home.

**Fix.** Votes are counted, in one name beside them and in one in `trust/`. A disk with a lower count is marked as blank, and then given a count above the note's. So it passes once its mark is lifted, and no other disk gains by that.
A count goes on rising when an abandonment takes the rounds back. A start that signs nothing leaves the note alone, so the true folder of votes still passes after a start without its mount.

Keeping the note at empty starts alone was rejected unbuilt. It leaves the second snapshot, and needs an exception for the mark of round 0.

**Cost.** See [the snapshot of the last view](bug-snapshot-of-the-last-view.md), which the same change fixed. `441817a2` ignores both names. A disk that was replaced under it after a rollback counts as lost once more at the upgrade.

**Tests.** `old_votes_are_noticed_after_a_start_on_an_empty_disk_and_after_other_old_ones` fails without the fix.
