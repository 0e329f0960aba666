# Witnesses and cold queries

**Problem.** A joiner must vote within a second on a block whose 6,000 to 20,000 keys it does not hold, from peers 50 to 150 ms
away, any of which may lie or stall. Asking for nodes by hash takes a round trip for every few levels: at least four for one
key among only 40,000 in our own test of that baseline, and by the same count six or seven at 20 million.

Figures marked *simulated* come from `crates/sync/tests/sim`: the real syncer, server and store, on a clock in which work takes no
time, and a 200 Mbit/s link that is one first-in first-out queue. Figures marked *lab* are real processes and real TCP on one
32-core machine that was **badly overloaded by other work** (load average 30 to 200), one core a node. Read them as upper bounds.

## Ask by key, and say where knowledge ends

The asker walks its own store first, and sends each missing key with the depth of the hole that it ran into. The reply is one
fragment a hole, checked against the hash of that hole. So nothing that is held is sent again, however ragged the held part is, and
each stripe is verified by itself as it arrives.

Considered and not built:

- *Name the block, and let the server work out its keys.* The request would be tiny, but the server must have the block, and cannot know
  what the asker holds. "I hold the top *n* levels" is too coarse once the fill has completed some ranges. (Built since, and for most of a join it won: [witness-by-name.md](witness-by-name.md).)
- *Send each hole's hash.* The server would need no root, but a key would cost 41 bytes where it now costs 9. That form is the fallback.
- *Six bytes of each key.* At 1.5 billion accounts a sixth of all blocks would have a path longer than 48 bits (reasoned). With 8 bytes only
  ground keys do, and they cost a second round trip with whole keys and get nobody blamed.

## Ask before reading

At first a load read the local proof, asked for its holes, and then merged and pruned. We had thought the local part small. In the lab, at 10 million
accounts, the read took 50 to 120 ms, as long as the fetch, and it *grew* as the fill went on, because held accounts are read from disk and hashed.
Now `Version::holes` finds the holes without entering complete subtrees, the request leaves, and the read overlaps the round trip. Late in one fill the request
left after 2 to 6 ms while the read went on until 119 to 152 ms. Early in a fill it saves little, since there is little to read.
Pruning moved to where each stripe is verified, and is skipped for a reply that is least already.

## Fetch storms

With blocks of 20,000 keys the local steps, each on one thread, took longer than the network while three of a joiner's four cores had little to do. Now a large load is cut into runs of keys that are
walked, read and merged side by side; a full node's reads gain the same way. In the lab, with 4 validators of 4 cores, 5 million accounts, 10,000 transfers a second and the fill off, all 42 votes were on time
(p50 420 ms and p99 641 ms, against the full nodes' 294 and 510). There is no fair figure from before: in that run, at 10 million accounts and a higher load on the machine, the chain fell behind before the joiner started, and it failed.
Finding the holes still grew from 30 to over 100 ms in 30 blocks, as the store's partial pages multiplied. That is the next thing to profile.

## Stripes and hedges

More stripes mean less work for each server, which is executing the same block, and fewer rounds of slow start; but the witness is as slow as its
farthest peer. A small cost model picks the number. Its constants are reasoned, not fitted.

A fixed hedge delay is either too slow or doubles the traffic just when the link is full. So there are two rules: a generous one that grows with the
whole witness, and a tight one once half of the stripes are in and show what is normal. A reply that is waiting for *our* core is never late.

## Peers are ranked, not banned

A ban must expire, or a healed partition never recovers, and a staller that comes back costs a hedge delay each time. Here a failed peer is asked last until it
passes a trial: one key that another peer has just served, which nobody waits for. A refusal of the root is held against a peer only once another has served that root, so
a node with an old disk does not sour on everyone.

| Simulated, 600 keys a block | |
|---|---|
| One of four peers at 100 ms spoils every reply, in each of the six ways | the first block takes under 400 ms, every later one under 150 ms |
| Fourteen liars at 50 ms, one honest peer at 150 ms | no block missed from the fourth on |
| Cut off for 60 s | the first block after the heal is on time |

In the lab, with five liars (stall; corrupt and junk; omit; missing; drip) and one honest peer at 150 ms, 3 million accounts: on duty after 2.3 s, and all 33 votes on time.

Wrong guesses, found by the simulation or by rereading:

- A dripping peer passed its trial, since it did answer in the end, and cost 200 ms every third or fourth block. A late trial now fails.
- A peer could omit nodes unpunished by saying "incomplete" in its replies and "complete" to probes. It is judged by what it had said when it was asked.
- A peer could answer probes and hang up on requests, and be thought merely down. That is now a strike.

## Queries

Each query reads the store by itself, so held state never waits for a peer. The holes are gathered for at most 10 ms into one request: 2,000 queries in a second made
at most 110 requests, each answered within the round trip plus 30 ms (simulated). Beyond 4,000 cold keys a second they are refused at once. With 30,000 a second the
block's witness still took under two round trips. Lookups of many keys, which the mempool makes, have an allowance of their own: one of 4,096 keys would otherwise have shut clients
out for half a second.

In the lab, at 2,000 cold queries a second with the fill off, 10 million accounts and the nearest peer at 50 ms: p50 66 ms and **p99 203 ms, which misses the goal of a round trip plus 100 ms**.
The joiner used 660 to 710 ms of its core a block there, against about 350 for a full node in the same run. Its profile is flat, and the largest entries are context switches.
Queries then shared the core equally with the block's execution, and we suspect, but have not shown, that the tail is the time for which a block holds it.

**The fixed limit was not enough.** On real one-core machines, where the machine's own networking left the node 37% of the core, 2,000 cold queries a second put only 60% of votes on time. No one rate suits every machine. So the
threads for queries now run at nice 5, and a vote that takes 600 ms, or an abstention, cuts the rate of all client queries to a third of what was being served (never under 150 a second). It grows back by 4% a second.
The price is that well-behaved clients are refused along with the flood, and that a refusal still costs its HTTP request.

Whether that is enough **has not been shown**. In the lab, with a busy loop on the joiner's core, 59% of 17 votes were on time before and 79% of 14 after, with two thirds of probes refused. But in both runs the overloaded machine also made full
nodes' votes late (p99 1.4 s), so they prove only that the shedding starts.

On separate machines it was **not enough** on one core (1% of votes on time, on machines half as fast as before), and with four cores no vote was missed. A refusal costs the tunnel and the HTTP server about what an answer does, and neither yields to votes.
The shedding has since been removed: [one-core.md](one-core.md).

## Not done

- Two batches in flight may ask for the same key.
- The server that is slowest to get its core decides: in the lab, stripes of one witness spent from 4 to 76 ms at their servers.
