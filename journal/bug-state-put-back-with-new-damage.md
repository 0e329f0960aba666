# A kept state was put back although it had new bad sectors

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

**The cost.** Putting a state back takes one more read of all of it, which also drops its files from the page cache. While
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

## What remains

A node that runs out of memory is worse off than one that lacks some accounts. So the second index may take only half of the memory that the
store leaves. With 16 GB that is a kept state of about 13 GB, or 300 million accounts, and the node warns of a larger one. The expected failure is
`a_kept_state_of_the_real_size_is_borrowed_from`. The cure would be to open one range of a store at a time, which its recovery cannot do.

A hole in which an account has changed since the state was kept has another hash, and is not filled from it, at any size. Its other accounts cannot be
verified without the hashes beside them, which only the changed account's path would give. The expected failure is
`the_unchanged_accounts_of_a_hole_that_has_changed_are_taken`.
