# Urgent data gets parity where packets are lost

- **Decision.** Under QUIC, a sender adds Reed-Solomon parity to its datagrams on a path that loses over 0.3% of them by itself. The fill gets none.
- **Main figure.** At the real size with 3% lost, a joiner votes in 187 ms at the median, against 387 without.
- **Status.** Current.

## The problem

A lost packet costs its message a round trip. At 3%, five of six messages of 2,000 packets also lose one of the repeats. A joiner's vote waits for four such hops: two for a slice, the request and the witness.
At `c194c90c` it was late for 6 of 39 blocks, and so showed no duty in 40 s.

## The design

- **Datagrams are unchanged.** Parity names the members of its group by their last four bytes, which encryption makes random. So clean links send nothing new. To number each datagram would have cost them a copy and some bytes.
- **Each datagram is two shards.** A whole one and the list would not fit into a packet.
- **A group ends at 64 datagrams, or after 4 ms.** It gets as much parity as its mean loss and 2.5 deviations: 5% of a full group at 1%, and 9% at 3%. A lone datagram gets its own size again.
- **Only loss without a queue counts.** Parity would make a full link fuller.
- **Rebuilding gets at most a third of QUIC's thread,** since a faulty validator could otherwise buy a decoding with two packets. False parity gives junk, which QUIC drops.

QUIC still repeats whatever seems lost, so nothing depends on parity. Nothing else was built: quinn has no way to send its repeats twice.

## What it gained

Four validators on stock hosts had 7 million stored accounts among 1.5 billion computed ones, 15,000 transfers a second, 1 Gbit/s and an MTU of 1,500. The joiner had four cores, and the others shared twelve.
Each column is one run of 22 s. Each pair ran one after the other, on one build with a switch. Duty here is the first of eight votes in a row.

| | 1%, without | with | 3%, without | with |
|---|--:|--:|--:|--:|
| The joiner's votes, p50; p99, ms | 302; 508 | 171; 311 | 387; 628 | 187; 451 |
| The others' | 120; 317 | 62; 135 | 180; 572 | 68; 133 |
| Payments final, p50; p99, ms | 1,009; 1,814 | 888; 1,539 | 1,193; 2,634 | 908; 1,634 |
| Carried a second | 14,329 | 15,077 | 14,099 | 15,067 |
| Duty, s | 2.2 | 2.1 | 2.4 | 1.9 |
| Fill, with its slow start, MB a second | 46 | 49 | 12 | 31 |

No vote was late in any of the four, so the run that failed at 3% was not reproduced. **No run with parity had 30 votes, or more than four validators.** Its CPU time was not measured.

## What remains

Followers stay on TCP. To give strangers QUIC would tell them the secret that keeps floods out of the validators' sockets, so they would need a port, a thread and limits of their own.
