# Mending after a short outage

> **Partly replaced.** For lost or damaged state, see [One way to recover](one-way-to-recover.md).

- **Decision.** A node that was away *jumps*: it takes the newest root without executing the missed blocks. It then
  *mends* its state: it compares the hashes of its cells (subtrees of a few dozen accounts) with a peer's, and repairs
  only those that differ.
- **Main figure.** After a minute away, that costs an eighteenth of the CPU time of downloading the state anew, and an
  85th of the bytes. With 250 million accounts a node was complete again after 25.0 s.
- **Status.** Current, but the choice between replaying and jumping [has changed](../joining/returning.md). It builds on [the
  digest of leaves](../joining/refill.md), which is now sent only for the cells that differ. [A comparison on real
  processes](three-ways-back.md) later confirmed the choice. The code now calls this *repair*.

## The problem

At 1.5 billion accounts, 25 s away changes only 2% of the cells. But it changes 93% of the *chunks*, the subtrees of
about 4,000 accounts in which state is downloaded. The earlier method read and hashed every leaf of every changed chunk,
on both sides. That took about 2,500 s of CPU and 3.2 GB, at every upgrade.

A complete node also replayed up to 24 missed blocks, on the guess of 0.1 s for each. A large block takes 0.35 s, so a
short restart kept the node from voting for 17 to 19 s.

## The options

We ran all of them with the real syncer, server and store on the simulated network (`crates/sync/tests/sim/outage.rs`),
once each, on one core. The state has 20 million leaves, and each block changes the same share of it as 30,000 keys are
of 1.5 billion. So multiply by 75 for that size, or read the last column as 10 minutes away at 250 million. A cell has
about 16 leaves here and 45 at the real size, where comparing is therefore cheaper and mending more expensive.

Each table cell has the node's CPU time + the servers', and then the MB that the node received + sent.

| Method | Away for 60 blocks: 0.12% of the keys changed | 600 blocks: 1.2% | 3,600 blocks: 7% |
|---|---|---|---|
| Start blank | 7.4 + 1.7 s; 736 | 8.2 + 2.2 s; 737 | 8.2 + 2.4 s; 738 |
| A digest of every leaf, as it was | 5.2 + 2.0 s; 1 + 49 | 5.9 + 2.1 s; 10 + 49 | **6.6 + 2.4 s**; 55 + 49 |
| Replay the blocks | 0.49 s; 2 | 5.7 s; 17 | 52 s; 104 |
| Fetch the paths of their keys | 0.71 + 0.21 s; 10 | 3.8 + 1.8 s; 71 + 2 | 17 + 6.8 s; 307 + 13 |
| **Compare cells, then a digest of those that differ** | **0.42 + 0.19 s**; 1 + 8 | **2.0 + 0.8 s**; 10 + 17 | CPU not recorded; 55 + 44 |

Replaying the blocks and fetching their paths both need the skipped blocks, whose bytes are included at 144 a transfer.
Checking and decoding those blocks is not included. The second row is the new code with the comparison turned off.

We expected paths to win. A trial on the store had mended 25 s of changes for 280 MB and 25 s of CPU, and Ethereum's
clients have moved from comparing hashes to replaying lists of changes. But here the hash of every cell is in memory, so
a comparison reads nothing and costs 6 bytes a cell. A path costs 250 to 350 bytes, and the old cell must be read and
hashed for it all the same. Comparing also needs no blocks and keeps no record. So it works after a restart in the
middle, after several jumps, and on a node that was incomplete. We therefore did not put paths into the node, and one
method covers every gap.

When most cells have changed, the comparison is wasted, and mending takes about as much CPU time as a fresh download. It
still takes only a seventh of the bytes. So it finishes sooner, unless the cores are the limit, and then it takes about
as long.

## How

1. The node lists its cells within a chunk, whether or not they are out of date, and sends four bytes of a salted hash
   of each. The server answers with one bit for each.
2. The node reads the cells that differ, and sends a digest of their leaves. The server reads the same cells, and sends
   the leaves that are not in the digest.
3. The node rebuilds the chunk from the hashes of the unchanged cells, its old leaves and the new ones. The result must
   have the trusted hash, so a false bit or leaf costs a retry and nothing else.

The asking node's cells decide how the chunk is divided, since two stores need not cut their cells alike. A part that
lies inside one of the server's cells costs the server a read, of up to 1 MB for a request.

With chunks of the usual size there would be 262,000 of them, at two round trips each. That takes over three minutes,
however little has changed (reasoned). So the fewer cells differ, the larger the chunks become, up to 16 times the usual
size.

## Replay or jump

*Both of these have changed since: see [coming back with an old state](../joining/returning.md).*

A replay keeps the node complete, but it cannot vote meanwhile. A jump lets it vote at once, but makes it incomplete. We
made a node replay if that would take under 1.5 s, at 23 µs for each transfer of the newest block. That is 4 blocks at
15,000 transfers, and 21 blocks at 3,000. The 23 µs is a constant from our measurements, since a node that has just
started has none of its own.

**A complete node still never jumps over a block that it has.** We thought of allowing that once the chain has moved far
on, since others must then hold the state. But empty blocks need no state. After a power cut, the chain can run on for
any length of time while the only node that can compute its root is still starting. The price is that after a crash the
node first executes its last few blocks, and may have to wait for its store to open before it can.

## On real processes

We ran `scenarios/outage.toml` with `--accounts 20000000` and a link of 200 Mbit/s, on one busy machine. The node is
stopped cleanly, at 3,000 transfers a second. Each row is one run.

| | Away | On duty | Complete | Blank, in the same run |
|---|---|---|---|---|
| Before | 60 s | 1.6 s | 17.0 s | 43.2 s |
| **Now** | 60 s | 2.1 s | **8.6 s** | 37.1 s |

We also ran 150 million accounts and 15,000 transfers a second on the same machine, at a load average of 115. The node's
first vote came after 9 s. It was complete after 92 s, of which opening the store took 12 s. On so busy a machine, that
run says little.

## On separate machines

With 250 million real accounts and 15,000 transfers a second, on four hyperthreads, a node that was stopped for 60 s was
complete after 45.7 s. At `fed2ea3` it took 35.0 s, of which opening the store took 5 s. The target is 30 s. With 20
million accounts on one core, nodes that were away for 70 s took 19 to 46 s at `42e196f`, and a node with an empty disk
took 51 s. Those runs showed three faults:

- Storing a chunk with many changed cells started a pool of threads, whose time was not charged to any job (`d9e1c48`).
- A chunk's wait for this node's own threads [made its peer count as late](../joining/fill-probes.md#peers-that-drip-or-stall).
- The number of requests in flight grew as if each reply were a whole chunk, although mending a chunk takes two round
  trips. With peers 150 ms away, it doubled only every 3 s. In a simulation with 2 million leaves of which 2% had
  changed, mending took 6.9 s and a fresh download 6.4 s. It now grows up to eight times as fast while replies are
  small, and mending takes 2.6 s (`0109e9a`).

With all three fixed, the node with 250 million accounts was on duty after 2.2 s and **complete after 25.0 s**, for
71 MB (`0abb99d`, one run). Ten minutes away at that size [took
232 s](three-ways-back.md#is-it-sooner-than-starting-blank) in a later run. Paths were later [built into the node and
compared again](three-ways-back.md).
