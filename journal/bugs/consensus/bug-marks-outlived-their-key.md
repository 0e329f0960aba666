# Marks of a lost disk outlived their key

Three former standbys got new keys, replaced three of four validators, and were down for two seconds across the handover. The new set never voted, and no command helped.

**Who found it.** An independent tester (a model), in 5 of 5 runs.

**The cause.** The files `wiped`, `damaged` and `term-wanted` name no key, and nothing removed them. So the new keys were no newcomers.

**The fix.** `wiped` goes when a node catches up and its key is in no set. A change of key removes `damaged`, and puts `term-wanted` aside for the old key, which also ends a wait for n - f others that the tester had suspected.
If the old key returns while it is in office, its disk is `wiped` anew. The tester's set now makes three blocks in 8 s, as with machines that never were standbys.

**The tests** are `a_former_standby_with_a_new_key_is_a_newcomer_though_it_is_down_at_the_handover`, `what_a_home_has_missed_or_given_up_holds_for_its_key_and_no_other` and `a_wipe_is_remembered_until_the_node_catches_up_with_its_key_in_no_set`.
