# The TypeScript client signed the nonce "10" as 16

**It checked the type of an amount, and not that of a nonce.** Anything but a `bigint` is now an `InputError`.

**How it showed.** From plain JavaScript, the string `"10"`, as the API writes nonces, was read as hex. With the number `0` the
payment was paid, but `send` called an honest node a liar, since it compared the nonce with a `bigint`.

**Who found it.** A tester of the clients, on `015288e`.

**The cost.** None.

**The test** is "a nonce that is no bigint is the caller's mistake" in `clients/typescript/test/faults.test.ts`, which failed
without the fix.
