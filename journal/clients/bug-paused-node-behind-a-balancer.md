# One paused node behind a balancer timed out most payments

**Through nginx with one of three nodes paused, 81 of 100 payments of the TypeScript client timed out.** A small request that others overtake is now begun anew, and all 100 were paid in 24 s.

**Who found it.** An independent tester (a model), whose script gave those figures.

**Cause.** Every third request hung for its whole 10 s, and those soon filled [the 12 places](bug-many-calls-through-nginx.md) at the proxy.

**Fix.** A request with no reply after 1.2 s is given up and repeated, up to three times, if the URL has just answered another within 0.6 s. So nothing changes on a slow link. Polls and large uploads are left alone.

**Cost.** A query that is truly slow beside quick ones, as at an incomplete node, can be made four times and take 3.6 s longer. The Rust client has no such places, and still loses 10 s on each hung request.

**Test.** `calls get on though a proxy gives every third request to a node that hangs`, in `clients/typescript/test/slow.test.ts`.
