# During a halt at an epoch's end, nobody was blocked for invalid pieces

**From the first sight of an epoch's last block, every invalid piece was excused.** Now only those of the next epoch are.

**Who found it.** A review of the code.

**The cause.** That block may lose to a handover, so a piece of the next epoch may be right under a set that this node does not know yet. The excuse did not look at the piece's epoch.

**The test** is `at_an_epochs_end_only_pieces_of_the_next_epoch_are_excused`, which failed before.

## What stays open

A liar can name the next epoch. Its pieces are dropped, each after one check of a signature, and it is not blocked. Its rate of messages bounds what that costs.
The excuse lasts until that epoch begins, which is long only in a halt.

| Option | Why not |
|---|---|
| Block for those too | Tried. `an_honest_leader_of_a_set_that_this_node_has_not_heard_of_is_not_blocked` then fails: a newcomer's or another leader's sound signature looks like a forged one to a node that expects the set to stay |
| Block once the epoch has begun with the expected set | Not built. It does nothing during the halt, and a piece does not say which set its sender went by |
| Ignore that sender's pieces until then | Not built. It would drop an honest relay's pieces at a handover, to save a liar's checks |
| Name the set in each piece | Not built. It changes the mesh's messages, which `441817a2` must read, and a liar would name an unknown set. That would spare the check, and block nobody |

The expected failure is `a_liar_is_blocked_for_a_forged_piece_of_the_next_epoch`.
