# One validator's QUIC connections could pin 680 MB

**The connections that one validator opens now have room for 25.5 MiB of unread bytes, where they had 272.**

**How it showed.** A review of the code found that each of 17 connections had a receive window of 16 MiB. A peer that leaves out one byte keeps that full,
and quinn may allocate 2.5 times as much. In a test, the state port granted one validator 256 MiB. The same peer could leave up to
24 MB of replies unacknowledged on each connection (read, and not tried).

**Cause.** One window served every use, and was sized for the largest.

**Fix.** `quic/room.rs` sizes both windows by what a connection carries. Requests get 2.5 MiB on six connections of a validator, and 256 KiB on ten more.
The mesh and urgent replies get 8 MiB, and bulk replies 4 MiB, as on TCP.

**Cost.** A connection carries at most its window in a round trip. That was not measured at full size.

**What remains.** The bound is for each validator, so a hundred faulty ones get a hundred times that. So it is with the mesh's queues, where
a third of 300 can tie up 1.5 GB. We considered three totals, and tried the first and the last:

- Windows from one pool of 256 MiB. In a trial of the rooms alone, 50 idle honest validators of 300 used it up, with three connections each. The rest would stay on TCP, which all but stops under loss.
  Fifteen faulty ones could take it all, so we took it out again.
- Closing the connection that holds most: quinn does not say what it holds behind a gap, and an estimate from its counters drifts with every repeated packet.
- One total of 256 MiB on the mesh. In a unit test, 99 of 300 then kept within it, and an honest validator's block was dropped. Smaller shares would do the same, since any validator may have to send a whole block.

**Tests.** `one_validator_may_send_only_eighteen_megabytes_that_nobody_reads`. Expected to fail: `many_validators_together_may_send_only_256_megabytes_that_nobody_reads` and `a_third_of_300_validators_can_have_no_more_held_than_the_total`.
