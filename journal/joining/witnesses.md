# Witnesses and cold queries

- **Decision.** A joiner asks its peers for a block's paths by key, and says for each key how deep its own knowledge
  goes. One round trip then brings the *witness*: all of the trie that it lacks to execute the block. The request is
  split among several peers, and a late part is asked of another. Bad peers are asked last, and are never banned.
- **Main figure.** With five lying peers and one honest peer 150 ms away, a joiner was voting after 2.3 s and cast all
  33 votes on time.
- **Status.** Current. Since [hints](hints.md), and now with [slices](../consensus/streaming.md), most of a witness is fetched before its block exists. The shedding of
  queries was [removed](one-core.md).

## The problem

A joiner must vote within a second on a block whose 6,000 to 20,000 keys it does not hold. Its peers are 50 to 150 ms
away, and any of them may lie or stall. The usual method, asking for trie nodes by hash, takes a round trip for every
few levels. In our own test it took at least four for one key among only 40,000, and by the same count it would take six
or seven at 20 million.

Figures marked *simulated* come from `crates/sync/tests/sim`. That runs the real syncer, server and store on a clock in
which work takes no time, over a 200 Mbit/s link that is one first-in first-out queue. Figures from the *lab* are of
real processes and real TCP, with one core for each node. They ran on one 32-core machine that was **badly overloaded by
other work** (load average 30 to 200), so read them as upper bounds.

## Ask by key, and say where knowledge ends

The joiner first walks its own store. A *hole* is a subtree on a needed path of which it has only the hash. It sends
each missing key with the depth of the hole that the key ran into. The reply has one piece of the trie for each hole,
and each piece is checked against that hole's hash. So nothing that the joiner holds is sent again, however irregular
the held part is. Each *stripe*, which is the part of the request that goes to one peer, is verified by itself as it
arrives.

We considered three other designs:

- *Name the block, and let the server work out its keys.* The request would be tiny. But the server must have the block,
  and cannot know what the joiner holds. "I hold the top *n* levels" is too coarse once the background download has
  completed some ranges. We [built this later](witness-by-name.md), and it was faster for most of a join, until hints
  made it needless.
- *Send each hole's hash.* The server would need no root, but a key would cost 41 bytes where it now costs 9. This form
  remains as the fallback.
- *Send six bytes of each key.* At 1.5 billion accounts, a sixth of all blocks would have a path longer than 48 bits
  (reasoned). With 8 bytes, only keys that an attacker has searched for are that long. They cost a second round trip
  with whole keys, and no peer is blamed for it.

## Ask before reading

At first the joiner read its local part of the proof, then asked for the holes, and then merged and pruned the pieces.
We had thought that the local part was cheap. In the lab, at 10 million accounts, that read took 50 to 120 ms, which is
as long as the fetch. It also *grew* as the joiner held more, because held accounts are read from disk and hashed.

Now `Version::holes` finds the holes without entering complete subtrees. The request leaves first, and the read overlaps
the round trip. Late in one join, the request left after 2 to 6 ms, while the read went on until 119 to 152 ms. Early in
a join this saves little, since there is little to read. Pruning now happens where each stripe is verified, and is
skipped for a reply that has no needless nodes.

## Fetch storms

With blocks of 20,000 keys, each local step ran on one thread and took longer than the network did, while three of the
joiner's four cores had little to do. Now a large set of keys is cut into ranges that are walked, read and merged in
parallel. A full node's reads gain in the same way.

We ran this in the lab with 4 validators of 4 cores, 5 million accounts, 10,000 transfers a second, and the background
download (the *fill*) turned off. All 42 votes were on time. They took 420 ms at p50 and 641 ms at p99, against 294 and
510 ms on the full nodes. We have no fair figure from before the change: that run had 10 million accounts and a busier
machine, and failed because the chain fell behind before the joiner started.

Finding the holes still grew from 30 ms to over 100 ms in 30 blocks, as the store gained partial pages. We noted that as
the next thing to profile.

## Stripes and hedges

More stripes mean less work for each server, which is busy executing the same block, and fewer rounds of TCP slow start.
But the witness is only as fast as the farthest peer. A small cost model picks the number of stripes. We reasoned its
constants, and did not fit them to measurements.

To *hedge* a request is to send it to a second peer when the first is late. A fixed delay before hedging is either too
slow, or doubles the traffic just when the link is full. So there are two rules. A generous delay grows with the size of
the whole witness. A tight one applies once half of the stripes have arrived, and have shown what is normal. A reply
that is waiting for the joiner's *own* core never counts as late.

## Peers are ranked, not banned

