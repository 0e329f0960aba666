# Ranges were lost although one disk and the blocks had all of them

A node that had missed some changes of a range, and had got later ones, could not work that range out. Rot in its log did
this, and so did two jumps in a row. It now searches for the stretch of changes that it has missed, and stores the result
only if that has the range's hash. Three lost stretches in one range remain open.

**Who found it.** The developers of [pooling](bug-ranges-that-no-disk-could-confirm.md) and of
[mending](bug-changed-cells-lost-after-a-jump.md), who each left one half of it open.

**How it showed.** In two tests that were expected to fail. On real nodes, four validators with 200,000 accounts each lost
60 KB at about the same place of their logs. In two runs they stayed at 3% and 4% of the state, and made empty blocks.
With the fix those same disks became whole, and so did three more such networks, 34 to 36 s after their start with a
`repair_patience_s` of 20. So did two with fees. With a million accounts and 600 KB of rot, four nodes on two cores took
109 s. A first such run was not whole after 120 s, since the holes that came before the first success got no second try
with its hint. They now do.

**The cause.** Pooling needs each account's last change on some disk. Mending takes changes from the blocks, but a
recipient does not show whether it has had a payment already. So it took all stale accounts to be of one age, or tried the
combinations of ages, which double with each recipient.

**The fix** is in `crates/node/src/state/mend/`. It rests on two things that the store had all along.

- *Missed changes lie together.* The log has them by block and then by key, and both rot and a jump take a stretch of that
  order. So `gaps.rs` guesses where a stretch begins and ends, which for n changes takes at most n² / 2 guesses. It tries
  short ones first, and before those the ones near the stretches of the last holes. Then it tries two stretches.
- *Stale state keeps the holes that it had*, each with its hash of that time. A second jump leaves such inner holes, and so
  does a cell that lost one change and got a later one. `search.rs` works them out from the smallest up, each against its
  own hash. That brings their accounts to the age of those around them.

We had planned to note which blocks a log has lost. The search needs no new file, and also helps a disk that has rotted
already. Two smaller causes came to light with it.

- If the lost stretch divided a cell, the next change of one of its parts made recovery divide it into empty cells. That
  dropped accounts which no block had touched. The cell now stays in one piece, and takes the changes of its parts.
- A node mended only if its root had been masked. If later changes had restored every hash, so that its only holes were
  damaged cells, it never tried. It now tries for any hole.

**The cost.** A node whose repair stands still, and whose holes the first round of mending has left, reads up to 4,096
blocks a second time. It then searches on one core. For each second of the standstill, up to ten minutes, a pass may try
20,000 changes of accounts, and it holds a version of the state meanwhile. By calculation it takes up to 400 MB. A node
with under 99% of the state begins only after `repair_patience_s`, which is five minutes. No format changes.

**The tests** are `a_large_hole_whose_stale_accounts_have_different_ages_is_worked_out_too`, and those in
`mend/tests/gaps.rs`. `an_account_that_no_disk_has_whole_does_not_cost_its_range` has moved there from the tests of `sync`,
which have no blocks. Its disks lose the same two changes, but each must now become whole alone, amid busy blocks. Four
planted bugs fail these tests.

## One run that stayed at 99.6%

One of eight earlier runs with rot in the logs stayed at 99.6%, which is one part of the crown. Its disks were not kept,
so its cause is not known. On `015288e` we made 93 runs in which each log rotted in another place, with and without
crashes, cut logs, a lagging node and fees. All became whole within 30 s. One part is just what this bug costs, if rot takes
the same change from every disk, and we found no other way to lose one.

We suspected that pooling sends all peers a digest with the same salt, so that a leaf which it hides is hidden from all.
That hides one differing leaf in 32,768. But each request draws a new salt, and each node tries again and again, so it can
only cost one more attempt.

## What remains

Each of these loses a range only if it holds for every node, and pooling fails too.

- Three or more lost stretches have changes of that range. Trying those would take n⁶ / 720 guesses, and even two
  stretches are within reach only for some tens of changes. `three_lost_stretches_in_one_range_are_worked_out_too` is
  expected to fail. The fix that is left to try is to have recovery note where the log has gaps, and to make that the
  first guess.
- The missed changes are over 4,096 blocks old, or the blocks since made over a million changes in the range. If the
  genesis sets a fee for accounts, that million counts all ranges. The hashes in memory limit a range to about 200,000
  changed accounts.
- A lost stretch divided a cell, and a later block wrote one of its parts anew. The other parts are then dropped.

An account that has rotted on every disk, and that no block since its making shows from the start, cannot be had by any
code. Only a hash of it is left, and its key alone has 256 unknown bits.

## A fix that was undone

`caf6509` had the parts of a cell whose division was lost inherit its leaves, and had recovery note where the log has gaps. That cured the
first and the last case above, unless the node merged its log and restarted first. But it made
`stores_that_lost_different_hashes_within_one_part_of_the_crown_complete_each_other` fail every time: one of two stores that pool their
leaves stayed at 98.4%. We undid it without having found out why, and it is worth another try. The lost division's test,
`a_part_that_is_written_anew_after_a_lost_division_does_not_cost_the_other_parts`, is expected to fail.
