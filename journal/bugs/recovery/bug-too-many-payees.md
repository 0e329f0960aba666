# One sender with many payees kept its range from being recovered

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

If the genesis sets a fee for accounts, a node that [takes missing accounts from a kept state](bug-kept-state-left-unused.md) must know how many
accounts each sender has made since. It gave up a sender whose payees did not fit in memory, and so the whole hole of that sender.
It now counts those payees one range of keys at a time. As before, it stores nothing that the certified hash of the hole does not bear out.

**How it showed.** Four validators with little memory beside `memory_mb` had all lost the same accounts, and one of those had paid thousands of others since the state was kept.
The accounts stayed unavailable.

**Who found it.** A tester, on real nodes. It came with `4dfe0d2`, since `ae96608` had recovered those accounts. The list of known issues had the case, but as if it were old.

**The cause.** `4dfe0d2` made two changes. The number of accounts that a pass through the blocks remembers began to follow the spare memory, where it had been a million. And a pass
that cannot follow all accounts began to follow the payees of its senders, where it had taken them for old accounts. If those did not fit, it halved the hole, down to the one sender, which it dropped.

**The fix** is in `node/src/state/mend/kept/count.rs`. A hole is halved only if its own accounts take over half of the room. Otherwise one pass takes all payees for old accounts, and tries the hash.
If that fails, each further pass follows the payees in one range of keys, and notes how many of them each sender has made. A range that does not fit is halved. A last pass charges the senders for the sum.
If the kept state had jumped, the counts are noted for every age that is tried.

**The cost.** If some of the payees are new, such a hole takes two to six readings of the blocks for each memory-full of payees, by calculation. That is 400,000 to 800,000 payees with 1.6 GB to spare, and
8,000 to 16,000 with 32 MB. An attempt in vain takes them too.

**The tests** are in `borrow/tests/changed.rs`. `a_hole_is_filled_although_the_payees_of_one_sender_do_not_fit_in_memory` was an expected failure. New are
`a_sender_whose_payees_are_all_old_takes_no_pass_to_count_them`, `the_accounts_that_one_sender_has_made_are_counted_a_range_at_a_time` and `so_they_are_if_the_kept_state_had_jumped`.

**On real nodes.** Four validators with 100,000 accounts and 4 MB to spare lost the sector of a sender that had paid 4,000 accounts. Each was given its first state as a kept one. With `69bfe69` that sender's account was
still unavailable after 60 s, whether all payees were old or half of them. With the fix all four were complete 9 s after their start in both cases, with a `repair_patience_s` of 10, and gave the right balance.

We also compared little memory with ample memory in 800 random cases, with jumps, ranges and heads of any height. Ample memory filled all, and little memory 796. The other four met the limit on the new accounts that
ranges tell each other of, which [remains](bug-state-put-back-with-new-damage.md#what-remains). `ae96608` did not tell the ranges of any.

A developer found or fixed the following cases on the way. They have run only in tests, each of which failed without its fix.

## Payees in a run that the kept state has lost

**The cause.** This too came with `4dfe0d2`. A kept state that is opened in ranges takes the accounts of a lost run for absent. A pass that could not follow all accounts believed that, and charged the sender for making them.

**The fix.** If the head has such a payee, its balance and nonce there tell whether it is new. **The cost** is that more passes read the blocks twice.
**The test** is `payees_in_a_run_that_the_kept_state_has_lost_do_not_pass_for_new`.

## One wrong age spoiled the right one

**The cause.** When blocks are taken back from a newer kept state, a branch can lose all accounts on one side. `Overlay::shrunk` lists such branches for good, and each is then read as one cell. But a
cell also had the empty hash if its changes did not fit, as when an account is overdrawn at a wrong age. Every branch above it then passed for shrunk. Over 1 MB, or about 25,000 accounts, cannot be
read as one cell, so a hole of that size failed at the right age too.

**The fix.** Such a cell now has a hash that no subtree has. The list is also cleared of the holes that a pass leaves to another. It costs nothing.
**The test** is `a_wrong_age_at_which_an_account_is_overdrawn_does_not_spoil_the_right_one`.

## A jump from above the head

**The cause.** The stale accounts of such a kept state are newer than the head, and the search for their age goes only downwards from the head.

**The fix.** They are as old as the kept state's anchor, which is the state from before its jump. If holes are left, the node goes through the ranges again, and takes the blocks between the head and the anchor back from those accounts.
Without an anchor the case [remains](bug-state-put-back-with-new-damage.md#what-remains).

**The cost.** Such an attempt opens the kept state and reads the blocks up to twice as often. **The test** is `a_large_kept_state_that_had_jumped_from_above_the_head_gives_its_stale_accounts`, which was an expected failure.

## New accounts that had made new accounts

**The cause.** The ranges of a kept state tell each other which accounts are new. An account that has paid fees itself may show as new only in the second round, and no third one followed.

**The fix.** The rounds go on while they find more new accounts, up to the same limit of four. **The cost** is those rounds. **The test** is `ranges_tell_each_other_of_new_accounts_that_have_made_new_accounts`.
