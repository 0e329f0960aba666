# A node that was stuck in the past kept a receipt back

**The TypeScript client's `send` never got its receipt if one node gave only old answers and the honest one was slow.** It now
asks every node for the sender's account when one node has lost the payment. Nothing was paid twice, and no release had the bug.

**How it showed.** A tester gave the client two nodes. One replayed a true but old account and knew no transfer. The other was
honest and 300 ms away. The payment was final, yet 6 of 6 calls ended with `timeout`.

**The cause** was the fix for [a wrong clock](bug-wrong-clock-kept-a-payment-unsent.md), since which `send` takes an old
account. Every 3 s the honest node got one request, which was always the submission. That was slow enough to put it behind
the stuck node again.

**The fix.** When a node does not know the payment and the nonce seems unused, `send` asks all nodes for the account, and waits
for none. A proven answer raises the least height that the client accepts, which a stuck node cannot meet. No clock is involved.

The Rust client does not have the bug. Each of its rounds demands a higher block than the last.

**The cost** is one more request to each node, at most every 3 s, while a node keeps losing a payment.

**The tests** are "a node that is stuck in the past keeps no receipt from a client whose honest node is slow" and "nor does it
hide a rival by saying that it holds the payment" in `clients/typescript/test/faults.test.ts`. Both failed without the fix.
