# Lost votes were excused by a tip that was only in memory

- **Decision.** A start overlooks the loss of a final view's votes only once the archive has synced the tip that shows that view to be final.
- **Main figure.** After a crash, a validator that had lost both files of every view was not marked as blank. No double vote or fork was staged.
- **Status.** Fixed.

**How it showed.** A developer suspected it from the code, and a test confirmed it. Both files of a validator's votes were ruined. It started with
a later tip that its archive had not synced, and crashed. At the next start its tip was the old one, and its disk did not count as
[blank](../../consensus/blank-disks.md). So it vouched for views whose votes it had lost, as only a faulty validator may.

**Cause.** Votes at or below the tip's view are no loss, so a start replaced their files and set no mark. But a node shows a tip before it has
written it. That lasts for one sync, or for as long as the archive fails. The same tip decided which unreadable votes had to be back before a
disk stopped being blank.

**Fix.** In both places `set_aside`, in `consensus/src/damage.rs`, first waits until the archive has synced that tip.

**Cost.** Only a start that finds such a loss, or takes votes back, waits. If the archive cannot take that tip, consensus does not connect to the other
validators until it can. Its engine [would have waited for a tip anyway](bug-old-block-holds-back-the-next-epoch.md#what-remains). No format or message changes.

**Tests.** `lost_votes_are_not_excused_by_a_tip_that_a_crash_takes_away` in `crates/consensus/tests/cluster/main.rs`, and
`they_are_taken_back_only_once_the_tip_is_synced` in `damage/mend/tests.rs`. Each failed without its part of the fix.
