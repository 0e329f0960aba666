# Parked payments kept out the one that funds them

**Calls of the TypeScript client keep their places at a crowded proxy only while some call ends now and then.**

An independent tester (a model) sent 300 payments of unfunded keys and then those that fund them, through a proxy 200 ms away. All 600 were open after 75 s. Before
[the bound on requests to a proxy](bug-many-calls-through-nginx.md), all were paid in 8.6 s.

A call kept its place for as long as requests waited long, and the polls of 256 parked payments saw to that by themselves. Now they give way once no call has ended for 15 s, which is what such a list costs more than before.

The test is in `clients/typescript/test/queue.test.ts`.
