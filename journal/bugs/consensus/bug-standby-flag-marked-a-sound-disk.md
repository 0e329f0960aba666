# A flag that was left on ended the chain

Three promoted standbys crashed, and were restarted with `--standby` still on their command lines. Four disks held every vote, and no command ended the halt.

**Who found it.** An independent tester (a model), in 3 of 3 runs.

**The cause.** Any start with the flag marked the disk as blank and gave its term up. Only a vote undid that.

**The fix.** Under the flag a sound disk is [in doubt](../../consensus/what-a-disk-vouches-for.md), in memory alone. It is marked once a twin signs, a higher term is known, or a promotion takes a term. A restart without
the flag ends the halt, and so does `promote --resume`. Any other `promote` [still waits](bug-forced-failback-vouched-for-its-disk.md), since the flag is also what keeps an old primary harmless after a forced failover.

**The tests** are `a_flag_that_was_left_on_costs_no_sound_disk`, and `a_sound_disk_is_blank_by_the_time_that_it_holds_the_term_of_a_promotion`.
