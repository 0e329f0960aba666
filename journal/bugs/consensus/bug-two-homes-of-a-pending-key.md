# Two homes of a key that was yet to be added both vouched

Two newcomers failed over while their change was pending and a validator was down. Their standbys made blocks. Later the old primaries and that validator made a second chain, with no lost disk, liar or `--force`.

**Who found it.** An independent tester (a model), in 3 of 3 runs. In one of them the second homes were empty.

**The cause.** The old set recorded the promotions, and two of its three witnesses then retired. Each home had had tenure in the last epoch, so [each passed for its key's first](../../consensus/what-a-disk-vouches-for.md#the-argument).

**The fix.** A promotion waits until its key is in office, so that the new set records it. An empty home does not prepare for office if another has: it stays blank. It can tell, since that home's term has the floor of the coming set,
and terms from before the key left lie below that.

**Not built.** Recording the term in the coming set before the handover would keep failovers quick. But newcomers would witness for each other there, and we had no argument for that.

**The cost.** A newcomer that changes its home while its change is pending counts as a lost disk at the handover. If too few others vouch, the set waits for a first home.
So does a key's only home, if it has once run with `--standby` under that key. If the new set needs its vote at once, that takes `promote --force`, and `validator add` does not foresee it.
A second reader (a model) then found that `--force` is not always enough: if three such homes of four restart after the handover, no command ends the halt. That halt came with this fix and is open. `add` and `replace` should refuse such a home.

**The tests** are `the_standby_of_a_key_that_is_yet_to_be_added_is_promoted_only_in_its_own_set` and `only_one_home_prepares_for_an_office_whatever_homes_its_key_had_before_it_left`. The model finds the standbys' fork with the old rule, in `so_did_newcomers_that_had_failed_over_before_their_handover`. It has no empty second home of a pending key.
