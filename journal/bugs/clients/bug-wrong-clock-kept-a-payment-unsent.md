# With a wrong clock and hung nodes, a payment was never sent

**The TypeScript client's `send` spent all of its time in search of a newer account.** It now takes the first proven one.

**How it showed.** A developer followed up a suspicion with a test: one honest node, three that do not answer, and a clock
that is over 30 s wrong. `send` ended with `timeout` before it had submitted anything.

**The cause.** By that clock every answer is old, so `account` asked all other nodes, for 10 s each of the call's 30 s.

**The fix.** `send` needs only a height at which the nonce was unused, and an old one is true as well. At first that let a node
that gives only old answers [keep the receipt back](bug-stuck-node-kept-a-receipt-back.md).

**The cost.** An old answer can lengthen the search for a rival of a transfer that has no `unusedAt`.

**The test** is "with a wrong clock, nodes that hang do not use up a payment's time" in `clients/typescript/test/faults.test.ts`.

## Hung nodes did the same with a right clock

**How it showed.** A tester ran that case on real nodes. A new client's first `send` ended with `timeout` in 13 of 13 runs.

**The cause.** The honest node's first answer took over 250 ms, which put it behind the three that had never been asked.
The submission then waited 10 s for each of them.

**The fix.** Once a step of `send` has taken 3 s, every node is also asked on its own. Each that lacks the payment gets it, and
the first proven receipt or conflict ends the call. A node that hangs then holds up no other.

**The cost.** While a payment takes over 3 s, each node gets one or two requests for it every 3 s, where one node got one.
A node further down the list is heard after 3 s, and no longer only after those before it have failed.

**The tests** are the two named "a new client pays through the slow node a" in the same file. Both failed without the fix.

## And with a balance

`account` and `recentAccount` timed out in the same way, and now ask in the same way, at the same cost. A developer also saw that `send` could start one more
submission as its call ended, which it no longer does. The tests are "a new client reads an account", "a new client reads a recent account though its first three nodes hang" and "a payment is not
submitted once its call has been ended". Each failed without its fix.

`block` and `sync` had the same fault, and needed [another fix](bug-hung-nodes-kept-a-block-unread.md).
