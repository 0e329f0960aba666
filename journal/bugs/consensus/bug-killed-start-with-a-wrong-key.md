# A killed start with a wrong key cost a sound disk

**A key [got its disk back](bug-wrong-key-cost-a-sound-disk.md) only if the other had got as far as naming it.** The word that the disk was sound is now enough.

**How it showed.** An independent tester (a model) killed three such starts of four as soon as they had marked the disk. With the right keys back, the chain stayed halted.

**Fix.** The steps are ordered so that each can be undone: the word, the mark of the votes, that of the blocks, moving the votes, and last one renaming of the owner.

**Test.** `a_start_with_a_wrong_key_costs_nothing_wherever_it_is_killed` fails without the fix.
