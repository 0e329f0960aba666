# A voted block was read only once

**If no validator could read a notarized block at its start, the chain stayed halted after the disks had recovered.** Such a block is now tried every 2 s for as long as it is kept.

**How it showed.** An independent tester (a model) halted a chain with a passing read error (V1). In our test of the real engines, no block came in the 90 s after the errors had ended.

**Cause.** [Recent blocks are only in memory](../../consensus/vote-log.md), and are put back from `chain/voted` at an epoch's start or when they are notarized. Both places took a failed read, or a failed listing, for absence.

**Fix.** The node lists the blocks apart from reading them, so consensus knows which it lacks. It starts without them, and goes on trying.

**Cost.** A file that a crash has torn is read every 2 s until its height is final.

**Test.** `a_notarized_block_that_nobody_could_read_at_the_start_becomes_final_once_they_can` fails without the fix.
