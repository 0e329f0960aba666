# An addition counted on a newcomer that the validators could not talk to

**With one of four down, `validator add` passed and the chain halted at the handover, since a firewall or a wrong clock kept the newcomer from signing.** The validators are now asked.

**How it showed.** An independent tester (a model) showed it with a broken link to one validator, closed mesh ports, closed inbound ports, and a clock two hours ahead, each in 2 runs of 2. It tried the first on `441817a2`, which has the bug too.

**Cause.** Only the command's machine dialled the newcomer. The mesh admits a key only from its addition on, so no validator had tried.

**Rejected.** Never counting a newcomer would refuse every growth from one or two validators.

**Fix.** The census [carries the change](bug-removal-counted-a-leaver.md). A node that finds a governor's notice on it dials both ports of each newcomer, and reports the result and its own time. The newcomer is not counted if a signing validator cannot reach it, or their clocks are an hour apart.

**What the first fix missed.** A second tester halted chains with two additions in one epoch, since only the last newcomer was dialled, and with an addition just after a change of the governors, whose signatures the nodes did not know yet.
Nodes now go by the set that the final changes lead to. A third tester got through with `--no-wait`, since the first change was not final yet. A node now says so. At first the command only asked again for 5 s, and a fourth tester got through by delaying the first change for 9 s. Earlier newcomers are now not counted until all earlier changes are final.

**Cost.** A census takes 2 s longer if the newcomer's packets are dropped. A newcomer that only dials out is not counted, and a liar can deny that it reaches one. Both matter only if the quorum needs it, and `--force` overrules that. Validators of `441817a2` test nothing.

**Tests.** `a_second_addition_counts_on_no_newcomer_whose_own_is_not_final`, `a_second_addition_counts_on_no_first_newcomer_that_a_validator_cannot_reach`, `an_addition_is_refused_if_it_needs_a_newcomer_that_a_validator_cannot_reach` and `an_addition_is_refused_if_it_needs_a_newcomer_whose_clock_is_far_off`.

**A test beside them was wrong.** `a_removal_is_refused_if_it_would_leave_a_quorum_with_a_broken_link` failed in 2 of about 30 runs on a busy host. The removal was refused, but in the run whose output was kept, for the reason that no node held a current state. The test now asks until the link is named, and every try must be refused.
