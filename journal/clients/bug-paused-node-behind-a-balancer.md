# One paused node behind a balancer times out most payments

**Through nginx with one of three nodes paused, 81 of 100 payments of the TypeScript client timed out. This is open:** a fix worked, but had to be undone.

**Who found it.** An independent tester (a model), whose script gave those figures.

**Cause.** Every third request hangs for its whole 10 s, and those soon fill [the 12 places](bug-many-calls-through-nginx.md) at the proxy.

**The attempt.** A small request with no reply after 1.2 s was given up and repeated, if the URL had just answered another quickly. All 100 were then paid, in 24 s.
But on busy cores, 4 of 24 runs of `proxies.test.ts` then passed the shipped limit of 32 connections, with a healthy node. A client that is itself slow cannot tell that from a node that hangs, and each
repeat opens a connection. The bug costs only time, and a balancer's health checks or a list of URLs avoid it, so we undid the fix.
That failure then turned out to have [another cause](bug-ended-requests-opened-connections.md) too, so the attempt may be worth a second try.

**Test.** `calls get on though a proxy gives every third request to a node that hangs`, in `clients/typescript/test/slow.test.ts`, is expected to fail.
