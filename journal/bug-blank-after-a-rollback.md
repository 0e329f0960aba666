# A crash, a rollback and an upgrade can make a sound validator count as blank

**This is open.** The two files of a view's votes then disagree, which a start takes for damage.

**How it showed.** On a halted chain, two validators were killed when the copy had a record that the engine's file lacked. They ran the
build of `59d6e77` for 15 s, which added another record to the engine's file alone. After the upgrade both marked their disks as blank,
and the chain waited until the fourth validator came back. Twelve rollbacks on a running chain showed nothing.

**Who found it.** A tester who attacked [the copies of votes](bug-wrong-bytes-in-the-votes.md), on `f8f446e`.

**The cause.** Nothing on the disk says that an earlier build has run since the copy was written. To believe the engine's file whenever the
two disagree had let a misdirected write fork the chain, which is worse.

**What is left to try.** A note in the copy's folder of how long each of the engine's files was at this build's last write.

**The test** is `a_crash_a_rollback_and_an_upgrade_leave_no_validator_blank`, which is expected to fail.
