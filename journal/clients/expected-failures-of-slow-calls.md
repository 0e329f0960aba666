# Showing the open bugs of slow calls without waiting for them

**Each has a test that does not depend on the machine's speed.** Independent testers (models) showed them on real processes, in runs of a minute or two. No fix has been tried.

| Id | Cause | How the test shows it | What it leaves out |
|---|---|---|---|
| T2 | Each request for handovers has a time limit, and their loop has none | On a mock clock, five handovers at 9 s each time out `block` beside an honest node | The Rust client, and `watch` |
| I8 | The client runs 256 calls at once, and nginx admits 16 | A mock with the limit of `deploy/nginx.conf` has to refuse requests | The timeouts that follow |
| I7 | A request has 10 s, and each try has the same size | 10,000 addresses at 384 kbit/s, on a mock clock | `sendAll` |
| M5 | The same in Rust | A node answers 408 three times, and gets the same batch each time | Balances, and the client's own 10 s |
| I14 | What a node fetches fills only its newest state | In the simulator, 1,000 keys one height below the head cost 193 KB each time | The thin link |
| I16 | An incomplete node admits 4,000 addresses a second, and keeps 120 heights | A mock of both, with the list and the time scaled by 1/30 | A fix in the node would not show |

With its trigger left out, each of the four TypeScript scenes ended well, and so failed its test. I14 has its control as a test of its own.
