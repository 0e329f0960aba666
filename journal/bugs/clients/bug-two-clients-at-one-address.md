# Two clients at one address flooded the proxy with refused requests

**Each TypeScript client sent 12 requests at a time, where the shipped nginx allows an address 16.** A client now halves its share when the proxy refuses it.

**Who found it.** The author of [the bound](bug-many-calls-through-nginx.md), by reading. We showed it with a mock of that limit, and 300 calls of each client.

| Refused requests | 2 clients | 6 clients |
|---|---|---|
| A fixed 12 places | 4,388 | 40,637 |
| A refusal halves them, down to 2, and 32 answers bring one back | under 60 | 5,779 |
| Also, a refused request keeps its place for 0.5 s, if the URL has lately answered | 8 | 1,588 |
| **The same whenever the refusal names a server** | 8 | 113 |

The third failed for clients that had not had one answer yet. A node's own refusals are JSON, and change nothing.

**Cost.** After an outage in which a balancer answers 503, a client takes 320 answers to regain its 12 places. The Rust client makes one request at a time for each call, and is unchanged.

**Tests.** `2 clients at one address come to share the proxy's limit`, and the same with 6, in `clients/typescript/test/slow.test.ts`.
