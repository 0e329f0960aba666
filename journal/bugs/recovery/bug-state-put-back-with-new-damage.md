# A kept state was put back although it had new bad sectors

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node now reads a kept state before it puts it back, and leaves it alone while it has bad sectors that were not yet
lost when it was kept. If the replay stands still all the same, it [returns to the state that worked](#returning-to-the-state-that-worked).

**How it showed.** On ext4 over a failing device, three sectors of a run failed on all four validators. Each
[kept its state](bug-passing-errors-taken-for-bad-sectors.md) of height 7, and went on to height 47 with 97% of the accounts.
Then those sectors recovered, and another went bad for good. Each node put height 7 back, and its replay stood still at
height 8 or 9. The chain halted, and every account gave 503, also after a restart.

**Who found it.** A tester of the disks. It came with the keeping of states for sectors: `015288e` went on making blocks.

**The cause.** Before it put a state back, the node checked one listed sector, the end of the log and the blocks since.
Nothing checked the other sectors, which those blocks need. The state in use had newer versions of their accounts.

**The fix.** `keeper::newly_damaged` reads all files of the kept state from the disk, but for one that was set aside as a
whole. If a sector fails that was not yet lost when the state was kept, the node goes on with the state that it has, and
tries again later. The line `kept` in the list of sectors marks that moment.

A first attempt allowed every sector on the list, and the chain still halted. The state in use met the new bad sector
within seconds and listed it, although blocks had used it before it failed.

**The cost.** Putting a state back takes one more read of all of it, which [without direct reads](bug-cached-copy-dropped.md) also drops its files from the page cache. While
it is refused, those reads take up to a fifth of the time. The check cannot tell whether the replay needs a sector, or since
when it has been bad. So one lasting bad sector that was found after the state was kept leaves the recovered accounts
unavailable, unless a peer has them. The list gains one line, which earlier builds skip.

**The tests** are `a_kept_state_is_not_put_back_while_it_has_new_bad_sectors`, which failed without the fix, and
`a_kept_state_is_not_put_back_with_a_new_bad_sector_that_the_node_has_met`, which failed with the first attempt. They are in
`crates/cli/tests/cli/outages.rs`. In the case that first showed it, the chain now goes on with 96% of the accounts. Without
the second fault, all four validators still end whole.

## Returning to the state that worked

That check sees neither rot nor a sector that fails after it. The chain then halted, although each validator still had the
state that worked in `replaced-HEIGHT`.

**The fix** is in `node/src/state/fallback.rs`. If the head and the share that is held stand still for two minutes below
the height of a replaced state, the node starts itself again with that state. After one minute it would have jumped if any
peer served the newest state. So often only the first validator returns, and the others jump and fetch from it.

The state that stood still may have accounts that no other has. It stays as `unread-stalled`, unless a state is kept for
its sectors already. If the node stays incomplete and few others are complete, it is tried again after 30 to 60 minutes.
That time is random, so that the other validators serve the newest state meanwhile. All these times follow `repair_patience_s`.

A developer found two more faults on the way. When states were put back several times in a row, only the first and the last
replaced state stayed, and the one that worked could be between them. The one that is furthest on now stays too. And, as a tester had
suspected, a kept state could hold a request for a rewind, and so came back rewound. That request is now left out. An anchor does no harm, and stays.

**The cost.** Payments stop for those two minutes, and again at each later try if no peer then serves the newest state, as on a
chain with one validator. One more state can stay on the disk.

**The tests** are `the_chain_goes_on_if_the_state_that_all_have_put_back_has_rotted` and
`a_state_that_was_put_back_in_vain_is_tried_again`, and in `aside.rs` `the_state_that_is_furthest_on_outlasts_repeated_attempts` and
`a_state_that_was_kept_with_a_request_to_rewind_comes_back_as_it_was`. The first takes the place of an expected failure
that asked only that a rotten state be refused. That would have left its other accounts unavailable.

## Returning after a jump

**How it showed.** A tester of the disks let the sectors of four validators recover 4 s apart, after much of their kept states had
rotted. Each put its state back and jumped at once, the last on the word of those that were still filling. They stayed at 81% of
the accounts, although each had 99.96% in `replaced-HEIGHT`.

**The cause.** A node returned only while its head was below the replaced state, so a jump ended the way back.

**The fix.** A node notes the share that it holds when it asks to put a state back, and the replaced state keeps that in a file
`held`. If the repair then stands still below that share, and at most f other validators are complete, the node returns to that state.
It waits two to four minutes, at random, since one validator that returns can supply the others. It first makes sure that it has
every block since. The state that it leaves is kept as above. The fullest replaced state now outlasts repeated attempts too.

To forbid the jump would have been simpler. But a jump is how the accounts that recovered reach the other validators.

**The cost.** One more restart, and one more state can stay on the disk.

**The tests** are `no_account_stays_unavailable_if_validators_put_a_rotten_state_back_one_after_another` in `crates/cli`, and
`the_fullest_state_outlasts_them_too_and_is_returned_to_once` in `aside.rs`.

## Taking accounts from a kept state

**How it showed.** The refusal spares the chain those two minutes, but while one newer sector failed, the accounts that had recovered were
unavailable. So were accounts that only [a rewound state](bug-rewound-state-passed-for-whole.md) had, since no node goes back to that once it
has replayed past it.

**The fix** is in `node/src/state/borrow.rs`. The node opens the kept state beside its own, through a view that changes no file, and offers its
store the subtree at each hole. The store takes one only if its head names that hash, as from any peer. So nothing is put back or deleted, and no
block is needed. The node does this at each refusal. It tries the rewound, replaced and spare states once its repair has stood still for half
of `repair_patience_s`, and then after twice as long each time.

**The cost.** Each attempt opens the kept state, and holds its index in memory, which is about 12 bytes an account.

**The tests** are `accounts_that_recovered_are_used_although_the_kept_state_has_a_new_bad_sector`, which was an expected failure,
`accounts_that_only_a_rewound_state_has_are_taken_from_it`, which also failed without the fix, and those in `borrow.rs`.

## Holes that have changed

**How it showed.** In a test that was expected to fail. A hole in which one account had changed since the state was kept had another hash, so none of its
accounts was taken.

**The fix.** The node [works such a hole out](bug-changed-cells-lost-after-a-jump.md) from the kept state's accounts and the blocks since its height
(`mend/kept.rs`). Only if that gives the hole's hash does it store the changed accounts, and the hashes beside them. What is left are smaller holes that have not
changed, which it fills as before.

**The cost.** If the kept state has accounts in a hole that is left, an attempt reads the blocks since. By calculation that takes up to 400 MB.
It first ended after ten minutes for each range, and [now goes on](bug-kept-state-left-unused.md). The rest after a refusal grows with the first ten minutes.

**The tests** are `the_unchanged_accounts_of_a_hole_that_has_changed_are_taken` and `nothing_is_taken_from_a_changed_hole_that_its_hash_does_not_bear_out`.
The expected failure of the first name gave the node no blocks. It stays, [under another name](#what-remains).

## A kept state that does not fit in memory

**The cause.** A node that runs out of memory is worse off than one that lacks some accounts. So the second index may take only half of the memory that the
store leaves. With 16 GB that was a kept state of about 13 GB, or 300 million accounts.

**The fix.** A larger one is opened one range of keys at a time (`Store::view_of_range`), and only where the node has holes. For 60 GB those are sixteenths. Recovery leaves the
other runs empty, and passes over their records. The log has the top levels of the kept state, which divide a hole that is larger than a range.

**The cost.** Each range reads all of the kept log, which is about a twelfth of the state, and the outline of every run. The tests have up to 40,000 accounts, and
[a tester's runs](#on-real-nodes) had 90 million. Its time and memory with a state of 60 GB have not been measured. In 60 random states with jumps, holes and merges, each of 20 ranges was the same as in the whole view.

**The tests** are `a_kept_state_of_the_real_size_is_borrowed_from`, which was an expected failure, and `a_range_of_a_kept_state_has_its_true_hash_and_little_else_in_memory`.

## One unreadable file of a kept state

**The cause.** The view treated errors as the store in use must, which gives up no bytes over an error that may pass. So a file that could not be opened or read ended
every attempt, although the other files had the accounts. So did a log without a head.

**The fix** (`store/src/disk/lenient.rs`). To a view, what cannot be read is rot. It gives nothing up by that, since it changes no file and the next attempt reads everything
again. If the log has no head, the node uses the runs alone.

**The cost.** An attempt on a failing disk goes on for up to 16 errors in each file, where it ended at the first.

**The tests** are `one_unreadable_run_of_a_kept_state_costs_only_its_own_accounts` and `a_kept_state_whose_log_is_unreadable_still_gives_its_runs`. A link to nothing and a folder
stand in for the bad file. It has not run on a failing device.

## On real nodes

The last three fixes are `3e80e54`. A tester attacked them on four validators that had all lost the same accounts, with a kept state that was placed by hand.
With the fixes all four were complete in 16 s, where `d659a5b` stayed at 98.8%. With 90 million accounts, opened in ranges, three runs got every account back in
about 30 s. One of those runs had not yet said `complete` after 80 s, and we have not established why.

## What remains

That tester found two more cases on `5a405c8`, and the developer of the fixes listed five. Those [are fixed since](bug-kept-state-left-unused.md), and so is
[a bug that came with those fixes](bug-too-many-payees.md). A hole that has
changed is still not filled in the following cases.

- The blocks since the state was kept are gone. The hole's hash then says nothing of any one account, and no code can tell those that have changed from the others.
  The same holds for accounts of that hole of which the kept state has no version, not even a stale one. The expected failure is `a_hole_that_has_changed_is_filled_without_the_blocks`.
- The kept state had jumped twice, so that its stale accounts have two ages, and the hole has over 1,024 accounts. We tried one age for all of them, which filled 5 of 16 such
  holes. We then had the node work out the kept state's own holes first, which filled all. But that keeps its results in memory, so it runs only if the whole kept state fits in a
  quarter of the spare memory. The expected failure is `a_large_kept_state_that_had_jumped_twice_gives_large_holes`.
- The kept state had jumped from a height above the head, so that its stale accounts are newer than the head too, and it has no anchor that [tells their age](bug-too-many-payees.md#a-jump-from-above-the-head).
  The search for that age goes only downwards from the head, and so fills only the holes whose stale accounts have not changed. Working out the kept state's own holes fills the rest, within the same limit of
  memory. The expected failure is `a_large_kept_state_that_had_jumped_from_above_the_head_needs_no_anchor`.
- The kept state's log has lost changes to rot. Working out its own holes fills them, within that limit of memory too. Without it 99.2% of a state came back. The expected failure is
  `a_large_kept_state_whose_log_has_lost_changes_gives_its_accounts`. Within the limit, the node can fail [as it can for its own holes](bug-missed-changes.md#what-remains).
- The kept state has lost its head, and a hole of over 1,024 accounts covers runs that were merged at different heights. We tried one age for all of them, which fills the holes within one run.
  The name of a run gives its frame in the log, but not its height. The expected failure is `a_kept_state_that_has_lost_all_of_its_log_gives_large_holes`.
- The genesis sets a fee for accounts, the kept state is opened in ranges, and the blocks have made more accounts in the holes than the ranges can tell each other of. That is 4 million with 1.6 GB
  to spare, and 80,000 with 32 MB. It matters only if the payer and the new account lie in one hole, or in holes that wait for each other. The expected failure is
  `a_hole_over_several_ranges_is_filled_however_many_accounts_it_has_made`.

With under 32 MB beside `memory_mb`, a kept state that does not fit gives nothing, and the node says so. The default settings always leave over half of the machine's memory.
