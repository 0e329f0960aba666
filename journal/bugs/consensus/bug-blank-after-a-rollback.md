# A crash, a rollback and an upgrade made a sound validator count as blank

> **Replaced.** See [vote-log](../../consensus/vote-log.md).

The two files of a view's votes then disagreed, which a start took for damage. It now recognises that case, unless a `finalize` is at stake.

**How it showed.** On a halted chain, two validators were killed when the copy had a record that the engine's file lacked. They ran the
build of `59d6e77` for 15 s, which added another record to the engine's file alone. After the upgrade both marked their disks as blank,
and the chain waited until the fourth validator came back. Twelve rollbacks on a running chain showed nothing.

**Who found it.** A tester who attacked [the copies of votes](bug-wrong-bytes-in-the-votes.md), on `f8f446e`.

**The cause.** Nothing on the disk says that an earlier build has run since the copy was written. To believe the engine's file whenever the
two disagree had let a misdirected write fork the chain, which is worse.

**The fix,** in `damage/mend.rs`. A start believes the engine's file, and does not mark the disk, if all of this holds:

- Both files are whole, and hold only records of their view.
- They differ only in the copy's last write, which is all that a crash can keep from the engine's file.
- That write has no `finalize` that the engine's file lacks.

The last condition makes the rule safe also where damage only looks like a rollback. [The fence](../../consensus/double-signing.md) lets no process sign a
`notarize` or a `finalize` in a view that an earlier one may have entered. It may sign a `nullify`, which conflicts only with a `finalize`.

**What must stay as it is.** If only the copy has a `finalize`, the validator still counts as blank, as any does whose votes may be
damaged. The same bytes are left if it sent that vote, and the earlier build dropped it for a flipped bit and timed the view out.
Vouching for that timeout could fork the chain. A note of each file's length would tell the two apart only if it were synced after both files and
before the vote left, which is one more sync in a row for every vote.

**The cost.** The node knows how the engine's record of a `finalize` begins. No format changes.

**The tests** are `a_crash_a_rollback_and_an_upgrade_leave_no_validator_blank`, which failed without the fix, and the two after it.
