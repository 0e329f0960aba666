# Paths are kept in memory, and a proof is gathered from them

> **Partly replaced.** A block's paths are now [flat](flat-paths.md).

- **Decision.** The trie paths that a node reads or fetches stay in memory for five blocks. A block's proof, or a reply
  to a peer, is put together (*gathered*) from those in one walk.
- **Main figure.** For 30,000 keys among 1.5 billion accounts, gathering takes 34 ms of one core. Merging the pieces and
  cutting the proof out took 100 ms, and reading the paths again took 480 ms.
- **Status.** Current. It replaced [requests for a witness by its block's name](../joining/witness-by-name.md). An incomplete node now [keeps two blocks](../joining/a-joiners-memory.md).

Code: `crates/trie/src/gather.rs` and `crates/sync/src/local/`.

## The problem

With [hints](../joining/hints.md), a node reads or fetches a block's paths a second or more before the block exists. It does so
under a root that is two or three blocks older than the block's parent. We call each such read a *load*, and each piece
of the trie a *fragment*. Three things then stood in the way.

- **Bringing those paths up to the parent's root was slow, and all or nothing.** The existing code, written for a node
  that catches up, read everything again, merged whole fragments, and cut the proof from the result. That took 150 ms on
  one thread for 30,000 keys. If three keys were missing, it fetched all of the block's paths (its *witness*) again.
- **A server read the same paths again for each joiner.** Replies over 640 KB were never shared, and at this size all
  replies were that large.
- **A request by name would now fetch everything twice.** It is sent before the block arrives, so the joiner cannot know
  whether the hints were true. Its reply also always started at the root. That is 15.8 MB for 30,000 keys, against 11.6,
  7.8 and 5.8 MB for a joiner that holds the top 20, 24 and 26 levels.

## One walk

`Fragment::gather` starts from the trusted root, and follows the sorted keys. At each position it continues in any
fragment that has a node with the hash that the parent names. It hashes nothing, and does not need to know which
fragment belongs to which version. Once a key is alone in its subtree, the rest of its path is one `memcpy`.

`local/recent.rs` chooses the fragments. It takes those that hold wanted keys, and the paths of the blocks between their
version and the wanted one. A wrong choice only leaves gaps, which a second pass reads or fetches. So no promise depends
on that module.

The benchmark is `cargo run --release -p kestrel-ledger --all-features --example costs vote`, under `taskset`. The block
has 30,000 keys, all of them new, which were read three blocks earlier in five batches. Its proof has 970,000 nodes, and
takes 45 MB of memory. Each figure is the least of seven, in ms, on a shared machine with a load average of 40 to 90.

| | One core | Four cores |
|---|--:|--:|
| List and sort the block's keys (done twice) | 3 | 3 |
| Merge eight fragments, and cut the proof (before) | 100 | 91 |
| **Gather** | **34** | **21** |
| Check that no key ends in a hole: by following each path; by the leaves | 14; **0.4** | |
| Look up the accounts: by following each path; by the leaves | 12; **0.5** | |
| Hash the changes | 39 | 19 |
| Cut and encode all of it for a peer that holds the top 20 levels | 44 to 58 | |
| `available_parallelism` | 0.03 | |

A fragment keeps its leaves in key order, so a key that is present is found there without touching its path. That
removed two of the four walks of a vote.

**Four cores give less than a factor of two.** A fragment is one array, so the threads' parts are copied together
afterwards, which takes about 10 ms. We tried threads that take 32 small parts as they become free (`e8dd96e`). That
should suffer less from one busy core, but one thread then copies everything. It lost in all of six alternating runs,
three of them beside busy loops. Gathering took 27 to 50 ms against 22 to 33, and hashing 34 to 100 ms against 22 to 43.
Writing in place would need `unsafe`, or a fragment made of several arrays, and we did not build it.

## Serving

A joiner asks by key, from where its own knowledge ends, so no two joiners' requests are equal. What they can share is
the expensive part, which is reading and hashing the store's cells.

- Paths that the server has in memory are served from there, at under 2 µs a key. Reading them took 16 µs.
- A load reads the store in *runs* of 256 neighbouring keys. Each run is read once, by the load or by a peer's request
  that needs it first. It would have been simpler for a request to wait for the server's whole load, but it needs only a
  twelfth of that.
- Requests that really are equal, such as those of joiners that hold nothing, still share one reply.

With 99 joiners and 201 servers, each server would serve half a witness for each block, which takes about 25 ms. That is
reasoned: we had run no such network.

## A block without hints

Its paths are requested by key once it has arrived. Our first version of that was slower than requesting by name. On 16
machines of four cores, at about 9,500 transfers a second, a joiner's median vote went from 475 to 600 ms, while the
full nodes' went from 431 to 390 ms. That run also had a faster background download, so the difference is an upper
bound. The four nearest servers had served nearly all witnesses, each in one or two requests on one thread. We made two
changes:

- The choice of peers no longer counts rounds of TCP slow start, which a warm connection does not have. So a large
  witness is spread over more peers.
- Each peer's part is split into up to four requests of about 1,024 keys. The server reads them in parallel, and the
  joiner verifies each as it arrives.

## Warm connections

With an MTU of 1,500, a round trip of 150 ms and 1 Gbit/s, the first 15 MB over 12 new connections took 1,204 ms. From
then on the same transfer took 288 ms. Requests by name had not helped with that.

Now a node that lacks state warms its connections. It asks its first twelve complete peers for *padding* as soon as each
has answered, which is while it is still looking for the newest block. The server sends 40 bytes for each key of its
newest block, and at most 1 MB. It sends nothing if the connection's initial window is larger than that. So with an MTU
of 60,000, blocks of under 15,000 keys cause no padding.

We started a joiner eight times with each build, in the lab, at a load average of about 150. The network had seven
validators, 6,000 transfers a second, an MTU of 1,500, and every peer 150 ms away. The table has the time to fetch its
first whole witness, of 9,400 to 12,100 keys.

| | Starts | ms |
|---|--:|---|
| Cold | 7 | 844, 874, 929, 986, 1,152, 1,377, 1,574 |
| Warmed | 6 | 458, 488, 532, 535, 590, 652 |

The table leaves out three starts. One of each build met a block of twice the size (1,127 and 1,042 ms), and one warmed
start had hints for its first block.

## Wrong guesses

- We expected that starting threads and asking for the number of cores would matter. Together they take under half a
  millisecond of a vote, so we kept both.
- We expected a load to gather nothing but what it had just read. But one key in a batch of 8,000 usually lies in an
  older block, and so the paths of five blocks were walked for all 8,000 keys. On the separate machines, the gathering
  threads took 10 to 14% of a full node's CPU. A fragment that under a sixteenth of the keys need is now first cut down
  to those keys.
- At first a load chose its fragments again when its fetch came back. By then the oldest had often expired, and a joiner
  paid a second round trip for a dozen keys. A load now keeps its fragments.
- Much of the variation in time was not in this code at all. The allocator returned each fragment of over 32 MiB to the
  kernel, which cleared that memory again for the next block.

## The price

The kept paths take about 850 MB at 15,000 transfers a second among 1.5 billion accounts (reasoned from their sizes).
They are bounded by a quarter of `memory_mb`, on top of it, and the oldest go first.
