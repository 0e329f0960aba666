# An empty list of handovers kept a client on the wrong connection

**Behind a balancer of connections, all 32 tries for the handovers could go to one node that was cut off.** The client then called an honest answer a lie. Both clients now give up the connection with each such request.

**How it showed.** CI failed once in `proxies.test.ts`, where the exchange's program ended with "an unknown validator set signed it".

**Cause.** A connection was [given up after refusals](bug-wrong-connection-given-up.md). But a node that is behind answers this route with 200 and an empty list, as it must on a halted chain.

**The same mistake elsewhere.** We read each route's callers for an answer that only says "none".

| Caller | Finding |
|---|---|
| The Rust client | It had the same loop, and has the same fix |
| `kestrel join` | It took one empty list for proof that the digest was wrong. It now asks as often |
| TypeScript's `send`, for a transfer from `key.sign` | It took one 404 for the last word and kept that connection, so every call ended in `stale_nonce`. A 404 now ends the connection, as in Rust, and is asked again |
| `validator list` and `validator checkpoint --stale` | They promise only what the node knows, and are unchanged |

**Cost.** One new connection for each page of handovers. A browser cannot give up a connection.

**Tests.** `handovers_are_asked_for_again_at_another_node_than_the_one_that_has_none`, and the two in `clients/typescript/test/balancer.test.ts`. Their balancer shows the better node only once a connection was given up.
