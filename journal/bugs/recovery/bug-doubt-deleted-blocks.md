# A doubt about a piece deleted the blocks that it needed

**With the fill off, one flipped byte in a seal made a node delete the blocks above its only whole piece.**
Which blocks stay now follows from what the pieces claim, and not from what is sound at the moment.

**How it showed.** An independent tester (a model) let a node with `fill = false` and `history_blocks` jump, and flipped a byte in the second
copy of its seal (S3). Within 36 s the node deleted a file of blocks that all others had dropped too. The piece could still be read from the first copy.

**Cause.** Such a node keeps blocks only if its pieces cover half of the keys, and `needs_blocks_above` counted the sound ones. A check calls nothing
sound once the two copies of a seal differ, so that the range is sealed again. After a jump it cannot be. A seal that fails to open for a moment had the same effect.

**Fix.** `Sealed::claimed` counts every key of which a piece may have a copy, and a seal that cannot be read claims its whole range. Pieces themselves were already deleted by that rule.
Calling a half-rotten seal sound would have mended only this one trigger.

**Cost.** With the fill off, a piece that is really ruined keeps its blocks as a sound one does, until the fill is turned on or the state is reset.

**Test.** `with_the_fill_off_a_damaged_piece_keeps_its_blocks` rots a seal, rots a run, and makes a seal fail to open. Without the fix, the first left 2 of 30 blocks.
The simulation had never run a node with the fill off.
