# Reads for many coming heights crowded out a payment

**Through nginx, 250 calls that each waited for another height made a `send` beside them time out.** Of the requests that name a height, the lowest now goes first.

**How it showed.** An independent tester (a model) saw a `timeout` after 30 s, where the payment took 0.7 s without the proxy.

**Cause.** [Each height had a line of its own](bug-waiting-reads-held-up-payments.md). A node holds such a request for 0.9 s, so a round of 250 lines took 19 s.

**Fix.** They share one line. No higher height can be answered before a lower one, so this costs nothing.

**Test.** `reads that wait for many coming heights hold up no other at a proxy`, in `clients/typescript/test/slow.test.ts`.
