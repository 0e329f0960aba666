# A lost run hid a machine's sound pieces from its peers

**A node whose newest piece had lost its cells was too slow to say that it had others, so the state was not rebuilt.** Lost cells are now skipped in growing steps, and a roll that lacks something waits longer.

**How it showed.** An independent tester (a model) left a million accounts only in two backups, of which each lacked another run. After 150 s all nodes were at 0%, and those two had used about 180 s of CPU each.

**Cause.** The survey asks for one leaf. So the server read one cell at a time, and decoded the whole seal for each. A peer that took over 3 s was left out of every roll.

**Fix.** After a read that gave nothing, the next looks at 16 KiB, and each further one at 16 times as much. While a loss is reported, each roll doubles the survey's time, up to 30 s.
Always waiting for late peers lost on reasoning: one that is paused would cost every roll 30 s.

**Cost.** With a loss reported and a silent peer, a disk that comes back may be noticed up to 30 s later.

**Tests.** `a_sound_cell_behind_hundreds_of_lost_ones_takes_few_readings_of_the_seal` counted 2,172 readings without the fix, and allows nine. `the_only_pieces_are_used_although_their_node_is_slow_to_answer` covers the wait.
