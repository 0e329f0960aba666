# A first backup of a node with one damaged block restored nothing

**The command rightly failed, but the folder did not even restore the sound blocks below the damage.** It now does, which matters if that disk is the last.

**How it showed.** An independent tester (a model) damaged block 19 of 25 and backed up to a new folder, in 2 runs of 2. [The search past a damaged record](bug-damaged-record-hid-later-blocks.md) had widened it to blocks without slots.

**Cause.** If the state did not suit the newest stretch of blocks, a backup fell back only to the height that its folder already had. A new folder has none.

**Fix.** It then tries every older stretch, newest first, down to the height that the folder restores already.
Our first fix tried only the stretch below the newest gap. With blocks 10 and 17 of 22 damaged, an independent review (a model) again got a folder that restored nothing. It now restores height 9.

**Test.** `a_first_backup_restores_the_blocks_below_a_damaged_one` fails without the fix.
