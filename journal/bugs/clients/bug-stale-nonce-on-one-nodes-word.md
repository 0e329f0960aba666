# The TypeScript client gave up a receipt on one node's word

**For a transfer that the caller had numbered, `send` failed with `stale_nonce` if its first node could not find it.** It now asks
every node first.

**How it showed.** The transfer was final. The first node had joined later and could not search that far back, and the second had
the block. 20 calls of 20 failed, and none asked the second node.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** "I cannot find it" counted as an answer. That is right for a prepared payment, whose blocks the client then searches
itself, but here it has no height to search from.

**The cost.** If one node is down and no other finds the transfer, the call ends with `timeout`, and not at once.

**The test** is "a node that cannot search yet does not keep another from proving a transfer final" in
`clients/typescript/test/faults.test.ts`, which failed without the fix.
