# Lost changes that later frames had repeated

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

Three stretches of rot in every log left half of the state unavailable, although recovery had noted each gap. The [search for missed
changes](bug-missed-changes.md) applied some of them twice. It now allows for the leaves that later frames repeat, and the same disks
become whole in 35 s. Later fixes [note the rewritten cells](#noting-the-rewrites), and allow for [full ones](#a-full-cell).

**Who found it.** A tester, with four validators and 22,200 transfers, of which 80% made an account.

**How it showed.** Each log lost 120 KB at the same three places. The nodes stayed at 49.9% of the state and were not ready. No answer
was wrong. It was no regression: `de616d2`, which notes no gaps, stood at 25% after 156 s of the same case.

**The cause.** The search took an account to lack each change in a gap, unless a later change of that account, or of its sound cell, had
made up for it. But a frame holds more than the accounts that its block changed.

- A new account takes the place of a leaf, which moves down and is written again with its value of that time. So a damaged cell has some
  of the lost changes, scattered among those that it lacks.
- A cell that is divided is written anew with all its leaves, also in the parts that the block did not change.

The missed changes are then no stretches of the log, so a longer search does not help. One wrong account spoils its hole, which here was a
sixteenth of the state. The earlier tests made too few accounts to show it.

**The fix** is in `crates/node/src/state/mend/evidence.rs`. If the blocks lead from nothing to an account's stored value, that account is
new, and its value tells its age and that of its sound cell. The new accounts also tell which leaf each one displaced, and when. The search
first tries the noted gaps with these corrections. An old account can look like a new one by chance, so the earlier guesses all follow.
As before, nothing is stored unless it has the hole's hash.

**The cost.** A hole with noted gaps takes one more round of guesses, which reads its damaged cells once more. If that round fails, it may
have used half of the allowance that the hole had left. No format changes.

**The test** is `lost_stretches_among_many_new_accounts_are_worked_out`. Its store reaches 25% without the fix, 72% without the displaced
leaves, and 97% without the ages. With the fix, 23 more stores with other seeds or loads became whole.

## Noting the rewrites

**The cause.** A part of a divided cell shows no age if its lost changes only paid old accounts, and the log has no later change of it. The search
took it to lack them.

**The fix.** Recovery sees every cell and run that was written anew after a gap, and lists each with its height (`store/rewrites.rs`). The search first
leaves out the changes that those have. The list is saved with the gaps. It is only a hint, so the guesses without it follow. We did not work the
divisions out from the sizes of the leaves, since they also depend on when the range was merged.

**The cost.** A file of a new kind, of up to 18 MB, which an earlier build ignores. By calculation the list takes up to 50 MB of memory until the
state is complete, and as much again during a search. It has room for a million cells, and any later ones are left to the evidence above.
A list without a limit could use up the memory. The expected failure is `a_rewrite_is_known_after_a_million_others`.

**The tests** are `a_lost_stretch_is_worked_out_if_later_divisions_repeat_only_its_old_accounts`,
`those_divisions_are_known_after_the_log_has_gone_on_and_the_power_is_cut` and `a_wrong_list_of_rewrites_costs_no_range`.

## A full cell

**How it showed.** A developer gave twelve stores six stretches of rot each. One stayed at 91%, and at 94% with ten times the allowance.

**The cause.** If a block's edits do not fit into a cell, the store reads it and tries again with only the leaves that have changed. If those fit, the
displaced leaves are not repeated, and the search wrongly took them to be.

**The fix.** For a small hole, the search also tries each of the last four such blocks without its displaced leaves. That store and 35 others then became whole.

**The cost** is up to four more guesses for such a hole. **The test** is `a_lost_change_is_worked_out_although_a_full_cell_has_not_repeated_its_displaced_leaf`.
