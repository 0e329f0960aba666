# One core, in the order of urgency

Code: `crates/work`, `node/pools.rs`, `sync/queries.rs`, `node/http/{server,seats}.rs`.

**Problem.** 2,000 cold queries a second cost a joiner on one core 40 to 99% of its votes. Packet handling outside the
process left it 37% of the core, and inside it queries, votes and storing stood in one queue.

**Conditions.** `scenarios/join-queries.toml` cut to 4 validators, 5 million accounts and 45 s, each node pinned to a core,
the nearest peer at 50 ms. A real-time loop takes a share of the joiner's core, every 4 ms. With so few validators the joiner
also leads every fourth block. The machine was shared, with a load of 40 to 290 on 32 cores, and the same work took up to
twice as long on one core as on the next. Latencies are of the flood's answers from its fourth second on.

## What was built

- **A tokio runtime for each urgency**, since tokio has no priorities: votes at nice 0, the API at 1, storing final blocks and
  the mempool's forwarding at 5, the fill and upkeep at 10. Storing takes a vote's urgency when the head is behind the tip,
  or a busy node would vote on while its head fell ever further back (reasoned).
- **A stream of events moves to the urgent runtime** once its head is sent. Clients time votes by it.
- **Queries go in batches**: one hand-over to a thread, one walk of the store, one request and one merge for all that wait.
  Before, only the request was shared. The thread that reads woke 1,444 times a second for 96 ms, and now about 120 times for 22 to 36 ms.
- **A flood is not stored** beyond 200 paths a second. Storing it took 44 ms a second, and now 5.
- **A query skips the router**, whose layers took about 10 ms a second, and several more in the allocator.

| Half of the core taken | Votes on time; p99, ms | Flood refused or lost | Its p50, p99, ms |
|---|---|---|---|
| Before, three runs | 100%, 96%, 78%; 791, 1,013, 1,634 | 69% of probes; 90%; 91% | |
| `96908ae`, three runs | 100% each; 840, 546, 538 | none | 78, 190; 77, 169; 78, 214 |

The newer build also has a cheaper store and witnesses asked for by name, so not all of that is this work's.
The first of its runs, here and with 63% taken, was built a few commits earlier.

| `96908ae` | Votes on time | Refused or lost | p50, p99, ms |
|---|---|---|---|
| The whole core | 100% | none | 72, 139 |
| Beside an ordinary busy loop | 100% | none | 72, 153 |
| 63% taken, two runs | 100%; **97.6%** | none; **13%** | 90, 339; 94, 894 |

**The aim of a round trip plus 100 ms is met only with the whole core.** The node needs 290 to 370 ms a second here, so 37%
of a core is the edge, whatever the order. A query still costs about 70 µs, spread flat over the kernel, hyper and the store.
It also takes three packets, since its answer comes too late to carry the acknowledgement (reasoned).

## What failed

- **Answers at nice 4**, so that votes would clearly come first. A vote keeps several threads busy, and the one thread of the
  API then gets less than the flood needs. With half of the core taken, p99 was 205 (of the probes), 493 and 1,050 ms; at nice 0 it was 175,
  and votes were no later (p99 615 ms against 567 to 600). One thread can take only one thread's share, which is protection
  enough. At nice 0 with 63% taken, two runs lost votes, one of them at a load of 550. Hence 1.
- **Shedding queries after a slow vote** (last in `a173225`). With four in five refused, the API's thread used 108 ms a second,
  against about 130 with none. And a joiner's first vote is often slow, which then brought a minute of refusals and no duty.
  What is left are bounds on queues, and on cold keys a second.
- **A bug: a storm of connections that fed itself.** A client opens a connection for each query while none is idle. Queries
  waited up to 900 ms for a node that was starting, which took the connections to their bound of 2,048. There each accept
  walked all the others, and the node never caught up. On a separate machine it answered nothing for 12 s. Now the
  table is indexed, the bound is 4,096, and only 256 queries may wait for the head.
- **A shorter queue of connections, and answering before accepting**, against the same storm. After a pause of 3 s with 63%
  taken, the node took about 7 s to recover with and without. Taken out. It may yet matter where packets cost more.

## The rest of a node's CPU

Four full validators, 5 million accounts, 3,000 transfers a second, on loopback. Two networks side by side on the same
cores, one run: **346 ms a block before, 267 at `96908ae`**, most of the gain being the store's. Outside the trie and the store,
nothing large is left. Signatures take about a tenth, and switching between threads about as much, at 20 to 40 µs a switch in
these virtual machines.

| Tried | Found | Kept |
|---|---|---|
| Growing the table of files before any thread starts | Each doubling from 256 to 2,048 held up the caller for 25 to 36 ms. A join among 300 validators crosses several | yes |
| Giving freed memory back after 10 s, not 1 | Page faults fell from 250 to 550 a second to about 10 in most runs: under 1% of the CPU, for up to 8% more memory side by side | yes, one line |
| Thin LTO with one codegen unit | 2 and 3% less CPU, old and new on the same core. The node alone then took 16 CPU-minutes to build | no |
| Hashing and sorting a block's keys only once | 0.5 ms each time ([signatures.md](signatures.md)), which no run could show | not built |
| Fewer syncs | About 14 a block, all but two of them the engine's. With its writes they take about 2.5% of the CPU | not built |

The kernel's clearing of pages was taken for the allocator's. On a real disk, 3 of its 4% were for the page cache under the store's log.

**Without AVX-512 IFMA** the signature library falls back to portable code. With the processor's features masked in a debugger,
3,000 signatures in a batch took **52 ms, against 12**, and 30 took 1.2 ms against 0.2. That is on the way to each vote. A second
library for such machines would have to agree with the first on every crafted signature, so none was added.
