# A key that was copied into a new home passed for a newcomer

**The mark of a [newcomer](../../consensus/newcomers.md) vouched for whichever key the home had at its first start.** `init` now names the key that it marks.

**How it showed.** An independent tester (a model) gave three founders of four new homes with `init`, and then moved their old keys over the new ones. Cut off from the fourth, they made a second block 1.

**Cause.** `init` marks a home whose key it has just made, with an empty file that named no key.

**Fix.** It writes [the name of the key](bug-disk-of-another-key.md) before the mark, so a start with another key is blank, as after `init --key`.
At first a restore that failed deleted that name and left the mark. `bad_input_changes_nothing_and_a_second_backup_repairs_the_first` caught that.

**Cost.** Founders must give their keys to `init`. A home that an earlier release has made, and that has never run, names no key.

**Test.** `founders_keys_that_are_copied_into_new_homes_do_not_begin_the_chain_again` fails without the fix.
