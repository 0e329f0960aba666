# One paused node behind a balancer timed out most payments

**Through nginx with one of three nodes paused, 81 of 100 payments of the TypeScript client timed out.** Once a request has hung, the client now repeats those that others overtake.

**Who found it.** An independent tester (a model), whose script gave those figures.

**Cause.** Every third request hung for its whole 10 s, and those soon filled [the 12 places](bug-many-calls-through-nginx.md) at the proxy.

| Attempt | Result |
|---|---|
| Repeat a small request after 1.2 s, if the URL has just answered another quickly | All 100 paid in 24 s. But on busy cores, 4 of 24 runs of `proxies.test.ts` passed the shipped limit of 32 connections, with a healthy node, so we undid it. That failure had [another cause](bug-ended-requests-opened-connections.md) too |
| The same if a later request has overtaken it, with half a second's rest for its place | Too slow: on busy cores, 27 were paid of the 50 that had funds |
| Repeat nothing until one that was overtaken has hung for 3 s. For the next 30 s, repeat after 0.2 s | All 100 paid in 10 s. But polls still hung, and 50 keys without funds kept a run going for 32 s |
| **The same for polls and bodies too, with more time** | All 100 paid in 12 s, and 250 in 16 s. Without it, 13 of 100 |

No healthy node holds a small query for 3 s, so beside one nothing is repeated. The time is counted in 30 timers, so a starved program reads its sockets before it decides.

**Cost.** For 30 s after such a sign, a request that is only slow may be made several times, each on a new connection, and with more time. Only a proxy that names itself in `Server` is treated so.

**Tests.** `calls get on though a proxy gives every third request to a node that hangs` and the two after it, in `clients/typescript/test/slow.test.ts`, and `checker/reproductions/paused_node_behind_a_balancer.py`.
