# Mending after a short outage

**Decision.** A node that was away jumps to the head, compares the hashes of its cells with a peer's, and reads and mends only the cells that differ. After a minute away that costs an eighteenth of the CPU of a blank fill,
and an 85th of its bytes. It replays only a gap that takes under 1.5 s. This builds on [the digest](refill.md), which is now sent for the differing cells alone.

## The problem

At 1.5 billion accounts, 25 s away changes 93% of all chunks, though only 2% of the cells. The refill read and hashed every leaf of every changed chunk, on both sides: about 2,500 s of CPU and 3.2 GB, at every upgrade.
And a complete node replayed up to 24 blocks, on the guess of 0.1 s for each. A large block takes 0.35 s, so a short restart kept it off duty for 17 to 19 s.

## The options

All were run with the real syncer, server and store on the simulated network (`crates/sync/tests/sim/outage.rs`): 20 million leaves, and blocks that change the same share of them as 30,000 keys are of 1.5 billion. So multiply by 75 for that
size, or read the last column as 10 minutes at 250 million. One run each, on one core. A cell has about 16 leaves here and 45 at the real size, which makes comparing cheaper there and mending dearer.

| The node's CPU + the servers'; MB in + out | 60 blocks: 0.12% of the keys | 600 blocks: 1.2% | 3,600 blocks: 7% |
|---|---|---|---|
| Start blank | 7.4 + 1.7 s; 736 | 8.2 + 2.2 s; 737 | 8.2 + 2.4 s; 738 |
| A digest of every leaf, as it was | 5.2 + 2.0 s; 1 + 49 | 5.9 + 2.1 s; 10 + 49 | **6.6 + 2.4 s**; 55 + 49 |
| Replay the blocks | 0.49 s; 2 | 5.7 s; 17 | 52 s; 104 |
| Fetch the paths of their keys | 0.71 + 0.21 s; 10 | 3.8 + 1.8 s; 71 + 2 | 17 + 6.8 s; 307 + 13 |
| **Compare cells, then a digest of those that differ** | **0.42 + 0.19 s**; 1 + 8 | **2.0 + 0.8 s**; 10 + 17 | CPU not recorded; 55 + 44 |

Replaying and paths need the skipped blocks, whose bytes are included at 144 a transfer. Checking and decoding those is not included. The second row is today's code with the comparison turned off.

We expected paths to win, since a trial on the store had mended 25 s for 280 MB and 25 s of CPU, and Ethereum's clients have moved from comparing to replaying lists of changes. But here the hash of every cell is in memory, so a comparison
reads nothing and costs 6 bytes a cell. A path costs 250 to 350 bytes, and the old cell must be read and hashed for it all the same. Comparing also needs no blocks and keeps no record, so it works after a restart in the middle, after several jumps, and on
a node that was incomplete. So paths were not taken into the node, and there is one way for every gap.

When most cells have changed, the comparison is waste, and mending takes about the CPU of a blank fill. It is still a seventh of the bytes, so it is sooner unless the cores are the limit, and then about as soon.

## How

1. The node lists its cells below a chunk, stale or not, and sends four bytes of a salted hash of each. The server answers with a bit for each.
2. It reads the cells that differ and sends a digest of their leaves. The server reads the same cells and sends the leaves that are not in it.
3. It rebuilds the chunk from the unchanged cells' hashes, the old leaves and the new. That must have the trusted hash, so a false bit or leaf costs a retry and nothing else.

The asker's cells decide the parts, since two stores need not cut alike. A part that lies inside one of the server's cells costs it a read, up to 1 MB for a request.

With chunks of the usual size, 262,000 of them would take two round trips each, which is over three minutes however little has changed (reasoned). So the fewer cells differ, the larger the chunks, up to 16 times.

## Replay or jump

*Both of these have changed since: see [coming back with an old state](returning.md).*

A replay keeps the node complete and off duty, and a jump the opposite. A node that was away replays if the gap, at 23 µs for each transfer of the newest block, takes under 1.5 s: 4 blocks at 15,000 transfers and 21 at 3,000.
That figure is a constant from measurements, since a node that has just started has none of its own.

**A complete node still never jumps over a block that it has.** We thought of letting it, once the chain had moved far on. But empty blocks need no state. After a power cut the chain can run on for any time while the only
node that can compute its root is still starting. The price is that after a crash the node first executes its last few blocks, and for that it may have to wait for its store to open.

## On real processes

`scenarios/outage.toml` with `--accounts 20000000` and a link of 200 Mbit/s, on one busy machine: a clean stop, at 3,000 transfers a second. One run each.

| | Away | On duty | Complete | Blank, in the same run |
|---|---|---|---|---|
| Before | 60 s | 1.6 s | 17.0 s | 43.2 s |
| **Now** | 60 s | 2.1 s | **8.6 s** | 37.1 s |

With 150 million accounts and 15,000 transfers a second, on the same machine at a load of 115, it was complete after 92 s, of which opening the store took 12, and its first vote came after 9 s. That run says little.

## On separate machines

With 250 million real accounts and 15,000 transfers a second, on four hyperthreads, a node that was stopped for 60 s was complete after 45.7 s, and after 35.0 s at `fed2ea3`. The aim is 30. Opening the store took 5 s of that.
With 20 million accounts on one core, nodes that were away for 70 s took 19 to 46 s at `42e196f`, and a blank one 51 s. Three faults showed in those runs.

- Each chunk with many changed cells started a pool of threads to be stored, whose time nobody was charged (`d9e1c48`).
- A chunk's wait for this node's own threads [made its peer count as late](fill-probes.md#peers-that-drip-or-stall).
- The window grew as if each reply were a whole chunk, and a chunk to mend takes two round trips. From peers 150 ms away it doubled every 3 s. Simulated with 2 million leaves of which 2% had changed,
  mending took 6.9 s and a blank fill 6.4. It now grows up to eight times as fast while replies are small, and mending takes 2.6 s (`0109e9a`).

With all three fixed, the node with 250 million accounts was on duty after 2.2 s and **complete after 25.0 s**, for 71 MB (`0abb99d`, one run). Ten minutes away has not been run at that size.
