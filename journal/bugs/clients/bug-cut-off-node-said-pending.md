# A node that was cut off called a final transfer pending

**`pending` and `parked` were said without knowing the newest blocks.** They now take the same whole search as a 404.

**How it showed.** An independent tester (a model) cut a node off. Twenty seconds after a transfer was final, `kestrel transfer`
said "not final yet".

**Cause.** Only the answer for an unknown transfer heeded whether the node was current, and had searched all blocks that it
indexes.

**Fix.** Otherwise the node says `not_yet_available`. That has no `searched`, on which the TypeScript client would send everything
again five times a second.

**Cost.** A joiner says neither word until it has those blocks, and each such lookup waits for the index to reach the newest one.

**Test.** `a_transfer_is_not_called_pending_by_a_node_that_may_have_missed_its_block`.
