# A mempool for 30,000 transfers a second, and a fair backlog

**A leader shares its block among the forwarding nodes in proportion to their backlogs, and a vote checks signatures on all cores without the pool's lock.**
Behind a backlog a busy sender waited 14.3 s where the rest waited 5.4, and now both wait about 6 (simulated). Choosing 30,000 candidates takes a fifth of the time.
A halt of 15 s at 15,000 transfers a second is worked off in about 21 s.

Code: `crates/mempool/src/pool/shares.rs`, `pool/shelves.rs` and `signatures.rs`. This replaces the equal shares of [mempool-junk.md](mempool-junk.md), and the room of [backlog.md](backlog.md).

## Where the time went

`cargo test --release -p kestrel-mempool --test cost -- --ignored --nocapture`, with 400,000 senders, and each block built while its parent is not final. One run a column on a shared machine of 32 cores,
at a load average of 25 before and 107 after. So each cell gives the least of 15 blocks beside the median, in ms.

| | 30,000, before | After | 40,000 with 200,000 waiting, before | After |
|---|--:|--:|--:|--:|
| Choose the candidates, four or five times a turn | 34; 99 | **5; 19** | 96; 184 | **17; 39** |
| Select those that apply | 32; 39 | 16; 19 | 40; 52 | 21; 27 |
| A vote's signatures, none seen before | 92; 117 | **19; 43** | 125; 163 | 15; 63 |
| A vote's signatures, all seen before | 11; 13 | 5; 16 | 20; 24 | 9; 119 |
| Settle a final block | 44; 74 | 39; 60 | 105; 124 | 90; 194 |
| Admit, with signatures, in batches of 300 | 260; 370 | 234; 292 | 374; 481 | 378; 430 |

- **A vote waited for the pool's lock**, to ask which signatures the pool had checked. Threads of low priority held that lock for all of the first and fifth rows.
  Good signatures are now remembered apart from the pool, by a salted hash of the whole transfer. That also spares a coming leader the transfers that it has just checked in a block.
- **Signatures took one core.** A block is now cut into parts of at least 1,000, one for each core. On one core there is one part, as before. The median of 119 ms is of 32 threads waiting for a core on the overloaded machine.
- **Choosing candidates** made six hash lookups for each transfer, and did so for the parent's transfers too before it threw those away. The shelves now hold the entries themselves, so it takes one in a large table.
- Settling a block and admitting are hardly faster. We had expected a faster hash function to halve the first, but it misses the cache about six times a transfer. It comes after the block is announced as final, and it was left.

On the 16 machines at 15,000 transfers a second, the threads that forward took 1 to 2.5% of a full node's CPU time.

## Sharing a block

Each forwarding node had an equal share of a block, so that a flood from a few addresses could not crowd out the rest. Behind a backlog that serves the quiet nodes first.
A workload on 150 validators found a busy honest sender waiting a median of 30 s, where others waited 6.

| Option | |
|---|---|
| Oldest first, by the time at which a node accepted each transfer | Exactly fair, but anyone can claim any age, and then takes the whole block |
| Count a node's claim only as far as its transfers have become final | A leader hears from a node for two views, so the evidence comes after its block is cut |
| **In proportion to each node's backlog, but never less than an equal part** | Chosen. It takes one number in each call. Queues that are served in proportion to their lengths have equal waits |

The first two were only reasoned. The simulation (`behind_a_backlog_a_busy_sender…` in `simulation.rs`) has 50 validators, 300 transfers a second, blocks of 400 and a halt of 10 s. One sender sends a tenth of all, through one node.

| Waits in seconds | Median | The busy sender's median | p99 | Worst |
|---|--:|--:|--:|--:|
| Equal shares | 5.4 | 14.3 | 24.2 | 27.1 |
| **By backlog** | 6.0 | 5.9 | 11.3 | 12.0 |

**The price** is that a node can lie about its backlog, and so halve an honest node's share. An existing test showed this at once. So a node whose whole backlog fits in an equal share goes first, as a sparse flow does in `fq_codel`,
and only a busy one can lose anything. In [`junk-funded`](../scenarios/attacks/junk-funded.toml), where one of 16 attacking addresses claims the largest backlog, 99% of honest transfers were final in 1.28 s, against 1.15 s before the change
(one run each, at a load average of over 120).

