# A node that was down kept an earlier release's paid file in doubt

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**Such a file failed as "may or may not be paid" if its block was dropped and any one URL was down.** It is now enough that all nodes which are up say `gone`.

**How it showed.** An independent tester (a model) stopped one of three pruned nodes. `441817a2` confirmed the file, and this build failed after 30 s, each time.

**Cause.** [Such a file is believed once its block is gone](bug-old-file-needed-its-block.md), and that went by the call's error. As [for long lists](bug-dead-node-kept-a-list-at-its-height.md), that is `gone` only if every node says so.

**Fix.** After the call has failed, each node is asked once more, and those that are down do not count. One that is up and refuses still leaves the file in doubt.

**Cost.** The dead node is still waited for, for 30 s, since it may have the block.

**Test.** `a_node_that_is_down_leaves_no_earlier_releases_payment_in_doubt`.
