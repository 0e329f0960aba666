# One liar's junk filled every honest disk

**A validator synced each proposed block while it still waited to see whether the block had a parent.** It now stores only a block that is notarized, or follows one that is.

**Who found it.** An independent tester (a model), with a liar of its own. Another had read the same code and noted the block's round.

**How it showed.** In each turn the liar proposed a full block with the epoch's last height and an unknown parent. With epochs of 86,400 blocks and 100 MB for `data/chain`, all three honest validators exited after about 70 blocks, and again at each start.

**Cause.** Executing and syncing ran side by side, and only the first waited for a certified parent. A stored block is deleted once the chain has passed its height, which the liar chose.
An epoch's last block could also name any round, and a start then held it in memory under that one.

**Fix.** The sync begins once the parent is certified and the block follows it, or once the block itself is certified. So its height is one above a notarized block's, and it goes when the next blocks are final.
A block is invalid if it was made for a later round, or names another view than its parent's. Those two numbers decide whether it stays in memory. The engine never voted for such a block, so the valid chains are the same.

A quota for each leader was the other way. It would have to refuse a block that may yet be notarized.

**Cost.** The sync now starts with the execution, and not before it. An honest leader proposes on a notarized parent, so that is later only where the block overtakes its parent's certificate (*reasoned*).
In a halt each view still adds a block, whoever leads it. Junk that an earlier build has stored stays until its epoch ends.

**Test.** `nothing_is_executed_on_a_parent_that_only_its_leader_stands_behind` now also asserts that no such block is stored.
