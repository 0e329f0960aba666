# The fill

*The pauses before a proposal and the limits on the core that are described here are replaced by [the fill's pace](fill-pace.md), which also goes deeper into the top of a large state.*

**Problem.** 20 million accounts are 738 MB on the wire, 30 s of a 200 Mbit/s link, under a root that changes every second and is pruned after two minutes. The same link and the
same core must deliver a witness every second. *Simulated* and *lab* are as in [witnesses.md](witnesses.md).

## The store is the only record

The fill keeps no list of what is done. It asks the store for the next few incomplete subtrees of the head, fetches each under that head's root, and imports it. By then a block has
touched most chunks, but the touched paths came with the block's witness, and the rest of the chunk still matches. Whatever fails is still missing on the next lap.
So a restart, a jump and a damaged page need no code of their own. Killed halfway in the lab (4 million accounts), a joiner fetched 0.6% twice.

The size of the state comes from the depth of 64 random keys' verified paths, so no peer can bend it. It sets the depth at which a chunk has about 4,000 leaves.
At first the fill waited for that estimate, and asked peers for the whole paths. When the last complete node jumped, no peer could give them, and its fill never began, although it and its peers
held everything between them. Now the sample is read from the node's own store first, and the fill needs no estimate: after one attempt of at most a second it begins with chunks for 65,000 accounts, and
changes their depth if a later attempt succeeds. The guess errs towards large chunks, which divide themselves. With a guess of a million for 100,000 accounts, and 14 of 15 peers dripping their replies, the simulated fill
held 6% after 30 s: small chunks came just within their timeout, so the dripping peers counted as sound.
`faults/only-complete-node-jumps` guards this.

A first version surveyed a fixed number of chunks ahead. With a slow server they went stale and were skipped, and a herd's holdings became too scattered to serve each other. It now looks
as far ahead as its last 600 ms of requests.

## The order: how much of the top, and hot chunks

All of these were built (`8db6a8c`, which has the measurement as `tests/sim/order.rs`), and all but the first removed (`c2ca306`). *Hot first* counts where witnesses' keys fall, and fetches the chunks with
most before the lap. Simulated, 8 million accounts, 15 peers, 6,000 keys a block of which 90% fall on 5% of the accounts; one run each. Witnesses went [by key or by name](witness-by-name.md):

| The top, in levels below the chunks | Fill, MB | By key: witnesses' MB, p50 | Complete | By name | Complete |
|---|---|---|---|---|---|
| **0** | 296.9 | 13.0, 81 ms | 15.7 s | 20.9, 79 ms | **15.7 s** |
| 4, as it was | 297.9 | 13.1, 78 ms | 16.3 s | 22.3, 79 ms | 16.6 s |
| 8 | 313.9 | 10.0, 71 ms | 16.8 s | 23.7, 84 ms | 17.0 s |
| 4, hot first | 297.9 | 12.8, 82 ms | 16.1 s | **34.3, 111 ms** | 16.7 s |

With keys drawn by Zipf's law the order was the same. By key: 7.7, 7.4, 5.7 and 7.3 MB. By name: 14.2, 15.3, 16.0 and 22.9 MB.

We expected the top to halve later witnesses. But witnesses reveal the top by themselves, so 8 levels cost 17 MB to save 3, and a witness by name gains nothing from it at all. Even four levels, which are nearly free in bytes,
cost most of a second, because they are a pass of their own. Hot chunks do not exist: keys are hashed, so each chunk has its share of hot accounts, and those are held once they are first touched. Worse, a scattered fill completes no range
until the end, so every witness stays whole. Not measured: these orders on real nodes, or at 1.5 billion accounts, where a deeper top would shrink a joiner's own proposals.

## Before duty

The fill used to take its first 40 MB from the start, for the sake of the top. Since that does nothing for the first vote, it now waits until it is released, or 3 s (`8909593`). **The gain is reasoned**: receiving is not done at a low priority, and costs
a small machine 5 ms a MB just when it shakes hands with 300 peers. The price is about a second of the time to complete. We ran 28 starts with half of the joiner's core taken, with and without, but the machine's load was 90 to 400, and they show nothing.

## Yielding the link

Chunks in flight are limited by a window that follows delay. A chunk's time on the network is compared with the best that its peer has done, and the window moves to keep the median excess at 20 ms (at 25 ms the slowest simulated query of six seeds took 104 to 139 ms, and at 20 ms 98 to 115, with 96% of the link in use). Servers
report the time that they kept a request, so that a busy server is not taken for a full link. Simulated as above, with 15 peers and 50 cold queries a second:

| | Complete | Witness p50, p99 | Query p99 | Hedges |
|---|---|---|---|---|
| 64 chunks always in flight | 13 s | 436, 472 ms | 471 ms | 110 |
| A fixed window of 8, which suits this link | 16 s | 85, 120 ms | 95 ms | 0 |
| **By delay** | 14 s | 121, 150 ms | 129 ms | 0 |
| The same, each window sent at once | 14 s | 132, 144 ms | 131 ms | 0 |
| The same, not pausing for a witness | 13 s | 120, 139 ms | 139 ms | 0 |

A fixed window that happens to fit is better for latency, but 8 chunks would use a twelfth of a gigabit link at 150 ms, and even 4 made a witness miss its second on a 6 Mbit/s one.
At 20 million accounts the simulated fill takes 33 s, with a query p99 of 128 ms.

**Pausing when a witness is asked for bought nothing**, which surprised us: what is in the witness's way was requested a round trip earlier. On real nodes it is worse, because servers put the fill aside while they
execute the block and then send it all together with the witness. So the fill now stops from 100 ms before a proposal is due until its witness is in. Lab, 10 million accounts, three peers at 50 ms and one at 100, the two
variants side by side, three times:

| | A stripe's time on the network, p50 | From request to whole witness, p50 | Joiner's vote p50 (full nodes') | Complete |
|---|---|---|---|---|
| Pause for the witness only | 77, 96, 99 ms | 131, 103, 137 ms | 399 (278), 293 (180), 381 (186) ms | 25.7, 24.1, 21.6 s |
| **Pause before the proposal** | 69, 73, 72 ms | 124, 103, 103 ms | 292 (247), 246 (184) ms, lost | 26.7, 23.5 s, lost |

The first column is the one to trust on so busy a machine. One report was lost to a crash of the lab.

## Yielding the core

Chunks are verified and stored on threads at nice 10. At 19 such a thread could be starved while it holds the store's write lock (reasoned). Up to 64 chunks may wait for it, so the link keeps
running while a block is executed.

On loopback with one core a node, where the core is the limit, 20 million accounts took 21.6 s, with no vote missed.

## Liars

At first an untried peer counted like any other, and fourteen near stallers kept a joiner at 0.1% for 30 s (simulated): they filled the window, and each retry went to the next of them. Now a peer gets one chunk
at a time, outside the window, until it has delivered, and the top, retries and the last 5% go to peers that have. In the lab, five liars and one honest peer at 150 ms: 3 million accounts in 17.5 s.

## Not done

A chunk that is mostly held is fetched whole, so one damaged page costs about 180 KB.
