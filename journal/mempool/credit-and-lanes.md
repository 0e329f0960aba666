# Credit, lanes and a queue for each client

- **Decision.** A node feeds one leader at a time, against that leader's credit, from one queue for each client's address.
  A leader keeps one plain queue (a *lane*) for each peer, and a transfer that does not apply takes no room in its block.
- **Main figure.** After 3 s at four times the load, 21 modelled validators of 31 forwarded each transfer 2.5 times and
  cleared the backlog in 14 s. Before, they forwarded it 7.4 times, and had not cleared it after 25 s.
- **Status.** Current, but for what a second turn is fed: see [halves](halves.md).

Code: `crates/mempool/src/route.rs`, and `pool/inbox.rs`, `pool/outbox.rs` and `pool/picking.rs` beside it.

## The problem

Behind a backlog, each of 300 leaders was sent 140,000 transfers, and one in four still ran out. Its room of three blocks
was filled by blocks in flight and by copies. Each transfer went to two leaders, and to every later one until it was final.
A leader chose its candidates from the start at each poll. And one outbox served all clients, so junk stood ahead of
payments. Three sets of rules (sparse clients, windows, reputation) each covered a part of that.

The cause was one shared index. A client's transfers and the peers' lay in the same lists by sender, so each rule had to
reckon with copies, ranks and turns of the other side.

## The design

| Part | Rule | Replaces |
|---|---|---|
| Outbox | A queue for each address. They take turns, weighted by what lately became final | Sparse clients, windows, deferral |
| Rechecks | A transfer is stuck five blocks after its first *offer* | Passes over the outbox, and the guess whether it moves |
| Inbox | A lane for each peer, with no index by sender. Copies and blocks in flight use no credit | Room, demand, ranks, copies in the index |
| Draft | It pops lanes, and tells them what did not apply. That costs a lane turns for this block only | An hour's reputation, spare candidates |
| Router | The next leader is fed once the block before has been seen. The one after is fed only behind a backlog, out of step, or by a follower | Two leaders always |

Clients and lanes share one function for fairness: a part in proportion to a weight, and never under an equal part.

## Options that were only reasoned

- **Give the second leader the next part of a backlog, and not the same front.** That would be one copy where we have two. But
  what the first leader leaves then reaches the second behind newer transfers, and can miss block after block. A busy
  sender's later nonces would also wait at the wrong leader each time. Starting every turn at the front has neither fault.
- **Never feed a second leader.** A leader whose block is due when its parent arrives would propose an empty one.
- **Keep the trie's keys with the entries.** The leader takes plain transfers and hashes each batch's keys itself. By the
  cost of SHA-256 that is about 0.1 µs a transfer each time, against 64 bytes for each entry. Not built.
- **Halve a client's batch to find a forgery.** With 6.4 µs a signature in a batch of 1,024 and 8.5 in one of 256, it comes to
  about the same 18 µs as the groups of 24. So `signatures.rs` is unchanged, and a batch with a forgery is still checked twice.

## What failed

- **Parking for a gap, five blocks after the offer.** Where a busy sender's nonces wait at many nodes, some node always lags.
  The others parked their transfers, and woke them at the back of their queues. In the simulation with a halt of 25 s, 37,028 of
  60,000 were never final. Two changes cured it, and we did not separate them: a parked transfer keeps its position, and none is
  parked for a gap while its sender's earlier nonces become final. The longest wait is now 26.55 s, where strict order gives 26.5.
  [Keeping the position had failed before](mempool-backlog.md), when a transfer that came too early took a place in the block.
- **Adopting without asking whether a transfer applies.** With a queue for each address that check seemed needless, and `31770a88`
  lacks it. But adopted junk reaches the leaders in an honest node's lane, which then loses weight. The check is back.
- **A scenario for one client's junk** (8,000 a second beside 1,000 valid ones) passed before this change too, with 1.1 s at p99.
  Streaming had already hidden the delay while blocks have room. So the tests of the pool, with small blocks, are the evidence.

## Figures

All are single runs on a shared machine with a load average over 100. We did not measure the parts of the design one by one.

`kestrel-lab model scenarios/model/small/burst.toml`, in the build for tests. Both sides stream their blocks. The busy host
added 14 and 16% to the nodes' work, which is over the model's own limit of 10%, so both runs count as failed by that.

| | `6ef550a5` | This design |
|---|--:|--:|
| Copies of a transfer | 7.4 | 2.5 |
| Forwarded in the median view | 145,940 | 38,209 |
| Transfers a second behind the backlog | 19,222 | 23,315 |
| The backlog is gone after | over 25 s | 14.1 s |
| Sending to final, p50; p99, s | 4.8; 10.8 | 1.7; 8.2 |

Some blocks behind that backlog were still short, from 1,280 transfers up. Their leaders had been sent 38,000 or more, and had
their parents late or read slowly.

The crate's simulation (`a_burst_at_full_size`): 300 validators of which 99 are absent, 3,000 a second, blocks of 4,800, and 3 s at
four times the load. The old design's leader chose its block at once, and the new one's takes slices.

| Copies; sent for a turn, at the 75th percentile | Before | Now |
|---|--:|--:|
| Eight clients that resend | 5.2; 25,775 | 2.3; 11,398 |
| Each transfer to a random node | 4.6; 22,696 | 2.2; 11,319 |

Its other cases give 1.1 to 1.3 copies under a steady load, 2.3 through followers, and 1.6 if every third leader censors. Over
three are 3.5 (300 nodes after a halt of 15 s, with 2,000 senders at random nodes), 4.5 (blocks of 400 among 50 nodes), and 10
(blocks at a quarter of the load for 25 s, while clients send everything to one more node every five blocks). Each node that
holds a transfer forwards it about twice, and only an offer of ids before the bytes could avoid that.

`crates/mempool/tests/cost.rs`, release build, blocks of 30,000. Least; median of 15, in ms:

| | Before | Now | Before, 200,000 waiting | Now, 200,000 waiting |
|---|--:|--:|--:|--:|
| Candidates: one poll before, all ten slices now | 10; 26 | 23; 40 | 18; 39 | 31; 42 |
| Settle a final block | 41; 57 | 39; 48 | 82; 95 | 45; 53 |
| Admit, with signatures, in batches of 300 | 328; 369 | 245; 299 | 258; 409 | 299; 313 |

A leader used to poll about five times a turn. Settling still takes 1.5 µs a transfer, most likely in misses of the cache.

## The rule in detail, at `fae65c84`

Shares follow the sizes of
the outboxes. Within an outbox, clients' addresses take turns in proportion to what lately became final of each. In both
cases none gets under half of an equal part. Transfers [with no gap or known overdraft before them go first](one-order.md), by age. Behind a backlog, leaders alternate between [two halves of the senders](halves.md).
