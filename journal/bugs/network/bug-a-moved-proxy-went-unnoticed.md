# A proxy that moved went unnoticed

**Every 15 s a node checks which process a new connection to a validator would reach, and replaces connections that lead to another.**

**How it showed.** It was left open when [an earlier rule was undone](bug-name-stuck-to-the-wrong-node.md). In a test, a proxy moved to a second node and kept
its connections. Calls still went to the first node a minute later.

**Cause.** A busy connection is never dialled anew, and nothing on it shows that the proxy has moved.

**Fix.** Replies name the server's instance. A short connection asks for it again (`probe.rs`). If it differs, new calls take a new connection, and the
old one finishes its calls. The undone rule cut those, so here a balancer that alternates between two nodes costs only dials.
A greatest age for connections would be simpler, but each would lose its window and its QUIC every time.

**Cost.** One short connection every 15 s to each validator that is being called.

**Limits.** Only validators' state addresses are checked. A move between two nodes of `441817a2`, which name no instance, is not seen.

**Test.** `calls_follow_a_validators_proxy_that_keeps_its_old_connections_and_none_is_cut`.
