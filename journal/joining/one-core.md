# One core, in the order of urgency

- **Decision.** A node runs its work on separate threads by urgency: votes first, then answers, then storing, then
  background work. Queries are handled in batches. We tried refusing queries after a slow vote, and that did harm.
- **Main figure.** With 2,000 queries a second for accounts that it lacks, and half of its one core taken, a joiner cast
  100% of its votes on time and refused no query. Before, it cast as few as 78% on time and lost about 90% of the
  queries.
- **Status.** Current, except that [every fetched path is now stored](keeping-verified-state.md). The shorter queue of
  connections, which failed here, [was adopted later](../network/query-floods.md).

Code: `crates/work`, `node/pools.rs`, `sync/queries.rs`, `node/http/{server,limits}.rs`.

## The problem

A *cold* query asks for an account that the node must fetch. 2,000 of those a second cost a joiner on one core 40 to 99%
of its votes. Packet handling outside the process left it only 37% of the core. Inside the process, queries, votes and
storing waited in one queue.

We measured with `scenarios/join-queries.toml`, cut to 4 validators, 5 million accounts and 45 s. Each node was pinned
to a core, and the nearest peer was 50 ms away. A real-time loop took a share of the joiner's core every 4 ms. With so
few validators, the joiner also leads every fourth block. The machine was shared, with a load average of 40 to 290 on 32
cores, and the same work took up to twice as long on one core as on the next. Latencies are those of the flood's queries
from its fourth second on.

## What was built

- **A tokio runtime for each level of urgency**, since tokio has no priorities. Votes run at nice 0 and the API at 1.
  Storing final blocks and forwarding transfers run at 5, and the background download and the store's maintenance at 10.
  Storing gets a vote's urgency when the state is behind the newest block. Otherwise a busy node would go on voting
  while its state fell ever further behind (reasoned).
- **A stream of events moves to the urgent runtime** once its response headers are sent, because clients time votes by
  it.
- **Queries go in batches.** All waiting queries share one handover to a thread, one walk of the store, one request and
  one merge. Before, they shared only the request. The reading thread woke 1,444 times a second and used 96 ms. It now
  wakes about 120 times, and uses 22 to 36 ms.
- **A flood's paths were not stored** beyond 200 a second. Storing them had taken 44 ms a second, and then took 5 ms.
- **A query skips the HTTP router**, whose layers took about 10 ms a second, and several more in the allocator.

| Half of the core taken | Votes on time; p99, ms | Flood refused or lost | Its p50, p99, ms |
|---|---|---|---|
| Before, three runs | 100%, 96%, 78%; 791, 1,013, 1,634 | 69% of probes; 90%; 91% | |
| `96908ae`, three runs | 100% each; 840, 546, 538 | none | 78, 190; 77, 169; 78, 214 |

The newer build also has a cheaper store, and [requests witnesses by name](witness-by-name.md), so not all of the gain
is from this work. The first of its runs, both here and below with 63% of the core taken, was built a few commits
earlier.

| `96908ae` | Votes on time | Refused or lost | p50, p99, ms |
|---|---|---|---|
| The whole core | 100% | none | 72, 139 |
| Beside an ordinary busy loop | 100% | none | 72, 153 |
| 63% taken, two runs | 100%; **97.6%** | none; **13%** | 90, 339; 94, 894 |

**The target of a round trip plus 100 ms is met only with the whole core.** The node needs 290 to 370 ms of each second
here, so 37% of a core is barely enough in any order. A query still costs about 70 µs, spread evenly over the kernel,
the HTTP library and the store. It also takes three packets, since its answer comes too late to carry the
acknowledgement (reasoned).

## What failed

- **Answers at nice 4**, so that votes would clearly come first. A vote keeps several threads busy, and the API's one
  thread then gets less time than the flood needs. With half of the core taken, p99 was 205 ms (measured on the lab's
  test queries), 493 ms and 1,050 ms. At nice 0 it was 175 ms, and votes were no later (p99 615 ms, against 567 to 600).
  One thread can take only one thread's share, which is protection enough. But at nice 0 with 63% of the core taken, two
  runs lost votes, one of them at a load average of 550. So we chose nice 1.
- **Refusing queries after a slow vote** (last in `a173225`). With four queries in five refused, the API's thread still
  used 108 ms a second, against about 130 ms with none refused. And a joiner's first vote is often slow, which then
  caused a minute of refusals, during which it was not on duty. What remains are limits on the queues, and on cold keys
  a second.
- **A bug: a storm of connections that fed itself.** A client opens a new connection for each query while it has no idle
  one. Queries waited up to 900 ms for a node that was starting, which took the connections to their limit of 2,048. At
  that limit, each new connection scanned all the others, and the node never caught up. On a separate machine it
  answered nothing for 12 s. Now the table is indexed, the limit is 4,096, and only 256 queries may wait for the node to
  catch up.
- **A shorter queue of connections, and answering before accepting new ones**, against the same storm. After a pause of
  3 s with 63% of the core taken, the node took about 7 s to recover, with or without this. We took it out. It may yet
  matter where packets cost more.

## The rest of a node's CPU

We ran two networks side by side on the same cores, once. Each had four full validators, 5 million accounts and 3,000
transfers a second, on loopback. A node used **346 ms of CPU a block before, and 267 ms at `96908ae`**. Most of that
gain is the store's. Outside the trie and the store, nothing large is left. Signatures take about a tenth, and switching
between threads about as much, at 20 to 40 µs a switch in these virtual machines.

| Tried | Found | Kept |
|---|---|---|
| Growing the table of files before any thread starts | Each doubling from 256 to 2,048 held up the caller for 25 to 36 ms. A join among 300 validators crosses several | yes |
| Giving freed memory back after 10 s, not 1 | Page faults fell from 250 to 550 a second to about 10 in most runs: under 1% of the CPU, for up to 8% more memory side by side | yes, one line |
| Thin LTO with one codegen unit | 2 and 3% less CPU, old and new on the same core. The node alone then took 16 CPU-minutes to build | no |
| Hashing and sorting a block's keys only once | 0.5 ms each time ([signatures.md](../mempool/signatures.md)), which no run could show | not built |
| Fewer syncs | About 14 a block, all but two of them the engine's. With its writes they take about 2.5% of the CPU | not built |

We had blamed the allocator for the time that the kernel spends clearing pages. On a real disk that is 4% of the CPU,
and 3 of those 4 were for the page cache under the store's log.

**Without AVX-512 IFMA**, the signature library falls back to portable code. With those processor features masked in a
debugger, a batch of 3,000 signatures took **52 ms, against 12 ms**. A batch of 30 took 1.2 ms, against 0.2 ms. Every
vote waits for that. A second library for such machines would have to agree with the first on every crafted signature,
so we added none.
