# The checker blamed the nodes when the machine's clock jumped

**It compares blocks' timestamps with monotonic times, and took the machine's clock for steady.** The lab now notes in the record when that
clock is set, and by how much. The checker holds each timestamp to what the clock showed at that time.

**How it showed.** 23 short scenarios failed with blocks "stamped in the future", and 8 of those again in a second run. In the six records that
we read, the stamps jumped ahead by 20 to 27 s, at moments that concurrent runs shared.

**Who found it.** A run of the suite on `f82b641`. A reviewer found that the first fix, which allowed for a jump during the whole run, was less
strict than before, and that the check of syncs before votes still trusted the clock.

**The cost.** The record has a new kind of line, `clock`. A clock that is set back still fails a run.

**The tests.** `test_a_jump_of_the_machines_clock_excuses_only_itself` in the checker, and
`a_jump_of_the_machines_clock_is_noted_once_and_a_stall_is_not` in the lab.
