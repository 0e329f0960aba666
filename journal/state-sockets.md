# Sockets for state traffic

**Problem.** A joiner has about a second for a block, and spends part of it on a witness of one or two megabytes,
striped over a few peers. The validators' mesh cannot carry that: it has one connection a peer, does not pre-empt a
large message, and pauses votes when a quota is passed. Followers are not in the mesh at all.

## HTTP/2, and nothing on top

We need concurrent calls, cancellation, pings and flow control, which is what the `h2` crate is. With prior knowledge
the first request leaves with the handshake. The others were only reasoned about:

- QUIC saves a round trip on a cold call and has no head-of-line blocking, but encrypts and handles every packet in
  user space. The test machines have one core, on which messages already cost more than bytes.
- gRPC is the same transport plus a code generator, for bodies that are already encoded.
- TLS would protect nothing. All that is carried is public, and verified by its receiver.

HTTP/2 priorities do not help once bytes are in the kernel, so each lane has its own TCP connection.

## What TCP does to a reply a second

One 40 KB request and one reply every second, over a TUN device that delays packets by 50 ms each way and carries
200 Mbit/s. Milliseconds for the first call, dial included, and in the steady state (25 calls, one run each, on a busy
shared machine; steady calls differed by under 10 ms). The floor is 126 ms for 0.6 MB and 198 ms for 2.4 MB.

| | MTU 1,500, 0.6 MB | 1,500, 2.4 MB | 60,000, 0.6 MB | 60,000, 2.4 MB |
|---|---|---|---|---|
| Cubic | 908; 403 | 1,122; 428 | 619; 208 | 823; 324 |
| BBR | 923; 187 | 1,109; 243 | 626; 143 | 840; 199 |
| **BBR, 4 MiB buffers** | 893; 187 | 1,133; 242 | **314; 133** | **456; 198** |
| BBR, no `TCP_NOTSENT_LOWAT` | 923; 187 | 1,123; 242 | 618; 235 | 843; 199 |

- Cubic shrinks its window in every idle second, which costs one or two round trips on *every* block. BBR does not.
- We expected the kernel's buffer tuning to be good enough. With large packets it was what held the first reply
  back, by three round trips. The receive buffer alone gives the whole gain (317 and 447 ms). A fixed buffer turns
  tuning off, and many kernels would cut it to 208 KB, so it is set only after a probe shows that it is granted.
- We feared that BBR's periodic probe for the round trip would stall one witness in ten. No call showed it.
- The 235 ms in the last row was not explained.
- **Not solved:** at an ordinary MTU the first large reply on a connection takes about nine round trips, because the
  initial window is ten packets and a program cannot raise it. Striping over several peers is the only remedy we have.

## Bounds without a limit for each address

A limit on connections from one IP address would break a herd behind one NAT, and every test on one machine. Instead
the limits are shared, and whoever uses most of one is evicted when it is passed. A reply stays charged until its last
byte is written, so a caller that never reads evicts only itself.

## Spreading a herd

The first version dialled the seeds, drew the rest at random, and dropped seeds first when over its quota. A
simulation of 100 joiners with the same 3 seeds, among 300 validators of which 100 were dead, showed the flaw: dead
draws kept the set from ever being over its quota, and the seeds ended up with 98 to 100 joiners each against a mean
of 8. Now a seed holds no place, and is kept only until it can be replaced. That simulation is a test, which allows
no validator three times the mean.

Taking the nearest 16 would send a whole site to the same peers, and needs a dial to everyone first. So the draw is
random, and nearness enters slowly, through which member is dropped at each rotation.
