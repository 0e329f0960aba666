# Paths are kept in memory, and a proof is gathered from them

Every load keeps its paths for five blocks, and a block's proof or a peer's reply is put together from those in one walk.
For 30,000 keys among 1.5 billion accounts that takes 34 ms of one core, where merging and then cutting took 100 ms and reading them again 480 ms.
Requests for a witness by its block's name are gone.

Code: `crates/trie/src/gather.rs` and `crates/sync/src/load/`.

## The problem

With hints, a node reads or fetches a block's paths a second or more before the block exists, under a root that is two or three blocks older than its parent.
Three things then stood in the way.

- **Joining those paths to the parent was dear, and all or nothing.** The code that did so for a node that catches up read everything again, merged whole fragments, and cut the result: 150 ms on one thread
  for 30,000 keys. If three keys were missing it fetched the whole witness.
- **A server read the same paths again for each joiner.** Replies over 640 KB were never shared, and at this size that was all of them.
- **A request by name would now fetch everything twice.** It leaves before the block is here, so the asker cannot know whether the hints were true. And it always came from the root:
  15.8 MB for 30,000 keys, against 11.6, 7.8 and 5.8 MB for an asker that holds the top 20, 24 and 26 levels.

## One walk

`Fragment::gather` starts from the trusted root and follows the sorted keys. At each position it goes on with any fragment that has a node of the hash that the parent names.
It hashes nothing, and it needs no account of which fragment is of which version. Once a key is alone, its remaining path is one `memcpy`.

`load/recent.rs` chooses the fragments: those whose keys are wanted, and the paths of the blocks between their version and the wanted one. A wrong choice leaves holes, which are then read or fetched in
a second pass. So no promise rests on that module.

`cargo run --release -p kestrel-ledger --all-features --example costs vote`, under `taskset`. The block has 30,000 keys, all of them new, which were read three blocks earlier in five batches. Its proof has
970,000 nodes and takes 45 MB of memory. Each figure is the least of seven, in ms, on a shared machine with a load average of 40 to 90.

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

A fragment keeps its leaves in key order, so a key that is present is found there without touching its path. That removed two of the four walks of a vote.

**Four cores give less than a factor of two.** A fragment is one array, so the threads' parts are copied together afterwards, which takes about 10 ms. Threads that take 32 small parts as they become free
(`e8dd96e`) should suffer less from a busy core, but everything is then copied by one thread. They lost in all of six alternating runs: 27 to 50 ms against 22 to 33 for gathering, and 34 to 100 against 22 to 43 for hashing,
three of the runs beside busy loops. Writing in place would need `unsafe`, or a fragment made of several arrays, and was not built.

## Serving

A joiner asks by key, from where its own knowledge ends, so no two joiners' requests are equal. What is shared is the dear part, which is reading and hashing the cells.

- Paths that the server has in memory are cut from there, at under 2 µs a key. Reading them took 16 µs.
- A load reads the store in *runs* of 256 neighbouring keys. A run is read once, by the load or by a request that needs it first. Waiting for the server's whole load would have been simpler,
  but a request needs only a twelfth of it.
- Requests that really are equal, as those of blank joiners, still share one reply.

With 99 joiners and 201 servers, each server would cut half a witness for each block, which is about 25 ms (reasoned; no such herd was run).

## A block without hints

It is asked for by key once it is here. The first version was slower than by name: on 16 machines of four cores, at about 9,500 transfers a second, a joiner's median vote went from 475 to 600 ms, while the full nodes' went
from 431 to 390. That run also had a faster fill, so the figure is an upper bound. The four nearest servers had cut nearly all witnesses, each in one or two requests on one thread. Two changes followed.

- The choice of peers no longer counts rounds of slow start, which a warm connection does not have. So a large witness goes to more peers.
- A peer's part is asked for in up to four requests of about 1,024 keys. The server reads them side by side, and the asker verifies each as it arrives.

## Warm connections

At an MTU of 1,500, 15 MB over 12 new connections took 1,204 ms at a round trip of 150 ms and 1 Gbit/s, and 288 ms from then on. The request by name had not helped with that.
Now a node that lacks state asks its first twelve complete peers for *padding* as soon as each has answered a probe, which is while it is still looking for the head. The server sends 40 bytes for each key of its newest
block, at most 1 MB, and nothing if the connection's initial window is larger than that. So at an MTU of 60,000 blocks of under 15,000 keys cost no padding.

In the lab, with seven validators, 6,000 transfers a second, an MTU of 1,500 and every peer 150 ms away, a joiner was started eight times with each build. The load average was about 150.
The time to fetch its first whole witness of 9,400 to 12,100 keys was:

| | Starts | ms |
|---|--:|---|
| Cold | 7 | 844, 874, 929, 986, 1,152, 1,377, 1,574 |
| Warmed | 6 | 458, 488, 532, 535, 590, 652 |

One start of each build met a block of twice the size (1,127 and 1,042 ms), and one warmed start had hints for its first block.

## Wrong guesses

- We expected starting threads and asking for the number of cores to matter. Together they take under half a millisecond of a vote, and both stay.
- We expected a load ahead to gather nothing but what it had just read. But one key in a batch of 8,000 usually lies in an older block, and so five blocks' paths were walked for all 8,000. On the separate machines the threads that
  gather took 10 to 14% of a full node's CPU. A fragment that under a sixteenth of the keys need is now cut down to them first.
- A load first chose its fragments again when its fetch came back. By then the oldest had often expired, and a joiner paid a second round trip for a dozen keys. It now holds on to them.
- Much of the time that varied was not in this code at all: the allocator gave each fragment of over 32 MiB back to the kernel, which cleared it again for the next block.

## The price

The kept paths take about 850 MB at 15,000 transfers a second among 1.5 billion accounts (reasoned from their sizes). They are bounded by a quarter of `memory_mb`, on top of it, and the oldest go first.
