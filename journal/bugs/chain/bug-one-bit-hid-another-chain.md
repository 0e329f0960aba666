# One flipped bit hid that the blocks were another chain's

**A start looked only at the first header, and passed if that was unreadable.** It now goes on to the first block, and then to signatures.

**Who found it.** An independent tester (a model). We had suspected it.

**How it showed.** After a refounding, `db put-back` restored a follower's old blocks, whose first header had a flipped bit. The node served them as the new chain's, and then exited with a false `SAFETY VIOLATION`.

**Cause.** Missing evidence counted as good news. An archive serves what it holds with no new check.

**Fix.** Without header 1, the start takes it from block 1. Without that, the blocks are foreign if a header of the first epoch names other founders, or if the founders' signature on the first handover or the newest block does not hold. A signature names its chain.

A file that names the chain, as the state has, was rejected. `d595354a` would leave it behind in a refounding, and the next upgrade would then refuse sound blocks.

**What stays.** Blocks pass if they lack the first two headers and their chain had other founders, since they look like those of a later set whose handovers are lost (*reasoned*).

**Test.** `another_chains_blocks_are_known_without_the_first_and_beyond_the_first_epoch`.
