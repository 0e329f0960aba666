# An image passed for sound after one start under another path or key

**Every start takes a disk further, also one that cannot see the mark in memory.** Such a start now first records how far the disk had come, and the mark is compared with that.

**Who found it.** An independent tester (a model), by reading. We then saw it in a test of the store of votes, and did not try to fork a chain with it.

**How it showed.** An image that lacked the last vote was started once where [the mark](../../consensus/mark-in-memory.md) was out of reach. Back in its own place, it passed for sound.

**Cause.** The image has the token of this boot, so only its count of votes can show its age. A start raises that count above the image's own note, and begins a new log. Either lifts it above the mark.

**Fix.** Before it does so, a start leaves a *ceiling* beside each token whose mark it lacks: a name with the place that the disk has reached. A start that finds the mark uses the lower of the two, and then removes the ceiling.
If no ceiling can be written, the token goes, which puts the disk in doubt.

Removing the token each time would have been simpler. But a start with a wrong key would then put a sound disk in doubt.

**Cost.** One empty file at the first start after a reboot. A start of `d595354a` writes no ceiling.

**Test.** `a_start_out_of_the_marks_reach_neither_clears_an_image_nor_costs_a_sound_disk`.
