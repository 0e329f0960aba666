# Restarted leaders forgot the floor

**After all leaders restarted beside one slow validator, they held a steady load of 2,000 transfers a second at 500 a block for a minute.** They now recall the load from their stored blocks.

**Who found it.** An independent tester (a model), in [the fix for backlogs](bug-backlog-kept-a-joiner-off-duty.md). Payments waited 53 s, against 9 to 11 s before that fix.

**The cause.** Only a block that leaves nothing behind shows the usual load. A process began with no samples, and the halt's backlog gave it none.

**The fix.** Once a block has been held by few samples, a node reads the 16 blocks up to the tip of its start. To read them at every start would burden each restart for a rare case.
The tester's script then showed two blocks of 500, a floor of 2,597 and a longest wait of 9 s.

**The fix fell short after a lull.** Sixteen blocks have an upper tercile of nothing once eleven are empty, where a node that kept running needs 31.
The known issues listed that, with no test. With `--lull` in the script, which leaves 18 s without payments, `c3895d9d` made 61 blocks of 500, and a payment waited 54 s.
A node now reads as many blocks as it lacks of its 45 samples. The same run then had two such blocks, and a longest wait of 9.7 s. Each ran once.

The code had a second way to the same end: if the first block after a restart was empty, each full one repeated that sample until no place was left to recall into. Full blocks now repeat nothing while samples are missing.

**The cost** is up to 45 blocks read from the disk, once in a process, in place of 16.

**What remains.** A new chain has no blocks to recall, so a load that comes with its first block is held like [any rise of the load](bug-held-blocks-break-p43.md).

**The tests** are `leaders_that_restart_behind_a_backlog_still_know_the_usual_load` and `a_restart_does_not_lower_the_floor_after_a_short_lull_or_before_a_long_drain`, which fails without either part.
