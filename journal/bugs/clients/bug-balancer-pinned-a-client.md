# A client stayed on a cut-off node behind a balancer

**An exchange stopped crediting deposits in silence, because its retries kept one connection busy for ever.** Both clients now close a connection after eight retryable refusals.

**How it showed.** An independent tester (a model) cut off one of two followers behind haproxy in TCP mode (I1). haproxy marked it down and left its connections open. The client stayed at height 10 while the chain reached 108.

**Fix.** The next request carries `Connection: close`. The node could close instead, but a proxy [hides that](bug-proxy-hid-a-closed-connection.md), and a node that lacks only old blocks pins a client too.

**Cost.** A client that waits for blocks reconnects now and then. A browser drops that header, and a program that uses neither client must reconnect by itself.

**Tests.** `a_connection_that_brings_only_refusals_is_given_up`, and its namesake in TypeScript.
