# A balancer that takes turns gave every submission to a node that was cut off

**Behind nginx with one good node and two cut-off ones, `send` never paid.** After four offers in vain, both clients now send the first open payment eight times in a row.

**Who found it.** An independent tester (a model). None of 54 submissions reached the good node. With three bad nodes of four, TypeScript failed too.

**Cause.** A query is repeated until the good node answers, so the submissions after it always met the next nodes, which accept a transfer and cannot pass it on. [Blocks had the same fault](bug-balancer-in-step-with-a-client.md).

**Cost.** Eight more requests of 144 bytes: in Rust for every four blocks that a payment waits, and in TypeScript only while nodes say that they lack it. Eight bad nodes in a row can still fall into step.

**Tests.** `a_payment_reaches_the_one_good_node_of_a_balancer_that_takes_turns`, and its like in TypeScript. The tester's script now passes.
