# Transfers that never apply

**Problem.** There are no fees, and a new key costs nothing. A node must not need an account to accept a transfer,
or a joiner would fetch state for whatever anyone sends. So the pool cannot tell junk at the door.

**First design: look only at what lingers.** A valid transfer is final within three blocks, and its account is never
read. After four, the pool asks for the senders' accounts in a batch, and each transfer is dropped (nonce used), kept
(it applies) or *parked*. A parked one is not forwarded, gives its room to any newcomer, and wakes when a final block
touches its sender. Dropping it instead would lose a transfer whose funds or earlier nonce are only late. Rivals for
one nonce are all kept, since keeping the first would let an overdraft block its own correction.

**It passed its unit tests, and failed a real flood.** Four validators on loopback, 3,000 valid transfers a second,
and for 30 s a script sent one node 20,000 a second from new, unfunded keys. In the four blocks before junk lingers, it
had filled the pool and reached every leader, and they loaded all its accounts to build a block. The machine was shared
and very busy (load average 30 to 200), so read the runs for their trend.

| | Valid transfers, p99 ms | Blocks a second | Junk batches refused, of 300 | Transfers forwarded by that node |
|---|---|---|---|---|
| Review what lingers (before 01434f8), two runs | 7,572; 11,753 | 0.98; **0.80** | 161; 160 | 886,000; 773,000 |
| Under a flood, review before passing on (01434f8), two runs | 3,953; 4,833 | 1.00; 0.99 | 0; 0 | 170,000; 283,000 |
| **And refuse what outruns the review** (7a56ab6), one run | 2,243 | 0.98 | 10 | 336,000 |

The second row kept most junk off the other nodes, but took in all of it, and valid transfers queued behind as many as
78,000 that waited for review. A queue that long helps nobody, so the third refuses with 429 beyond 4,096. A node
with less than a full block of its own waiting pays nothing for either.

## What is still open

- The flooded node spends about 0.7 s of CPU a block, and its 429s fall on honest clients too.
- A *peer* can send junk straight to a leader. It gets no more than the room that is free, and only an equal share of
  a full list of candidates, so it displaces nobody from another address. But the leader does not review it, and loads
  its accounts when it builds, which is what slowed the chain in the first row. Not measured.
- A funded attacker can fill blocks with valid transfers. Only fees would stop that.
