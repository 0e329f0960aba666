# A backup counted its retries in blocks, so a halt stopped it for good

**`db backup --follow` could hold every block of a halted chain, and yet restore only an old height.**
It now works out at each step what the folder restores, and retries, warns and gives up by time.

**How it showed.** An independent tester (a model) kept a node away for 45 blocks, and brought it back during a halt (B9). The folder got all
52 blocks, and still said `height-7` after 90 s.

**Cause.** The node's jump left a gap, at which the backup forgot which pieces it had verified. Its next try was due 30 blocks later.

**Fix.** Three variables said when the state was due, and this bug and [the next](bug-backup-forgot-its-retry.md) were two of their combinations. They are gone.
A pass keeps its verified pieces for its hour, and each step asks whether those and the blocks lead to the top. So a gap that closes needs no new copy of the state.

- A folder that is behind says so after 2 s and then each minute, and tries failed pieces again every 5 s. After ten minutes in which neither its height, its
  share of the state nor its blocks have gained, the command ends with 1. Those times were chosen, not measured.
- The height also rises up to a gap, and while the hourly pass copies the state.
- A node that is down or halted has nothing more to give, so that only causes a warning each minute.
- From the tester's leads: the node's blocks were listed before its top was found, so a block in between looked like a gap. No test forces that race.
  And the top block could be in the folder without its certificate, which no restore would have accepted.

**Cost.** A backup of a node that stays incomplete now ends, and takes no more blocks until it is started again.

**Tests.** `a_following_backup_is_level_once_a_gap_has_closed_although_no_block_comes`,
`a_backup_gains_what_is_below_a_gap_and_fails_if_it_gets_no_further` and `the_last_block_gains_its_certificate`.
