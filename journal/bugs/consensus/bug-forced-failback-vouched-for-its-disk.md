# A forced failback vouched for a replaced primary

After a forced failover, the old primary returned under `--standby` and got `promote --force`, both as the runbook says. It counted as sound, and forked the chain with a stale validator and a wiped one.

**Who found it.** An independent tester (a model), in 2 of 2 runs. `d595354a` waits there: [our fix for a halt](bug-standby-flag-marked-a-sound-disk.md) had brought it in.

**The cause.** One flag had two meanings. The operator said that no other home signs now, and the node took that none had signed.

**The fix.** That statement is now `promote --resume`, which the status names, and `--force` only skips the wait for the record. Any promotion of a sound disk under `--standby` also writes its doubt to the disk.
The runbook has the flag removed after a promotion, so a restart would otherwise have led to the same fork (*reasoned*).

**The cost.** Where the flag was only left on, a restart without it no longer ends the halt once somebody has tried `promote`. It takes `--resume`.

**The tests** are `an_unsure_home_resumes_only_if_it_is_told_to_and_knows_of_no_higher_term`, and `a_flag_that_was_left_on_costs_no_sound_disk`.
