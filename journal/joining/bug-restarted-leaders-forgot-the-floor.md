# Restarted leaders forgot the floor

**After all leaders restarted beside one slow validator, they held a steady load of 2,000 transfers a second at 500 a block for a minute.** They now recall the load from their stored blocks.

**Who found it.** An independent tester (a model), in [the fix for backlogs](bug-backlog-kept-a-joiner-off-duty.md). Payments waited 53 s, against 9 to 11 s before that fix.

**The cause.** Only a block that leaves nothing behind shows the usual load. A process began with no samples, and the halt's backlog gave it none.

**The fix.** Once a block has been held by few samples, a node reads the 16 blocks up to the tip of its start. To read them at every start would burden each restart for a rare case.
The tester's script then showed two blocks of 500, a floor of 2,597 and a longest wait of 9 s.

**What remains.** A new chain has no blocks to recall, so a load that comes with its first block is held like any rise of the load.

**The test** is `leaders_that_restart_behind_a_backlog_still_know_the_usual_load`.
