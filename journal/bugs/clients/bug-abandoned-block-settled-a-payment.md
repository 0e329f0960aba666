# An abandoned block settled a payment again

> **Replaced.** A chain id now has one history, and [payments go on to a new chain](../../clients/payments-across-a-refounding.md).

**`send` noticed that its block was abandoned, searched anew, and took the same block from a node that still had it.** It now follows headers down to each block that settles a payment.

**How it showed.** We reran the script of an independent tester (a model) after [the first fix](bug-one-url-vouched-for-two-histories.md). The command warned of the abandonment, and still printed `final at 5`.
That fix's mock had kept only the old header, and not the old block.

**Cause.** An abandoned block keeps its certificate, and the search asked for no more. By reading, an abandoned rival could as well have had a payment made twice.

**Fix.** If the headers from the sender's current block lead to another block at that height, the outcomes are dropped. The client then refuses that block and its child, and searches again.
At first the certificate stood if no node gave headers for 3 s, since we did not want to put payments in doubt on chains that never abandoned anything.
Another tester gave a cut-off follower two of nginx's three turns, and 7 of 36 payments were then made twice. Now the payment stays open unless the check ends.

The check has since [moved into the libraries](bug-libraries-believed-an-abandoned-block.md).

**Cost.** A payment whose nodes fail just after giving its block is left open, and the next run confirms it. It takes headers if the chain has moved on.

**Tests.** `an_abandoned_block_settles_no_payment_however_late_the_headers_come` and `an_open_payment_is_not_settled_by_an_abandoned_block_that_a_node_still_has`.
