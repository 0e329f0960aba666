# Ranges were lost although one disk and the blocks had all of them

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node that had missed some changes of a range, and had got later ones, could not work that range out. Rot in its log did
this, and so did two jumps in a row. It now searches for the stretch of changes that it has missed, and stores the result
only if that has the range's hash. Later fixes added [any number of stretches](#noting-the-gaps), [older and larger
holes](#older-and-larger-holes), [cells whose division is lost](#a-lost-division), [holes that do not fit in
memory](#holes-that-do-not-fit-in-memory), [gaps that nobody noted](#gaps-that-nobody-noted) and [any number of jumps after
rot](#any-number-of-jumps-after-rot). Two narrow cases [remain](#what-remains).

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
  dropped accounts which no block had touched. See [below](#a-lost-division).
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
That hides one differing leaf in 32,768. But each request draws a new salt, and each node tries again and again, so in a
hole of that size it can only cost one more attempt. In a large one it [did cost more](bug-digest-hid-a-leaf.md).

## A lost division

**How it showed.** A developer found by reading that one lost frame could cost accounts which no block had touched.

**The cause.** The frame that divides a cell gives all its parts anew. If it was lost, and a later frame wrote one part anew, recovery
made the other parts empty. Our first fix, which kept the cell in one piece, held only while the later frames had edits.

**The fix** (`store/tree/index/inherit.rs`) takes the place of that one. If a frame names a part of a cell and does not give all of them,
recovery reads the cell and deals its leaves out to the parts. A part gets the hash of its own leaves, unless the cell had already failed its
check. The cell's file stays until the range is merged, and a read that fails makes the opening fail, so that it can be tried again. An
earlier attempt at this made `stores_that_lost_different_hashes_within_one_part_of_the_crown_complete_each_other` fail and was undone.
This one did too, and the cause was [another bug](bug-digest-hid-a-leaf.md), which that test had escaped by chance.

**The cost** is one read for each such cell, in a recovery from a log with gaps.

**The tests** are `a_part_that_is_written_anew_after_a_lost_division_does_not_cost_the_other_parts` and
`a_read_that_fails_once_does_not_cost_a_cell_whose_division_is_lost`.

## Noting the gaps

**The cause.** Three lost stretches would take n⁶ / 720 guesses, and even two were within reach only for some tens of changes.

**The fix.** Recovery knows which frames and slices are missing, and notes each gap by the block and the key at which it begins and ends
(`store/gap.rs`). The search tries those first. A range that was merged before the rot has the earlier changes all the same, so it also tries
each later start, which takes at most n guesses. A merge ends what a recovery can see. So each gap becomes an empty
file, which stays until the state is complete.

**The cost.** Up to 4,096 empty files of a new kind, which an earlier build ignores.

**The tests** are `three_lost_stretches_in_one_range_are_worked_out_too`, `six_lost_stretches_among_large_blocks_are_worked_out` and
`the_gaps_of_a_log_are_known_after_it_is_merged_and_the_power_is_cut`.

## Older and larger holes

**The cause.** A node looked back over 4,096 blocks from the chain's tip, so a change soon became too old. And it gave a hole up once the
changed hashes did not fit in memory, which happened at about 200,000 changed accounts.

**The fix.** It counts from its own head, always goes back to its oldest gap, and reads 4,096 blocks for every ten minutes that the repair has
stood still. If the hashes do not fit, it forgets the deepest ones and computes them again when it needs them.

**The cost.** The attempts at a hole that cannot be worked out grow longer, up to ten minutes of reading for each pass. They still come
ever more rarely.

**The tests** are `a_hole_is_worked_out_however_old_its_changes_are` and `a_hole_whose_changed_hashes_do_not_fit_in_memory_is_worked_out`.

## A gap that a second start forgot

**How it showed.** A developer saw that a store had no gaps after its second start, although it had merged nothing.

**The cause.** Gaps were saved only before a merge. But a recovery begins at the oldest change that no run has. If the gap had taken just
that change, the opening's first frame moved the beginning past the gap, and the next recovery did not see it.

**The fix.** The opening saves the gaps before it writes a frame. If [that fails](bug-hint-failed-a-start.md) it goes on, and each merge tries again.

**The cost** is up to three more syncs in an opening that finds gaps. **The test** is `a_gap_at_the_beginning_of_the_log_is_known_after_a_second_start`.

## Holes that do not fit in memory

**The cause.** The search stopped reading at a million changes, or after ten minutes. If the genesis sets a fee for accounts, it followed all
ranges in order to tell who had paid that fee. So it could then look back over only 500,000 transfers, however small the hole was.

**The fix** is a third round (`narrow.rs`), which runs only if the search was cut short and has left a hole.

- It follows only the holes' accounts. Two more passes list whom those paid, and find out which of the payees were new (`payees.rs`).
- It halves a hole that is still too large until each part fits. A part works out its inner holes, and gives a hash for the noted gaps, and one for each age that its stale
  accounts may have. Only if those of all parts combine to the hole's hash are the parts stored, each against its own hash.
- It holds no version of the state while it reads, so it needs no limit of ten minutes. It reads for as long as the repair has stood still.

**The cost.** An attempt that fails can take that much longer, on one core. Each part reads the blocks up to four times, or twelve with a fee for accounts,
and so do the first blocks for each half that turns out too large. By calculation it takes up to 450 MB. It has run only in tests, with
the limit of memory scaled down, and has not been timed at full size.

**The tests** are `a_hole_whose_changed_accounts_do_not_fit_in_memory_is_worked_out`, `the_fees_for_new_accounts_are_worked_out_in_a_hole_that_does_not_fit_in_memory`,
`a_hole_of_two_jumps_whose_changes_do_not_fit_in_memory_is_worked_out` and the two whose names begin with `lost_stretches_are_worked_out_although_the_changes`.

## Inner holes that do not fit either

**The cause.** After two jumps, an inner hole can be larger than a part, so that no part could check it against its hash. And if it was
just as large as a part, storing the part's hash replaced its own, and that attempt left the part.

**The fix** (`narrow/inner.rs`) runs once all other tries have failed, in the time that they have left. It takes the large inner holes from the deepest up.
Each lacks the blocks from its age up to the next jump. Its senders' nonces leave few ages, and one pass for each age gives a hash for every
end. The stretch that gives the inner hole's hash is then added in each of its parts, and the outer hole is tried again. As before, nothing is stored
until the parts combine to that hole's hash. Parts that were left get one more try as holes of their own.

**The cost.** An attempt that fails uses more of its time, whose limit is the same. An inner hole without senders takes a pass for each
block that changed it. This too has run only in tests, with the limit of memory scaled down.

**The tests** are `so_is_one_whose_inner_holes_do_not_fit_either`, `large_inner_holes_of_three_jumps_are_worked_out` and
`large_inner_holes_store_nothing_that_the_outer_hash_does_not_bear_out`.

## Any number of jumps after rot

**How it showed.** Two earlier fixes (`db6a2ad` and `e947819`) each added one guess at a large hole, for one jump after rot and for two. A tester could not
confirm the second on real nodes. One node had rotted and had jumped twice, over 624,000 transfers among 150,000 accounts, and the other three had no state. One run
held 11% of the state after 7 minutes, and another 0% after 6. Three jumps failed even in a test.

**The cause.** The data was not gone. We made such disks again, and they stayed at 0% for 17 minutes on busy cores. Then we lifted the limit of time. The guess for two
jumps was right, and took 31 s. But it came last, after 207 s of guesses that could not be right. That attempt was allowed 128 s, and each later one
begins anew, with twice the time.

Those guesses also knew only two ages. They took the height of the first jump from the nonces, and took the noted gaps to be exact.

**The fix** (`layers.rs`, `jumps.rs` and `narrow/jumped.rs`) takes the place of both guesses. It is a fourth round with its own limit of time, and in a store with
noted gaps it runs before the third.

- It works out the inner holes from the deepest up. A guess names the age of a hole's accounts and the height of its hash. An account also lacks
  its last changes before that age, for as long as those lie in a noted gap.
- Both heights are ones from which the store has jumped, and all holes share those. A small hole is cheap to search, and narrows them down for the larger ones.
  So the number of jumps does not matter, and no sender is needed.
- If the noted gaps fail, it takes every block for lost of which another hole has lacked a change. It then tries one stretch of blocks more or less, and last
  gives up to three accounts another age.
- A hole that does not fit in memory is cut into parts. Each gives a hash for every pair of the likeliest heights, and those show what each larger inner hole lacks.

Nothing is stored until the parts combine to the hole's hash, and each part is stored against its own hash.

Our first form of it failed in five of eight stores with one jump. It took a damaged cell to be as new as
the end of the guess that gave its hash, but later ends can give the same hash. A hole now counts as only as new as the last change that it lacked.

**On real nodes** those same disks became whole 197 s after their start, of which 128 s were the wait before the first search. So did disks with three jumps and
627,000 transfers, after 205 s. The node that did the work took at most 690 MB in all. Disks with three jumps, fees and only 47,000 transfers became whole after 46 s, with a
`repair_patience_s` of 20. Without the fix they held 0% after four minutes, so the bug did not take a million changes, as we had said. In each of
those three runs with the fix, 5,000 accounts agreed with a ledger that we had kept from the blocks.

**The cost.** An attempt that fails can take as long again as the repair has stood still, on one core, also in a store that has not rotted. No format changes.

**The tests** are `large_inner_holes_that_rot_left_before_three_jumps_are_worked_out`, which was an expected failure, `a_first_jump_that_no_sender_shows_is_worked_out`,
`rot_and_two_jumps_are_worked_out_before_hopeless_guesses_have_used_up_the_time` and the others beside them in `mend/tests/gaps.rs`. Four of those have noted gaps that are wrong or
missing. Four planted bugs fail these tests.

## Gaps that nobody noted

**The cause.** Three or more stretches were out of reach if an earlier build had merged the log, or if a hole's parts had been merged at different
times between the gaps.

**The fix.** The [list of rewrites](bug-repeated-leaves.md#noting-the-rewrites) gives the height of each run, which ends the second case. For the first,
the search infers the gaps (`marks.rs`). A sender's nonce, a new account's value and each hole that is worked out show of some changes whether they
are lost. A gap cuts through all holes, so only its ends are left to guess, each between two such changes.

We made twelve stores with three stretches of rot and no notes, and gave each the allowance of 5 s. None became whole without the fix, and nine did
with it. The other three had payments only to old accounts, from 19 senders. Two of those got another try with the allowance of 75 s, and one became whole.

**The cost.** A pass that leaves a hole gets a quarter more allowance, and reads that hole's changed cells again for each of up to three sets of gaps.

**The tests** are `three_lost_stretches_that_no_noted_gaps_describe_are_worked_out`, `six_lost_stretches_among_large_blocks_are_worked_out_without_noted_gaps`
and `lost_stretches_are_worked_out_although_a_range_was_merged_piece_by_piece_between_them`.

## One round that was not whole after 62 s

A tester saw that once, with six stretches of 120 KB of rot in every log. Its disks were not kept, so its cause is not known. In 25 more such rounds
on the build before these fixes, the nodes were always whole within 48 s. In 8 on a debug build with them, they were within 39 s. [A full
cell](bug-repeated-leaves.md#a-full-cell) or [a forgotten gap](#a-gap-that-a-second-start-forgot) could have caused it.

## What remains

Each of these loses a range only if it holds for every node, and pooling fails too. [Rot after a jump](bug-rot-after-a-jump.md#what-remains) has an entry of its own.

- No file notes the gaps, as after a merge by an earlier build, three or more stretches are missed, and hardly any account shows where.
  A recipient's balance does not tell whether it has had a payment, so only the hole's hash can judge a guess, and the guesses are too many.
  `lost_stretches_that_neither_files_nor_accounts_show_are_worked_out` is expected to fail.
- The node has jumped after rot, its notes on the gaps are missing or wrong, and a hole that the rot left has over 500,000 changes, so that it does not fit in memory.
  We [infer the gaps](#any-number-of-jumps-after-rot) from the small holes, but only as up to eight stretches of whole blocks. That worked out the stores whose gaps took whole
  blocks, and one of two whose gaps began and ended within blocks. A hole in which such a gap ends needs a guess at the key too, and each guess at a hole of that size
  hashes all its changes. We have built no search for that key. A smaller hole gets up to three exceptions, so it can fail too if more of its accounts lie beyond that key.
  `large_inner_holes_are_worked_out_although_gaps_that_nobody_noted_end_within_blocks` is expected to fail.

An account that has rotted on every disk, and that no block since its making shows from the start, cannot be had by any
code. Only a hash of it is left, and its key alone has 256 unknown bits.
