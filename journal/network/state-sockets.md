# Sockets for state traffic

- **Decision.** State travels over plain HTTP/2, apart from the validators' own connections. Urgent and bulk traffic
  each have their own TCP connection (a *lane*), with the congestion controller BBR and large buffers.
- **Main figure.** A reply of 0.6 MB once a second takes 187 ms with BBR, against 403 ms with Cubic, at a round trip of
  100 ms and an MTU of 1,500.
- **Status.** Current. New connections [are now warmed](../state/paths-in-memory.md#warm-connections) before the first large
  reply, and queries [have a third connection](../joining/query-lane.md).

## The problem

A joiner has about a second for a block. It spends part of that on fetching a *witness* of one or two megabytes from a
few peers. The *mesh* between validators cannot carry that. It has one connection for each peer, cannot interrupt a
large message, and pauses votes when a quota is exceeded. Followers are not in the mesh at all.

## HTTP/2, and nothing on top

We need concurrent calls, cancellation, pings and flow control, which is what the `h2` crate is. With prior knowledge
the first request leaves with the handshake. The others were only reasoned about:

- QUIC saves a round trip on a cold call and has no head-of-line blocking, but encrypts and handles every packet in
  user space. The test machines have one core, on which messages already cost more than bytes.
- gRPC is the same transport plus a code generator, for bodies that are already encoded.
- TLS would protect nothing. All that is carried is public, and verified by its receiver.

HTTP/2 priorities do not help once bytes are in the kernel, so each lane has its own TCP connection.

## What TCP does to a reply a second

We sent one request of 40 KB and one reply every second, over a TUN device that delays packets by 50 ms each way and
carries 200 Mbit/s. Each cell has the time in ms of the first call, including the dial, and then of a call in the steady
state. Each is one run of 25 calls on a busy shared machine, and the steady calls differed by under 10 ms. The columns
give the MTU and the size of the reply. The least possible time is 126 ms for 0.6 MB, and 198 ms for 2.4 MB.

| | MTU 1,500, 0.6 MB | 1,500, 2.4 MB | 60,000, 0.6 MB | 60,000, 2.4 MB |
|---|---|---|---|---|
| Cubic | 908; 403 | 1,122; 428 | 619; 208 | 823; 324 |
| BBR | 923; 187 | 1,109; 243 | 626; 143 | 840; 199 |
| **BBR, 4 MiB buffers** | 893; 187 | 1,133; 242 | **314; 133** | **456; 198** |
| BBR, no `TCP_NOTSENT_LOWAT` | 923; 187 | 1,123; 242 | 618; 235 | 843; 199 |

- Cubic shrinks its window in every idle second, which costs one or two round trips on *every* block. BBR does not.
- We expected the kernel's automatic tuning of buffers to be good enough. But with large packets, it delayed the first
  reply by three round trips. Fixing the receive buffer alone gives the whole gain (317 and 447 ms). A fixed buffer
  turns the tuning off, and many kernels would cut it to 208 KB. So the node sets it only after a test shows that the
  kernel grants the full size.
- We feared that BBR's periodic measurement of the round trip would stall one witness in ten. No call showed that.
- We have no explanation for the 235 ms in the last row.
- **Not solved here:** with an ordinary MTU, the first large reply on a connection takes about nine round trips. The
  initial window is ten packets, and a program cannot raise it. Splitting a witness over several peers was our only
  remedy.

## Bounds without a limit for each address

A limit on connections from one IP address would break a herd behind one NAT, and every test on one machine. Instead
the limits are shared, and whoever uses most of one is evicted when it is passed. A reply stays charged until its last
byte is written, so a caller that never reads evicts only itself.

## Spreading a herd

A node knows a few *seed* peers from its configuration, and keeps a fixed quota of peers. The first version dialed the
seeds, picked the rest at random, and dropped seeds first when it was over its quota. We simulated 100 joiners with the
same 3 seeds, among 300 validators of which 100 were dead. The dead picks kept a joiner from ever exceeding its quota,
so each seed ended up with 98 to 100 joiners, against a mean of 8. Now a seed does not count towards the quota, and is
kept only until it can be replaced. That simulation is now a test, which fails if any validator has three times the
mean.

Taking the nearest 16 peers would send a whole site to the same ones, and would need a dial to everyone first. So peers
are picked at random. Distance matters only gradually, through the choice of which peer to drop at each rotation.

## The messages of the small services, at `fae65c84`

**The service `foundation`.**

A node believes no head from before its checkpoint, so while it has no later one it [asks that set for its handover](../bugs/consensus/bug-checkpoint-above-all-blocks.md).
The request is that block's height (8) and a nonce (32). The reply is the digest of the member's newest block if that has this height, or else zeros (32), then 1 if it has
lost its disk and 0 if not, and a signature (64). It is empty if the member has a later block.

**The service `offer`.**

During a halt, a validator that nobody polls calls all others with an empty request. One that may not vote yet replies with a nonce, and gets an attestation on it in a second request.

**The service `kept`.**

It says what a node [counts as a copy of](../../docs/runbook.md#what-counts-as-a-copy). The request is two bytes, each 1 if the caller wants the state, or the archive, read back from the disk.
The server does that in the background, and then rests for as long as it took.

The reply is the node's mesh key (32), its `history_blocks` (8), whether it holds the whole state (1), and how many milliseconds ago its latest readings of the state and the archive began (8 each).
All bits are set for "none", and all but the lowest for a node that drops only what is archived. Two lists of at most 1,024 ranges follow: the blocks that it has synced and is set to keep, and the headers.

**The service `founding`.**

The request is a nonce of up to 32 bytes. The reply, in JSON, is the `protocol` and `block_limit` of the server's genesis, which the chain id leaves out, and a signature.
A node logs an error if validators have other values, and exits with 1 if a quorum has the same other ones.

**The service `twins`.**

Once a second, each process with a validator's key leaves a note with the next four members of the set, and gets those of
other processes with that key. A note is JSON, which the mesh key signs with the chain id under `kestrel/twin/v1`. It counts only if it repeats a random number that the reader sent within 3 s,
so the four can hide a twin, but cannot invent one.

**The service `participation`.**

Validators tell each other on the mesh whether they are signing and complete, and try each other's state ports. A follower asks up to 15 validators what they have heard, and goes by the majority.

The request is empty. The reply is the node's mesh key. If it knows the rest at first hand, the digest of the newest set follows, and a byte
for each member with the bits 1 connected to this node, 2 signing, 4 complete and 8 closed.
