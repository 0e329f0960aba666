# A fill asked for more than its room

**A fill still ran a small disk full, because replies on their way did not count against [its allowance](bug-fill-ran-the-disk-full.md).** Now it asks only for what fits.

**How it showed.** An independent tester (a model) tried the first fix on small disks. A blank validator ended on a full disk 5 to 10 s after its start in 5 of 5 runs, with the three disks below.

**Cause.** Room was spent when a reply came, and a whole window went out while one byte was left. A window can be 160 MB, and a small disk's reserve is 8 MiB.
The first fix had shown this, as a joiner that stopped 19 MB below its reserve, and we had not followed it up. Its test asked only that the fill stops, and not where.

**Fix.** Every chunk that is not yet stored counts as the largest one, 512 KiB, and another goes only if it fits too. With none expected, one always goes, so the allowance is used up and renewed.
Spending an estimate when a request is sent lost on reasoning: each look at the disk replaces the allowance, and would forget what is on its way.

| Disk, MiB | Free at the start | Reserve | Free when the fill waits | After 45 s |
|---|---|---|---|---|
| 200 | 30 | 8 | 7 | 4 |
| 500 | 60 | 12.5 | 12 | 9 |
| 1,000 | 120 | 25 | 24 | 21 |

Each is one run, in which the node went on voting. It goes on writing too, so the reserve only gives its operator time.

**Elsewhere.** A review of the code found that a roll stored 16 chunks at once, up to 12 MB, whatever was left. It now ends its batch with the chunk that uses up the room, and stops there.
A fetch of old blocks asks for room before it writes each reply, so it needed no change.

**Cost.** Chunks are usually 150 KB, so by reasoning the largest window narrows once under 1.1 GB is free beyond the reserve. We did not measure that.

**Tests.** `a_fill_asks_for_no_more_than_fits_in_its_room`, in which the fill took 5.6 MB of 4.2 without the fix, and `a_roll_stops_with_the_chunk_that_uses_up_its_room`.
