# A wiped set began again from its handover

> **Replaced.** See [newcomers](../../consensus/newcomers.md).

A new set may still be mostly blank, but no longer if n - 2f members of the old set are blank in it. Those are no newcomers: they have
lost their disks, and more of them than any promise allows.

**How it showed.** Four validators added a fifth. One was stopped on the old set's last block, and the others made nine more. Those four
were wiped, and all were started. The chain went on by itself from the handover, and about 400 final transfers were gone. The runbook
had said that it stays halted with fewer than f + 1 disks.

**Who found it.** A tester of the runbook.

**The cause.** For a set that has made no block, [one member that is not blank is enough](../../consensus/blank-disks.md#the-rule) if all answer. That is
meant for newcomers, but it did not ask who was one.

**The fix.** The tally counts the blank members that were in the set before. From n - 2f of them, by the old set's n and f, it needs f + 1
disks as at any other height. To refuse at the first would halt a change during which one old member was wiped, which must work. A liar
gains nothing, since it could already block that rule by silence. The model check keeps the laxer rule.

**The cost.** If so many old members are wiped just as a mostly blank set starts, the chain waits for [an operator's
decision](../../../docs/disasters.md#restart-a-halted-chain). No format changes.

**The tests** are `wiped_members_of_the_old_set_do_not_pass_for_newcomers` and
`a_new_set_of_blank_newcomers_starts_though_one_old_member_was_wiped` in `crates/chain`.

## What remains

If few old members stay, as when three of four are replaced at once, the newcomers can make blocks without them. Once wiped, they have the
same disks and send the same messages as newcomers that have yet to start, so no rule can stop the one and let the other go on. The test is
`newcomers_that_have_made_blocks_and_are_wiped_do_not_begin_again`, which is expected to fail. A node that starts from a checkpoint of the new
set also applies the old rule, until it has fetched the earlier handovers.
