# The arithmetic of a machine for the real size

What a validator needs for 1.5 billion accounts, worked out from the runs up to `385e602`.

This page is for a chain of 300 validators, 1.5 billion accounts and 15,000 transfers a second, in which up to 100
validators may join at once. [benchmarks.md](benchmarks-until-385e602.md) has the runs behind it, and [defines the
terms](benchmarks-until-385e602.md#conditions).

## What to buy

| Part | For each validator | Why |
|---|---|---|
| Processor | 8 cores, preferably with AVX-512 | Four hyperthreads were enough to vote on time among 21 validators, even while joining, but [not among 300](benchmarks-until-385e602.md#300-validators-at-the-real-size). Blocks also leave a joiner too little CPU time to use its whole link, so a join takes 10 to 26 minutes where the link allows 8. Without AVX-512 IFMA, checking signatures takes [four times as long](../joining/one-core.md#the-rest-of-a-nodes-cpu) |
| Memory | 16 GB | About 9 GB of heap, by estimate: 5.2 GB for the store, where a scale model of it levelled off, and about 4 GB for the rest. See below |
| Network | 1 Gbit/s each way | A joiner downloads 55 GB, and about 9 MB for each block meanwhile |
| Disk speed | NVMe, with 100,000 random reads a second | Each block takes 30,000 random reads, and a vote waits for them |
| Disk space | 100 GB for the state, and 190 GB for each day of blocks that you keep | The [runbook](../../docs/runbook.md) says how to limit the history |
| Disk endurance | About 2 TB of writes a day | The store writes 20 MB for each block, and the block itself has 2.2 MB |

**No heap has been measured at the real size since [a leak was fixed](../bugs/state/bug-first-version-held.md).** The peaks
of 8.3 to 10.5 GB in [benchmarks.md](benchmarks-until-385e602.md) come from runs of at most 14 minutes, and include that leak, which
added about 5 MB a block. The audit of `59d6e77` ran the store alone for 80 minutes, with its accounts, load and memory
divided by 64. Without the leak, and multiplied by 64, it levelled off at 5.2 GB of heap and 65 GB of disk. At
`bea0cef`, four validators with 20 million accounts carried 3,000 transfers a second for an hour, on a shared machine with
their files in memory. Each state stayed at 1.34 GB. The heaps peaked at 1.21 to 1.23 GB in the first ten minutes, and at
1.24 to 1.31 GB in each of the last two such spans. The command was `kestrel-lab run scenarios/steady.toml --validators 4
--time-scale 12`.

**Do not run a validator on one core**, even at a fifth of this load. It is enough while all is well, but [not after an
outage](benchmarks-until-385e602.md#large-networks-while-things-go-wrong).

We have not run a node on exactly this hardware. Most runs had 4 hyperthreads. The fastest join, [9.4
minutes](benchmarks-until-385e602.md#a-real-state-of-15-billion-accounts), had four cores that it did not share with a network tunnel,
and its files in memory.

### Room for the state from before a jump

A node that skips blocks [keeps each older piece](../../ARCHITECTURE.md#a-hole-that-no-peer-can-fill) until it has
sealed that range again. That costs nothing at first, and then whatever the store replaces meanwhile. At 1.5 billion accounts,
that is the 20 MB that each block writes, or 1.2 GB a minute, and whatever merging frees of the ranges that the repair
has fetched anew. **It is at most one more copy of the state, 62 GB.** These figures are arithmetic, and were not measured
at that size. A restart during the repair also reads the hashes of both copies, and so takes up to twice the time, and
for a moment up to 3.2 GB more memory.

So 100 GB cover a repair of about half an hour, and 130 GB cover any. A node deletes no piece to make room, and stops if
the disk fills up.

## Our state is 70 GB, and not 2 TB

Kestrel's design target describes 1.5 billion accounts that take 2 TB. An account here is only a balance and a nonce.
With 6 bytes for those, 1.5 billion accounts take 55 GB on the wire and 57 GB on disk, or 62 GB with the log and the old
versions. With 16 bytes they take about 70 GB.

So **our times to a complete state do not carry over to larger accounts**. 2 TB would take over 4.4 hours to download at
1 Gbit/s. A joiner's first vote should come just as soon, since it needs only the accounts of one block, but we have not
tested that.

## What was measured

| Cost | Figure | Measured on |
|---|---|---|
| The state on the wire | 37 bytes an account | 20 to 250 million accounts alike |
| The state on disk | 38 bytes an account, and 1.15 times that with the log and old versions | [1.5 billion accounts](benchmarks-until-385e602.md#the-store) |
| The paths that a joiner fetches for one block (its *witness*) | About 9 MB for 30,000 keys, once it holds the top of the trie | [A simulation of 1.5 billion](../joining/fill-pace.md#the-top-first) |
| A full validator | 1.4 to 2.5 hyperthreads, and 8.3 to 9.1 GB of memory, with the leak above | 16 and 21 machines, 1.5 billion computed accounts |
| A joiner's download (the *fill*) | 15 ms of a hyperthread for each MB, or 9 ms of a whole core | [16 machines](../joining/background-work.md#on-separate-machines) |
| The fill on four hyperthreads, beside the blocks | 35 to 106 MB a second at 1.5 billion accounts, and 91 to 100 at 250 million | The same, and 60 machines |
| The fill with cores to spare | 120 MB a second on 1 Gbit/s, and 92 with 0.1% of packets lost | [Emulated links](../joining/fill-probes.md) |
| Serving fills | 17 ms of a slow core for each MB | 100 machines of one core, with an earlier store |
| Consensus traffic | 1.3 times the block on average. With small blocks, one validator in five sends 6.5 times the block | [120 validators](../consensus/collectors.md) |
| The busiest server, when many join | 1.2 times the mean | 100 machines, and [a simulation](../joining/herds.md) |

## When 100 of 300 join at once

These figures are calculated from those above. The 100 joiners download 5.5 TB in all. A block has 2.2 MB, and touches
30,000 keys.

| Traffic | Each joiner | Each of the 200 servers |
|---|---|---|
| Consensus | 2.8 MB a second each way, and 5.5 MB at once when it relays a block | The same |
| Witnesses, at first | 9 MB a block | Half of that |
| The fill, to be complete in 25 minutes | 37 MB a second, and 0.6 of a hyperthread | 18 MB a second, and 0.3 of a slow core |
| The fill at the link's rate, in 9 minutes | 105 MB a second, and 1.6 hyperthreads | 52 MB a second, and 0.9 of a slow core |

No rate is fixed. Each joiner takes as much as its link, its own votes and its servers' votes allow. Joiners also get
about a sixth of their fill from each other, which the table leaves out. Only the ratio of joiners to servers matters,
so 100 of 300 should cost each machine what 33 of 100 do.

In [the one run with 99 joiners of 300](benchmarks-until-385e602.md#300-validators-at-the-real-size), the median fill had 52 MB a
second, and 19 joiners were too slow to be complete in 25 minutes.

## What gives out next

1. **The chain's capacity.** With 201 of 300 validators up, on 4 hyperthreads each, it was already 8 s behind at the
   normal load. At 30,000 transfers a second on 8 hyperthreads, the chain made 0.84
   blocks a second and fell behind. We made that run once, and did not look for the cause. Large sets have a further
   problem: [300 validators on one core each](benchmarks-until-385e602.md#300-validators-on-one-core-each) did not recover from a
   minute at twice the test load, where 60 did. The same lack of headroom shows after a halt: the large blocks that
   clear the backlog make the slower validators vote late.
2. **A joiner's cores.** At first, blocks cost a joiner half of four hyperthreads, since it verifies and stores 9 MB of
   paths for each. The fill gets what is left, and slows down whenever a vote takes over 700 ms.
3. **A server's disk.** A block's 30,000 random reads took 318 ms from keys to root, on an uncached disk with nothing
   else to do. A node whose disk is too slow [takes the paths from its peers](../joining/slow-disks.md), but not every
   node can do that at once.
4. **The link**, only below 1 Gbit/s. At 200 Mbit/s, the witnesses alone take over a third of it.

At this size, the validators together give joining followers [at most 370 MB a second](../../docs/network.md#a-crowd-of-followers).
The blocks and witnesses of the 24 followers that they feed directly may take 290 of that. We have not run many
followers at this size.
