# Requests whose time ended together each opened a connection

**On starved cores, one TypeScript client passed the shipped limit of 32 connections.** A request that is given up now keeps its place for half a second.

**How it showed.** `proxies.test.ts` failed on "limiting connections" in 3 of 24 runs, all while about eight networks and a compiler shared three cores.

**Cause, by reading and by the test below.** Calls that begin together reach their 10 s together. Each that was ended freed a place for the next in line, which dialled and was ended at once.

**A wrong guess.** We first blamed only [the repeats of slow requests](bug-paused-node-behind-a-balancer.md), and undid those for a time. The three failures came after that.

**Cost.** At a proxy, a place is idle for 0.5 s after each such request.

**Test.** `requests whose time ends together do not each open a connection first`, in `clients/typescript/test/queue.test.ts`.