## A sender whose nonces wait at several nodes

A node parks a transfer that has lingered for four blocks behind a missing nonce, and puts it at the end of its outbox when it wakes. Behind a backlog every transfer lingers, and the missing
nonce is simply waiting at another node. So such transfers waited twice. The simulation had hidden this, because it left the reviews out. It now has them, with 50 validators, 1,000 transfers a second
for 100 s, blocks of 1,500, a halt of 25 s, and a node drawn anew for each transfer. In strict order of arrival the longest wait would be 26.5 s.

| Waits in seconds | Median | p99 | Worst |
|---|--:|--:|--:|
| Parked after four blocks, as it was | 9.2 | 26.5 | 39.3 |
| The same, and a woken transfer gets its old place back | 27.7 | 73.5 | 77.0 |
| Not parked while the first entry of the outbox keeps changing | 9.5 | 25.9 | 26.5 |
| **Not parked before its turn has passed, while the outbox moves** | 9.5 | 25.9 | **26.5** |

The second was our first guess. We think that it fails because a busy sender's later nonces then reach the leader while earlier ones are parked elsewhere, and take places in a block that they cannot use.
The third is as fair as the last, but an attacker could keep the first entry changing with two payments every few seconds, and so keep any amount of junk from being parked.
In the last, an outbox moves if one in 64 of its transfers becomes final in four blocks, so that attacker must pay for as many. Its price is that a single transfer behind a gap is parked after up to eight blocks on a busy node, and not four.

[`backlog.toml`](../scenarios/backlog.toml) shows the whole on real nodes: seven validators, a halt of 40 s at 3,000 transfers a second, clients that change nodes after every second request,
and one sender with 15,000 transfers waiting. The lab's figure `overtaken_ms` is how much longer any transfer waited than was usual for its second. The limit is 6 s. These are single runs, unpinned, at load averages of 20 to 80.

| | The backlog is gone after | `overtaken_ms` |
|---|--:|--:|
| Blocks grow to 20,000 at once, and transfers are parked as before | 10 blocks | 3,300 |
| Blocks [begin at 4,000](../crates/consensus/src/pacing/slow_start.rs). A turn has passed once any later place has become final, and an outbox moves at one in 16 | 23 blocks | **8,800** |
| The same blocks. A turn has passed once *only* later places become final, and an outbox moves at one in 64. Four seeds | about 24 blocks | 3,500; 3,700; 4,500; 5,700 |

The simulation had passed the second, because its clients never resend. The lab's do, so every outbox has copies all along its line, and one copy that became final through another node made all turns seem past.
About 3 s of what is left is the burst itself, which fills four blocks. The same burst on a chain without a backlog is final within 2.5 to 4.0 s.

**Service is in the order of arrival, and not shared out among senders.** A sender with 15,000 waiting holds up those behind it by as many places, and a node takes at most 16,384 of one sender.
A queue for each sender would let the others pass, but anyone can be thousands of senders, so it would protect nobody from an attacker (reasoned).

## How much a leader takes

It took six times the largest recent block, and at least 18,000. That was one more rule for a block's size: on a new chain, and after idle blocks, it held a block to 18,000 less the parent's transfers.
A leader now takes three times [the size that consensus allows](block-size-rule.md): two blocks that are not final yet, and its own.

One call a round trip, of 4,096 transfers, would carry about 20,000 a second over 150 ms (by arithmetic), and each leader needs each transfer that is not final. Calls now double up to 16,384. A node holds 300,000 of its clients' transfers, which is 20 s of the whole load.

## After a halt

`kestrel-lab run scenarios/halt-under-load.toml` at `399223a`: seven validators 50 to 150 ms apart, 2 million accounts, Zipf senders, and three validators paused for 15 s. One run on the shared machine, unpinned, at a load average of 140.
The first block after the halt held 39,964 transfers. The backlog was gone after 21 s, and from 45 s on the median and p99 from sending to final were 1.2 and 2.0 s.

**Left on the table:** a coming leader is still sent the transfers of blocks that are notarized and not final, about one copy in three.
