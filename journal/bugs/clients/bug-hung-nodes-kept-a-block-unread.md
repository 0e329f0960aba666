# Three hung nodes kept a block unread

> **Replaced.** See [paying in bulk](../../clients/typescript-in-bulk.md#nodes-that-withhold-a-block).

**The TypeScript client's `block` and `sync` now wait 10 s for all the nodes that hang, and not 10 s for each.** Before, three of them at the head
of the list used up a call's 30 s.

**How it showed.** It was what remained of [the same bug in `send` and `account`](bug-wrong-clock-kept-a-payment-unsent.md), where a developer had noted it.

**The cause.** These calls ask one node at a time. To fetch a block from all nodes at once would swamp a client whose own link is the slow one.

**The fix.** The first time in a call that a node has taken 3 s, every node is asked for its status. A node is left out until that request has
ended, unless there is no other to ask. The status only decides the order, and nothing in it is believed. No more downloads run at once than before.

**The cost.** One small request to each node in a slow call. A node that hangs on its status alone is left out for up to 10 s.

**What it does not cover.** A node that gives its status and then withholds the block still costs 10 s, as does one that begins to hang later in the call.
A node that sends slowly cannot be told from a slow link. With such nodes, give the client a `timeoutMs` of 10 s for each.

**The tests** are "a new client reads a block though its first three nodes hang" and "a new client follows the set though its first three nodes hang" in
`clients/typescript/test/faults.test.ts`. Both failed without the fix. "A node that hangs only on its status is still asked for a block" guards the fix itself.
