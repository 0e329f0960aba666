# A kept state had the missing accounts, and the node did not take them

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node that lacks accounts which no peer has [takes them from a state that it has kept](bug-state-put-back-with-new-damage.md#taking-accounts-from-a-kept-state).
In seven cases it did not, although the accounts and the blocks were on its disk. It now does, and still stores nothing that the certified hash of a hole does not bear out.
Some narrower cases [remain](bug-state-put-back-with-new-damage.md#what-remains).

**Who found it.** A tester found the first two on `5a405c8`, with four validators that had all lost the same accounts. The developer of the earlier fixes listed the others.

The code is in `node/src/state/mend/kept.rs`, and the tests are in `borrow/tests.rs` and `borrow/tests/changed.rs`. Each test that is named below was an expected
failure, unless the text says otherwise.

## Little memory to spare

**How it showed.** With 2,000 MB beside `memory_mb`, the validators stayed at 94.7% of the accounts.

**The cause.** An opening read 64 segments of the log at once, and those had to fit in a quarter of the spare memory.

**The fix.** The view of a range reads only as many at once as fit there, so 32 MB are enough. There may be 4,096 ranges, where there were 256, and the number of
changed accounts that a pass remembers follows the spare memory too.

**The cost.** Each range with a hole reads all of the kept log, so an attempt with little memory is slow. By calculation, a state of 60 GB with 64 MB to spare has 2,048 ranges,
each of which reads 5 GB. **The test** is `a_large_kept_state_is_borrowed_from_with_little_memory_to_spare`.

## A kept state that had itself jumped

**How it showed.** The validators stayed at 96.7%.

**The cause.** The node took the kept state's height for the age of all its accounts. But those below its own holes are *stale*: they are from before its jump. It also did not
read stale accounts that had not changed at all.

**The fix.** It goes on through the older blocks, gives those only to the stale accounts, and tries the hash after each. It goes back to the kept state's anchor, and at
least 4,096 blocks further at each attempt. For a small hole it also tries different ages. If stale accounts are left, and all of the kept state fits in a quarter of the spare
memory, the node works out that state's own holes in memory, as it would for the state in use, and tries again.

**The cost.** An attempt in vain reads those blocks too, and may search for about 30 s in each pass, and [longer in a long standstill](bug-rot-after-a-jump.md#a-kept-state-that-needs-a-longer-search). Below the kept state's height a pass holds two lists of changes, so by calculation up to 600 MB.

**The test** is `the_stale_accounts_of_a_kept_state_that_had_jumped_are_brought_up_to_date`. New ones add large holes, ranges, blocks after the jump, and a second jump.

## Blocks that take over ten minutes to read

**The cause.** A pass held a version of the state in use, which keeps memory and files, and so had to end. The next attempt began anew.

**The fix.** That version only tells which payees are new accounts. After ten minutes the pass lets it go, asks the kept state first, and goes on. It asks for a late block once
more for each minute that it has run.

A rewind restarts the node, and so ends an attempt. It can come first, since it is due only half of `repair_patience_s` after the attempt begins. That costs only time, because the wait before the next
rewind doubles. But from the third on, a rewind [deletes a kept state](bug-rewound-state-passed-for-whole.md#the-states-in-between) if the disk is short of room. Such a rewind now waits for the attempt to end.

**The cost.** An attempt has no limit of time. A long one in vain puts off the next kept state, such a rewind, and the next look at the sectors of a state that was refused.

**The test** is `a_hole_that_has_changed_is_filled_although_the_blocks_take_over_ten_minutes_to_read`. New are `a_block_that_is_late_once_does_not_end_a_long_attempt` and
`it_is_known_beforehand_which_rewind_deletes_a_kept_state`. No test has a node wait with its rewind.

## A hole that is larger than a range, or has over a million changed accounts

**The cause.** Only the whole hole has a hash to be checked against, and it did not fit in memory.

**The fix.** The node takes such a hole in parts, and notes the hash of each. Only if those combine to the hole's hash does it store them. Each part is then a hole of its own, which a further round fills.

A sender pays a fee for each account that it makes, if the genesis sets one. So the ranges note which accounts of their holes are new, and tell each other in a second round. And a
pass that cannot follow all accounts follows those that its senders have paid, and reads the blocks twice if it must. At first it gave up a sender whose
payees did not fit either, which was [a new bug](bug-too-many-payees.md).

**The cost.** An attempt opens each range with a hole up to four times, and each part reads the blocks up to twice in each round. The notes take up to about 100 MB.
This has run only in tests, with the limit of memory scaled down.

**The tests** are `a_hole_that_has_changed_is_filled_although_it_is_larger_than_a_range` and `large_holes_that_have_changed_are_filled_although_they_have_made_accounts_in_each_other`. New are
`a_hole_whose_changed_accounts_do_not_fit_in_memory_is_filled` and `no_part_is_stored_unless_all_combine_to_the_hash_of_their_hole`.

## A kept state that is newer than the head

**The cause.** The node only added blocks to the kept accounts.

**The fix.** It takes the blocks between the two heights back. An account of which nothing is then left was made by them, and is removed. An account to which the genesis gave a
balance of zero would be removed wrongly, and the hash would then refuse its hole.

**The cost** is that of reading those blocks. **The test** is `a_hole_that_has_changed_is_filled_from_a_kept_state_that_is_newer_than_the_head`. New ones add ranges, a jump over the head, and
branches that only the newer state has.

## A kept state whose log has rotted

**How it showed.** The developer of these fixes let kept states rot at random. Holes stayed whose accounts had only lost changes that the blocks have.

**The cause.** The cells that lack such changes were not holes of the kept state, since nothing had looked for them. And a kept state whose log had no head was used only for holes that had not changed.

**The fix.** If all of the kept state fits in a quarter of the spare memory, the node looks for those cells, and works them out as it would its own. In a kept state without a head, every account counts as stale.

**The cost.** An attempt that leaves a hole opens such a small state once more, and reads all of it if its log has rotted.

**The tests** are new: `a_kept_state_whose_log_has_lost_changes_gives_its_accounts` and `so_does_one_that_has_lost_all_of_its_log`. With three places of rot in the log, random chains still often kept
holes. We have not established how many of those accounts were on the disk at all.

## On real nodes

We ran the tester's two cases again, on four validators with 100,000 accounts, and the jump once more with fees, ranges and 500 MB to spare. In each run all four were complete 14 s after their start, with a
`repair_patience_s` of 20, and no answer was wrong. The other cases have run only in tests. In 75 random chains with fees, each with four heads, every hole was filled unless the kept state had rot.
