# Lost changes that later frames had repeated

Three stretches of rot in every log left half of the state unavailable, although recovery had noted each gap. The [search for missed
changes](bug-missed-changes.md) applied some of them twice. It now allows for the leaves that later frames repeat, and the same disks
become whole in 35 s. One kind of case [remains](#what-remains).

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

## What remains

A part of a divided cell shows no age if its lost changes only paid old accounts, and the log has no later change of it. The search
then takes it to lack them. If such parts lie among cells that do lack theirs, on every node, their range can be lost.
`a_lost_stretch_is_worked_out_if_later_divisions_repeat_only_its_old_accounts` builds such a store, and is expected to fail. No run with
random payments has shown it with the fix. The fix that is left to try is to work out from the sizes of the leaves which block divided each cell, or to
have recovery note that.
