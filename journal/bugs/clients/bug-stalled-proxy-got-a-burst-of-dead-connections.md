# A proxy that had stalled got a burst of dead connections

**In TypeScript, a request that is given up now keeps its place until a later one is answered.** Two places always stay, so a client never waits for ever.

**How it showed.** `proxies.test.ts` still failed now and then on "limiting connections", after [the first fix](bug-ended-requests-opened-connections.md). An independent reviewer (a model) suspected the gate's 500 ms.
We forced it: 300 calls through the shipped nginx, which was paused for 12 s. On waking it refused 37 connections by its limit of 32. With the fix it refused none. That is one run each, and we did not see that a stall was the cause of the failures in CI.

**Cause.** The gate took half a second for proof that the proxy had let a request go. While the proxy stood still, the client dialled 12 more connections every half second, and all waited to be accepted.

**Cost.** After its requests have timed out, a URL gets two at a time until one is answered.

Test: `a proxy that has stalled gets few new connections, until it answers again`.
