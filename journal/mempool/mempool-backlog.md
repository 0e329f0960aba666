# A mempool for 30,000 transfers a second, and a fair backlog

> **Replaced.** The design that this entry describes is gone, or most of it. See [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** A leader shares its block among the nodes that forward transfers to it, in proportion to their backlogs.
  A vote checks signatures on all cores, without taking the mempool's lock.
- **Main figure.** Behind a backlog, a busy sender waited 14.3 s where the rest waited 5.4 s. Now both wait about 6 s
  (simulated). Choosing 30,000 candidates takes a fifth of the time that it did.
- **Status.** Current. It replaced the [equal shares](mempool-junk.md) and [the earlier limit on what a leader
  holds](backlog.md). A leader that meets junk [now weighs the shares
  differently](../joining/attacking-the-pipeline.md#junk-shrank-the-blocks).

Code: `crates/mempool/src/pool/fairness.rs`, `pool/entries.rs` and `signatures.rs`.

## Where the time went

The benchmark is `cargo test --release -p kestrel-mempool --test cost -- --ignored --nocapture`. It has 400,000 senders,
and builds each block while its parent is not yet final. Each column is one run on a shared machine of 32 cores. The
load average was 25 before the change and 107 after it, so each cell gives the least of 15 blocks as well as the median,
in ms.

| Step | Blocks of 30,000, before | After | Blocks of 40,000 with 200,000 waiting, before | After |
|---|--:|--:|--:|--:|
| Choose the candidates, four or five times a turn | 34; 99 | **5; 19** | 96; 184 | **17; 39** |
| Select those that apply | 32; 39 | 16; 19 | 40; 52 | 21; 27 |
| A vote's signatures, none seen before | 92; 117 | **19; 43** | 125; 163 | 15; 63 |
| A vote's signatures, all seen before | 11; 13 | 5; 16 | 20; 24 | 9; 119 |
| Settle a final block | 44; 74 | 39; 60 | 105; 124 | 90; 194 |
| Admit, with signatures, in batches of 300 | 260; 370 | 234; 292 | 374; 481 | 378; 430 |

- **A vote waited for the mempool's lock**, to ask which signatures the mempool had already checked. Threads of low
  priority held that lock for the whole time of the first and fifth rows. Good signatures are now remembered outside the
  mempool, by a salted hash of the whole transfer. That also saves the next leader from checking again the transfers
  that it has just seen in a block.
- **Signatures used only one core.** A block is now cut into parts of at least 1,000 transfers, one for each core. On
  one core there is one part, as before. The median of 119 ms comes from 32 threads waiting for a core on the overloaded
  machine.
- **Choosing candidates** made six hash lookups for each transfer. It did so even for the parent's transfers, which it
  then threw away. The queues now hold the entries themselves, so it takes one lookup in a large table.
- **Settling a block and admitting transfers are hardly faster.** We had expected a faster hash function to halve the
  time of settling, but it misses the processor's cache about six times for each transfer. It happens after the block is
  announced as final, so we left it.

On the 16 machines at 15,000 transfers a second, the threads that forward took 1 to 2.5% of a full node's CPU time.

## Sharing a block

Each forwarding node had an equal share of a block, so that a flood from a few addresses could not crowd out the rest.
Behind a backlog, that serves the quiet nodes first. In a workload on 150 validators, a busy honest sender waited a
median of 30 s, where others waited 6 s.

| Option | Assessment |
|---|---|
| Oldest first, by the time at which a node accepted each transfer | Exactly fair, but anyone can claim any age, and then takes the whole block |
| Count a node's claim only as far as its transfers have become final | A leader hears from a node for two views, so the evidence comes after its block is cut |
| **In proportion to each node's backlog, but never less than an equal part** | Chosen. It takes one number in each call. Queues that are served in proportion to their lengths have equal waits |

The first two were only reasoned. The simulation (`behind_a_backlog_a_busy_sender…` in `simulation.rs`) has 50
validators, 300 transfers a second, blocks of 400 and a halt of 10 s. One sender sends a tenth of all, through one node.

| Waits in seconds | Median | The busy sender's median | p99 | Worst |
|---|--:|--:|--:|--:|
| Equal shares | 5.4 | 14.3 | 24.2 | 27.1 |
| **By backlog** | 6.0 | 5.9 | 11.3 | 12.0 |

**The price** is that a node can lie about its backlog, and so halve an honest node's share. An existing test showed
this at once. So a node whose whole backlog fits in an equal share now goes first, as a sparse flow does in `fq_codel`.
Only a busy node can then lose anything. In [`junk-funded`](../../scenarios/attacks/junk-funded.toml), one of 16 attacking
addresses claims the largest backlog. There, 99% of honest transfers were final in 1.28 s, against 1.15 s before the
change (one run each, at a load average of over 120).

## A sender whose nonces wait at several nodes

A node keeps its clients' transfers in an *outbox* until they are final. It *parks* a transfer, which stops its
forwarding, once it has waited for four blocks behind a missing nonce. When that nonce arrives, the transfer goes to the
end of the outbox. But behind a backlog every transfer waits that long, and the missing nonce is simply waiting at
another node. So such transfers waited twice.

The simulation had hidden this, because it left parking out. It now includes it. It has 50 validators, 1,000 transfers a
second for 100 s, blocks of 1,500, a halt of 25 s, and a random node for each transfer. In strict order of arrival, the
longest wait would be 26.5 s.

| Waits in seconds | Median | p99 | Worst |
|---|--:|--:|--:|
| Parked after four blocks, as it was | 9.2 | 26.5 | 39.3 |
| The same, and a woken transfer gets its old place back | 27.7 | 73.5 | 77.0 |
| Not parked while the first entry of the outbox keeps changing | 9.5 | 25.9 | 26.5 |
| **Not parked before its turn has passed, while the outbox moves** | 9.5 | 25.9 | **26.5** |

The second row was our first guess. We think that it fails because a busy sender's later nonces then reach the leader
while earlier ones are parked elsewhere, and take places in a block that they cannot use. The third row is as fair as
the last. But an attacker could keep the first entry changing with two payments every few seconds, and so keep any
amount of junk from being parked. In the last row, an outbox counts as moving if one in 64 of its transfers becomes
final within four blocks, so that attacker must pay for that many. The price is that a single transfer behind a gap is
parked after up to eight blocks on a busy node, and not four.

[`backlog.toml`](../../scenarios/backlog.toml) tests all of this on real nodes. It has seven validators, a halt of 40 s at
3,000 transfers a second, clients that change nodes after every second request, and one sender with 15,000 transfers
waiting. The lab's figure `overtaken_ms` is how much longer any transfer waited than was usual for those sent in the
same second. Its limit is 6 s. These are single runs, not pinned to cores, at load averages of 20 to 80.

| | The backlog is gone after | `overtaken_ms` |
|---|--:|--:|
| Blocks grow to 20,000 at once, and transfers are parked as before | 10 blocks | 3,300 |
| Blocks [begin at 4,000](../consensus/slow-start.md). A turn has passed once any later place has become final, and an outbox moves at one in 16 | 23 blocks | **8,800** |
| The same blocks. A turn has passed once *only* later places become final, and an outbox moves at one in 64. Four seeds | about 24 blocks | 3,500; 3,700; 4,500; 5,700 |

The simulation had passed the second row, because its clients never resend. The lab's clients do, so every outbox has
copies all along its queue. One copy that became final through another node then made it seem that every entry's turn
had passed. About 3 s of what is left is that sender's burst itself, which fills four blocks. On a chain without a
backlog, the same burst is final within 2.5 to 4.0 s.

**Transfers are served in order of arrival, and not shared out among senders.** A sender with 15,000 transfers waiting
holds up those behind it by as many places. A node accepts at most 16,384 from one sender. A queue for each sender would
let the others pass. But anyone can pose as thousands of senders, so that would protect nobody from an attacker
(reasoned).

## How much a leader takes

A leader used to accept six times the largest recent block, and at least 18,000 transfers. In effect that was one more
rule for a block's size. On a new chain, and after idle blocks, it held a block to 18,000 less the parent's transfers. A
leader now accepts three times [the size that consensus allows](../consensus/block-size-rule.md): enough for two blocks that are not
yet final, and its own.

Each leader needs every transfer that is not final. One call of 4,096 transfers in each round trip would carry only
about 20,000 a second over 150 ms (by arithmetic). So calls now double in size, up to 16,384 transfers. A node holds up
to 300,000 of its clients' transfers, which is 20 s of the whole load.

## After a halt

We ran `kestrel-lab run scenarios/halt-under-load.toml` at `399223a`, with 15,000 transfers a second. It has seven
validators 50 to 150 ms apart, 2 million accounts, and senders drawn by Zipf's law. Three validators are paused for
15 s. This was one run on the shared machine, not pinned, at a load average of 140. The first block after the halt held
39,964 transfers, and the backlog was gone after 21 s. From 45 s on, the time from sending to final was 1.2 s at the
median and 2.0 s at p99.

**Not done:** the next leader is still sent the transfers of blocks that are notarized but not final. That is about one
copy in three.
