# During a halt at an epoch's end, nobody was blocked for invalid pieces

**From the first sight of an epoch's last block, every invalid piece was excused.** Now only those of the next epoch are.

**Who found it.** A review of the code.

**The cause.** That block may lose to a handover, so a piece of the next epoch may be right under a set that this node does not know yet. The excuse did not look at the piece's epoch.

**What remains.** A liar can name the next epoch. Its rate of messages bounds what that costs.

**The test** is `at_an_epochs_end_only_pieces_of_the_next_epoch_are_excused`, which failed before.
