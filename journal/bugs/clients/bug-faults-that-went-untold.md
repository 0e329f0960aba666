# The TypeScript client did not report a node that hung, or a liar behind it

**When a later node answered first, `onFault` heard nothing of the others.** It is now told of each lie, and of a node that was still silent after 2 s.

**How it showed.** With a node that hung, a liar and an honest node, `account`, `recentAccount` and `prepare` gave the true answer and reported no fault.

**Who found it.** A tester of the clients, on `d659a5b`. It came with [the fix that asks all nodes after 3 s](bug-wrong-clock-kept-a-payment-unsent.md#and-with-a-balance).

**The cause.** The errors of those extra requests were dropped, and the request to the node that hung was ended before it could fail.

**The fix.** Those errors are reported, and a lie among them has the usual penalty. So is the wait for the node that was overtaken. Each node's extra
requests also have an abort signal of their own, because Node.js warned of too many listeners on the shared one.

**The cost.** `onFault` can hear of one node every 3 s while a call lasts.

**The test** is "a node that hangs, and a liar behind it, are reported though a third node answers" in `clients/typescript/test/faults.test.ts`. It failed without the fix.
