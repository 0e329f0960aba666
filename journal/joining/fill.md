# The fill

- **Decision.** The *fill*, which downloads the rest of the state in the background, keeps no record of its progress. It
  asks the store which subtrees are missing, and fetches them under the newest root. The number of requests in flight
  follows the measured delay.
- **Main figure.** A joiner that was killed halfway fetched only 0.6% of the state twice. In simulation, 20 million
  accounts take 33 s on a link that needs 30 s for their bytes.
- **Status.** Current, except for the pacing. The pauses before a proposal and the limits on the core were replaced by
  [the fill's pace](fill-pace.md), which also fetches more of the top of a large trie. The delay is now measured by
  [probes](fill-probes.md).

## The problem

20 million accounts are 738 MB on the wire, which takes 30 s on a 200 Mbit/s link. Meanwhile the root changes every
second, and peers discard each root after two minutes. The same link and the same core must also deliver a *witness*
every second: the paths that the joiner needs to vote on a block.

*Simulated* figures are from the real syncer, server and store on a clock in which work takes no time. *Lab* figures are
from real processes on one overloaded machine. [The entry on witnesses](witnesses.md) describes both.

## The store is the only record

The fill asks the store for the next few incomplete subtrees of the newest state. It fetches each as one *chunk* under
that state's root, and imports it. By then a new block has changed most chunks. But the changed paths came with that
block's witness, and the rest of the chunk still matches. A chunk that fails is still missing on the next *lap*, which
is one pass over the key space. So a restart, a jump to a newer root and a damaged page need no code of their own. In
the lab, with 4 million accounts, a joiner that was killed halfway fetched 0.6% of the state twice.

The fill estimates the size of the state from the depths of the verified paths of 64 random keys, so no peer can distort
it. The estimate sets the depth at which a chunk has about 4,000 leaves.

At first the fill waited for that estimate, and asked peers for the whole paths. When the last complete node of a
network jumped, no peer could give those paths. Its fill then never began, although it and its peers held the whole
state between them. Now the sample is read from the node's own store first, and the fill can start without an estimate.
After one attempt of at most a second, it begins with chunks sized for 65,000 accounts, and changes their depth if a
later attempt succeeds. The scenario `faults/only-complete-node-jumps` tests this.

That default errs towards large chunks, because those divide themselves. We simulated a default of a million accounts on
a state of 100,000, with 14 of 15 peers delaying their replies. The fill held only 6% after 30 s: the small chunks came
just within their timeout, so the slow peers counted as good.

A first version listed a fixed number of chunks in advance. With a slow server those entries went out of date and were
skipped. When many nodes joined together, their holdings became too scattered for them to serve each other. The fill now
lists only as many chunks as it requested in the last 600 ms.

## The order: how much of the top, and hot chunks

We asked whether the fill should fetch the top levels of the trie first, or the busiest chunks first, to make later
witnesses smaller. All four orders below were built (`8db6a8c`, which has the measurement as `tests/sim/order.rs`), and
all but the first were removed (`c2ca306`). *Hot first* counts the witnesses' keys in each chunk, and fetches the chunks
with the most before the lap.

The table is simulated, with one run a row: 8 million accounts, 15 peers, and 6,000 keys a block, of which 90% fall on
5% of the accounts. Witnesses were requested either [by key or by the block's name](witness-by-name.md).

| Levels of the top fetched below the chunks | Fill, MB | By key: all witnesses in MB, median time | Complete after | By name: the same | Complete after |
|---|---|---|---|---|---|
| **0** | 296.9 | 13.0, 81 ms | 15.7 s | 20.9, 79 ms | **15.7 s** |
| 4, the earlier setting | 297.9 | 13.1, 78 ms | 16.3 s | 22.3, 79 ms | 16.6 s |
| 8 | 313.9 | 10.0, 71 ms | 16.8 s | 23.7, 84 ms | 17.0 s |
| 4, hot first | 297.9 | 12.8, 82 ms | 16.1 s | **34.3, 111 ms** | 16.7 s |

With keys drawn by Zipf's law, the ranking was the same. The witnesses of the four rows took 7.7, 7.4, 5.7 and 7.3 MB by
key, and 14.2, 15.3, 16.0 and 22.9 MB by name.

We expected the top to halve the size of later witnesses. But witnesses reveal the top by themselves, so 8 levels cost
17 MB to save 3 MB, and a witness by name gains nothing from them. Even four levels, which are nearly free in bytes,
cost most of a second because they need a pass of their own.

There are no hot chunks either. Keys are hashed, so each chunk has its share of the busy accounts, and the joiner holds
those once a block has touched them. Worse, a fill in scattered order completes no range until the end, so every witness
keeps its full size.

We did not measure these orders on real nodes, or at 1.5 billion accounts, where a deeper top would reduce what a joiner
fetches for its own proposals.

## Before duty

The fill used to fetch its first 40 MB right from the start, to get the top of the trie. That does nothing for the first
vote, so it now waits until the node is voting, or for 3 s (`8909593`). **We reasoned this gain, and did not measure
it.** Receiving does not run at a low priority, and costs a small machine 5 ms for each MB just when it is connecting to
300 peers. The price is that the node is complete about a second later. We ran 28 starts with and without the change,
with half of the joiner's core taken. But the machine's load average was 90 to 400, and those runs show nothing.

## Yielding the link

A window limits the number of chunks in flight. Each chunk's time on the network is compared with the best time of the
same peer, and the window moves to keep the median excess at 20 ms. With a target of 25 ms, the slowest simulated query
of each of six seeds took 104 to 139 ms. With 20 ms it took 98 to 115 ms, and 96% of the link was in use. Servers report
how long they held each request, so that a busy server is not mistaken for a full link.

The table is simulated as above, with 15 peers and 50 queries a second for accounts that the joiner lacks. A *hedge* is
a request that was repeated to a second peer because the first was late.

| Window | Complete after | Witness p50, p99 | Query p99 | Hedges |
|---|---|---|---|---|
| 64 chunks always in flight | 13 s | 436, 472 ms | 471 ms | 110 |
| A fixed window of 8, which suits this link | 16 s | 85, 120 ms | 95 ms | 0 |
| **By delay** | 14 s | 121, 150 ms | 129 ms | 0 |
| The same, each window sent at once | 14 s | 132, 144 ms | 131 ms | 0 |
| The same, not pausing for a witness | 13 s | 120, 139 ms | 139 ms | 0 |

A fixed window that happens to fit the link gives lower latency. But 8 chunks would use only a twelfth of a gigabit link
at 150 ms, and even 4 made a witness take over a second on a 6 Mbit/s link. At 20 million accounts the simulated fill
takes 33 s, and queries take 128 ms at p99.

**Pausing the fill when a witness is requested gained nothing**, which surprised us. The chunks that are in the
witness's way were requested a round trip earlier. On real nodes it is worse, because servers put the fill aside while
they execute the block, and then send all of it together with the witness. So we stopped the fill from 100 ms before a
proposal was due until its witness had arrived. We ran the two variants side by side in the lab, three times, with 10
million accounts, three peers at 50 ms and one at 100 ms:

| Variant | One peer's part of a witness on the network, p50 | From request to whole witness, p50 | Joiner's vote p50 (full nodes') | Complete after |
|---|---|---|---|---|
| Pause for the witness only | 77, 96, 99 ms | 131, 103, 137 ms | 399 (278), 293 (180), 381 (186) ms | 25.7, 24.1, 21.6 s |
| **Pause before the proposal** | 69, 73, 72 ms | 124, 103, 103 ms | 292 (247), 246 (184) ms, lost | 26.7, 23.5 s, lost |

On so busy a machine, only the first column of figures can be trusted. One report was lost when the lab crashed.

## Yielding the core

Chunks are verified and stored on threads at nice 10. At nice 19, such a thread could be starved while it holds the
store's write lock (reasoned). Up to 64 chunks may wait for those threads, so the link stays busy while a block is
executed.

On loopback with one core for each node, where the core is the limit, 20 million accounts took 21.6 s and no vote was
missed.

## Liars

At first an untried peer counted like any other. In simulation, fourteen nearby peers that stalled then kept a joiner at
0.1% of the state for 30 s: they filled the window, and each retry went to the next of them. Now a peer gets one chunk
at a time, outside the window, until it has delivered one. The top of the trie, retries and the last 5% go only to peers
that have delivered. In the lab, with five liars and one honest peer at 150 ms, 3 million accounts took 17.5 s.

## Not done

A chunk is fetched whole even if the node holds most of it, so one damaged page costs about 180 KB.

## The rule in detail, at `fae65c84`

The [*fill*](fill.md) downloads the rest of the state, under the newest final root. It takes *chunks* of about 5,000 leaves, from a random position on,
and the top of the trie a few seconds ahead of them. Blocks' paths are stored where it has been, and [logged](../../docs/store-files.md#the-log-of-paths) elsewhere. A node with half of the state
takes all of the top first. The fill runs freely once two votes in a row have taken under 700 ms, or 20 s have passed. Until then it takes 40 MB, and nothing while paths are logged. In a herd it prefers peers whose demand is low. From an incomplete peer it
takes [whatever that holds](../bugs/joining/bug-fill-from-sparse-peers.md).

After a jump, it [mends](../recovery/mending.md) a changed subtree in two round trips: it sends fingerprints of its
cells, and then a digest of the old leaves of those that differ. If an incomplete peer's result has the wrong hash, paths lead to
what is wrong and [prove the rest](../bugs/recovery/bug-mending-from-rotten-peers.md). After two other failures, it fetches the subtree whole.

The fill has [no fixed rate](fill-pace.md). It keeps the link's queue near 15 ms, and waits while a block is hashed. Like
[all background work](background-work.md), it gets less CPU time under *pressure*, which is when votes and writes come near their deadlines.
Votes that [only wait for paths](fill-under-pressure.md) take the link from it meanwhile, and leave it a third of the idle time.