A ban must expire, or a node never recovers after a partition. But then a stalling peer costs one hedge delay each time
that its ban ends. Here, a peer that has failed is asked last until it passes a trial: a request for one key that
another peer has just served, which nothing waits for. A peer that does not know the requested root is blamed only once
another peer has served that root. Otherwise a node with an old disk would blame all of its peers.

| Simulated, with 600 keys a block | Result |
|---|---|
| One of four peers at 100 ms spoils every reply, in each of the six ways | the first block takes under 400 ms, every later one under 150 ms |
| Fourteen liars at 50 ms, one honest peer at 150 ms | no block missed from the fourth on |
| Cut off for 60 s | the first block after the heal is on time |

We also ran five lying peers in the lab, beside one honest peer at 150 ms, with 3 million accounts. One stalled, one
sent corrupt and junk data, one omitted nodes, one claimed to lack the state, and one delayed every reply. The joiner
was on duty after 2.3 s, and all 33 of its votes were on time.

The simulation and rereading the code showed three wrong guesses:

- A peer that delayed its replies passed its trial, since it did answer in the end. It then cost 200 ms in every third
  or fourth block. A late trial now fails.
- A peer could omit nodes without blame, by saying "incomplete" in its replies and "complete" when asked for its status.
  It is now judged by the status that it had given when the request was sent.
- A peer could answer requests for its status, hang up on all others, and be taken for merely down. That now counts
  against it.

## Queries

A *cold* query asks for an account that the node does not hold. Each query first reads the store by itself, so a query
for held state never waits for a peer. The holes are gathered into one request for at most 10 ms. In simulation, 2,000
queries in a second made at most 110 requests, and each was answered within the round trip plus 30 ms.

Beyond 4,000 cold keys a second, queries are refused at once. With 30,000 a second offered, the block's witness still
took under two round trips. The mempool looks up many keys at a time, and has a limit of its own. Otherwise one lookup
of 4,096 keys would shut clients out for half a second.

In the lab we sent 2,000 cold queries a second to a joiner with the fill off, 10 million accounts, and its nearest peer
at 50 ms. They took 66 ms at p50 and **203 ms at p99, which misses the goal of a round trip plus 100 ms**. The joiner
used 660 to 710 ms of its core for each block, against about 350 ms for a full node in the same run. Its profile had no
hot spot, and the largest entries were context switches. Queries then shared the core equally with the block's
execution. We suspect that the slow queries waited for a block, but have not shown it.

**The fixed limit was not enough.** On real one-core machines, the machine's own networking left the node 37% of the
core. There, 2,000 cold queries a second left only 60% of votes on time. No one rate suits every machine. So we moved
the threads for queries to nice 5, and added shedding. A vote that took 600 ms, or an abstention, cut the rate of client
queries to a third of what was being served, but never below 150 a second. The rate grew back by 4% a second. The price
was that well-behaved clients were refused along with the flood, and that a refusal still cost its HTTP request.

The lab **could not show** whether that was enough. With a busy loop on the joiner's core, 59% of 17 votes were on time
before the change, and 79% of 14 after it, with two thirds of the test queries refused. But in both runs the overloaded
machine also made the full nodes' votes late (p99 1.4 s). So the runs prove only that the shedding starts.

On separate machines it was **not enough** with one core: 1% of votes were on time, on machines half as fast as before.
With four cores no vote was missed. A refusal costs the network tunnel and the HTTP server about as much as an answer
does, and neither of them gives way to votes. The shedding [has since been removed](one-core.md).

## Not done

- Two batches of queries that are in flight together may ask for the same key.
- A witness waits for whichever server is slowest to get its core. In the lab, the stripes of one witness spent from 4
  to 76 ms at their servers.

## The rule in detail, at `fae65c84`

A block's *load* takes each path from the first source that has it: memory, another load, the store (reading ahead skips [sparse cells](../state/eighths-and-lone-paths.md)), or peers.
Paths [stay in memory](../state/paths-in-memory.md) for 5 blocks. Of large blocks a node keeps 3, and an incomplete one 2, or 16 small ones, which give it the top of the trie. If the disk would take over 600 ms, the load
[also asks peers](slow-disks.md). Queries that wait together share one read and one request, and beyond
4,000 cold keys a second the address that asks for most is refused.

The paths that come from peers are a [*witness*](witnesses.md). Up to 12 peers [share it by what each has lately delivered and still owes](sharing-by-pace.md), in *stripes* of
neighbouring keys, and each is verified as it arrives. A stripe that is overdue, refused or false is asked of
another peer. `RUST_LOG=kestrel_sync::driver::tasks=trace` logs each call. A peer that has failed is asked last until it passes a trial, and none is banned.
