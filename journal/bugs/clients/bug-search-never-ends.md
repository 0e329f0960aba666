# The TypeScript client could never settle an old payment

`send` read all blocks since a payment was prepared under one timeout, and began again at each call. Each block now has a
timeout of its own, as in the Rust client.

**How it showed.** A payment was saved and not sent, and four minutes later another took its nonce. Through a node 150 ms
away, four calls in a row timed out. The program could neither pay anew nor give up.

**Who found it.** A tester of the clients, on `13e0537`.

**The cost.** Such a `send` can take longer than `timeoutMs`. A `signal` still ends it.

**The test** is "the search for a payment's nonce may take longer than one call's timeout", which failed without the fix.
