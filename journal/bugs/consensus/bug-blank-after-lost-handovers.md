# Validators that had lost only their handovers counted as blank

**They had all their blocks and votes, and the chain halted for good.** Such a node is now blank only until a peer has given it the handovers.

**How it showed.** After several changes of the set, all nodes were killed, and both files of handovers were damaged or old on three of four
validators. The fourth had them. No block came in the three minutes that followed.

**Who found it.** A tester who damaged those files at random, on `ce78fb7`. A developer found the cause by reading, and staged it in a test.

**The cause.** Without the handovers, a start cannot verify its newest block, and so has no tip. It took that for a disk without blocks, and
wrote the mark [`blank`](../../consensus/blank-disks.md). Only a poll with f + 1 validators that are not blank removes that mark.

**The fix,** in `chain/src/shared.rs` (`regain_tip`). If the newest certified block on the disk is of a set that the node does not know, the node is
blank in memory and writes no mark. Each time that it learns a set, it tries that block again. Once the block verifies, the tip is at least that
high, and the node stops being blank, unless it had the mark already.

**Why that is safe.** The node then attests to the same height, or a higher one, as it would with the same disk and sound handovers. The
handovers tell nothing of what it has signed, and the fence is not touched. After a crash in between, the next start finds the same block.

**The cost.** None. Some peer must still have the handovers. If none has, give the nodes a checkpoint of the newest set.

**The tests** are `validators_that_have_lost_only_their_handovers_go_on_once_a_peer_has_given_them` and `those_that_were_blank_before_stay_so`
in `crates/chain`.
