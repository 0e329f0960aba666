# With a wrong clock and hung nodes, a payment was never sent

**The TypeScript client's `send` spent all of its time in search of a newer account.** It now takes the first proven one.

**How it showed.** A developer followed up a suspicion with a test: one honest node, three that do not answer, and a clock
that is over 30 s wrong. `send` ended with `timeout` before it had submitted anything.

**The cause.** By that clock every answer is old, so `account` asked all other nodes, for 10 s each of the call's 30 s.

**The fix.** `send` needs only a height at which the nonce was unused, and an old one is true as well. At first that let a node
that gives only old answers [keep the receipt back](bug-stuck-node-kept-a-receipt-back.md).

**The cost.** An old answer can lengthen the search for a rival of a transfer that has no `unusedAt`.

**The test** is "with a wrong clock, nodes that hang do not use up a payment's time" in `clients/typescript/test/faults.test.ts`.
