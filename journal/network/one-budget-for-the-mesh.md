# One budget for the mesh's messages

- **Decision.** Members share 512 MiB evenly, which covers all that an honest one sends unasked. Whole blocks come out of small common pools, in which a liar loses first.
- **Main figure.** In unit tests, 333 liars of 1,000 had 6.3 GB of unsent blocks held, and now have at most 256 MiB. What 99 of 300 can have queued fell from 1.9 GB to under 180 MB.
- **Status.** Current. QUIC's own buffers [have no total yet](#what-is-left).

Code: `crates/consensus/src/transport/backlog.rs`.

## The problem

Each peer could have two blocks of the largest size queued, 19 MB, and as much waiting to be sent to it. Reading the code for this change showed two more places that nothing counted: a message that is still arriving,
of up to 9.4 MB, and the encrypted copy of what is being written.

[An earlier try](../bugs/network/bug-one-validator-pinned-quic-memory.md) at one total failed, since liars filled it and an honest validator's block was dropped. Evicting whoever holds most fails too: 99 liars hold 2.7 MB each, and the honest block is the largest.

## What tells them apart

**A whole block comes only when it was asked for.** The longest thing that comes unasked is a piece of a slice, of 505 kB among 961 validators. So an even share of 512 MiB is enough in any set: 524 kB among 1,024, and 1.8 MB among 300.
Shares follow the number of members, and not of connections, or those who connect first would get more.

| Beyond the share | Pool | Who loses | Why a liar cannot win |
|---|--:|---|---|
| Arriving | 75 MB | The peer that was asked longest ago, or never, is hung up on | Only this node decides whom it asks |
| Arrived | 75 MB | The new message. Only replies on the channel of blocks get in | Those are decoded and freed at once. Pieces for future views, which are kept, stay within the share |
| To be sent | 256 MiB | The peer that has read nothing for longest is hung up on | It keeps its place only by reading, which frees the memory |

Hanging up is the only way to free a half-read message, since the cipher cannot skip one. It counts as a silent end for leases. In a set of up to 28 a share holds two blocks, so the pools are hardly used. Rates have not changed.

A third of any set can so have 171 MiB queued, as much arriving, as much to be sent with its encrypted copy, and the pools: about 1.1 GB if it fills all at once, where it was 22 GB among 1,000 (calculated).

We rejected two more rules by reasoning. A share of whatever is free gives liars who come one after another nearly all. Evicting the oldest unsent reply lets liars push an honest one out by asking often.

## What is left

The state port already has one total for requests and unsent replies. But on both ports **QUIC's windows are bounded for each validator only.** The library does not say what it holds behind a gap, and a window that was granted cannot be taken back.
An estimate from its counters can be cheated: a liar that streams good data hides a little more with each byte.

What should work is to read the stream unordered and put it together here. Then each byte is counted, and the connection whose gap is oldest can be closed. That changes the path of every byte, and needs its own measurements.
The kernel's socket buffers are bounded by `net.ipv4.tcp_mem` alone.

The pools were tested on the code that counts, with stand-ins for sockets. No run had a hundred liars on real connections.
