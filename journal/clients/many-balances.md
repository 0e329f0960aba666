# Many balances at one height

`POST /v1/accounts` reads up to 10,000 accounts through the same function as one, and a joiner with no state proves 1,000 cold ones of 20 million in 66 to 190 ms.

**The problem.** A thousand single queries took 2.3 s and spanned three heights, so their sum did not reconcile. No past balance could be read.

**The design.** `State::read` takes a list of keys and a wanted height. One key still joins the batches of `Queries`, which exist to make many callers
share a walk. A list is already a batch, and goes to `Syncer::load`. The proof is one fragment and one certificate, in the format that a single answer has,
so each client and the checker have one verifier for both.

The clients first ask for one account in the usual way, and then for the rest at exactly that height. The other option was to give the new route
`min_height` and `stale`. It would save a round trip, but repeat the rules about old answers, polls and retired sets in both clients, and a list of over 10,000 needs
a named height anyway. It was not built.

**What a stranger can cost.** Each address is charged 15 µs against the caller's share of CPU, as a single query is. One caller has one full request in flight, the node
reads 40,000 addresses at once, and unread replies count against the budget for blocks. The work runs on the threads that give way to votes.

**Figures.** Four validators and a follower with its fill off, 20 million accounts, the debug build, loopback, all on ten cores of a machine with a load average of 55.
Every answer was verified. The API's times include the proof. Each figure is one run unless it is a range.

| Addresses | API, complete node | API, joiner | Command, complete | Command, joiner | TypeScript, complete | TypeScript, joiner |
|---|---|---|---|---|---|---|
| 10 | 12 ms | 35 ms | 0.03 s | 0.17 s | 0.02 s | 0.08 s |
| 1,000 | 22 to 49 ms (5 runs) | 66 to 190 ms (5) | 0.37 s | 0.29 s | 0.14 s | 0.24 s |
| 10,000 | 280 and 326 ms | 358 and 449 ms | | | | |
| 100,000 | | | 3.1 s | 23 s | 16 s | |

The reply is 1.0 MB for 1,000 addresses and 8.0 MB for 10,000. The command's times include a poll. TypeScript spends 0.1 ms of CPU on an address, mostly
to hash the proof. A joiner admits 4,000 cold keys a second, which explains its 23 s. While 100 of 1,000 accounts paid the others, the joiner gave the same sum
at ten heights.

Sixteen connections then asked one validator, which was held to one core, for 10,000 absent addresses each, as fast as it answered. It gave 92 answers in 15 s.
The stages of its votes added up to 15 ms at most, against 4 ms before, and it never abstained. The blocks were empty, so a flood beside full blocks is not measured.

**Limits that remain.**

- A list must be read before its height leaves the 120 that are kept: about 500,000 addresses from a joiner, or 750,000 in TypeScript. The error is then `gone`.
- On an incomplete node these requests share their allowance with the mempool's samples. While it is spent, the mempool takes senders as funded, as it does whenever a read fails.
- If an incomplete node keeps a height that its peers do not, it gives the retryable refusal until that height has left its own window too.

## One URL, several nodes

One `gone` ruled a URL out, so one pruned node behind a balancer ended a `watch`. The clients now ask for a block up to 32 times in a row, at the level of
one request, so the ranking of nodes has no new state. With one good node in three, drawn at random, two blocks in a million are still missed, where eight tries would
miss one in 26. A node also closes the connection after a `gone`, since a balancer of connections would otherwise send all 32 to the same node. The cost is 32 round trips
before a true `gone` is believed. The tests use a mock that answers in turn, and no real balancer was tried.
