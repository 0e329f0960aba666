# A node that dripped handovers held a client

**Each true handover came after 9 s, and no other node was asked.** A walk through handovers or headers now goes by turns.

**How it showed.** An independent tester (a model) made ten changes of the set. Four commands and the TypeScript client were still
held after 75 s (T2).

**Cause.** Each request had a time limit, and the loop around it had none.

**Fix.** After 5 s in Rust and 3 s in TypeScript, the walk ends at its next step, and the call goes on to another node with what
it has learnt. The slow node gets the usual penalty. In Rust such a turn renews the call's time, or an honest walk of minutes
would have begun to fail. With one URL there are no turns.

**Cost.** The block or the answer is fetched again at each turn. Rust's `Error` has one more variant, which no call returns.

**Test.** `a_node_that_drips_handovers_is_left_for_another`, and `a block is read past a node that drips handovers`.
