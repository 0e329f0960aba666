# Streams of payments

- **Decision.** The API streams one event for every final block, and ends the stream where the node lacks a block. The
  client libraries do not use that stream. They download and verify every whole block, because nothing less shows that
  no payment was left out.
- **Main figure.** At 15,000 transfers a second, verifying costs 2.2 MB for each block, and 9 ms of CPU in Rust or
  131 ms in Node.js.
- **Status.** Current.

Code: `crates/node/src/http/payments.rs`, `crates/client/src/watch.rs` and `clients/typescript/src/watch.ts`. Commit
`310f444`.

## No gap and no repeat

An exchange had to poll every block as JSON. It needs to see each deposit exactly once, despite four kinds of event.

| Event | What could go wrong | What we do |
|---|---|---|
| A restart, of either end | A position that lives in the node is lost | The position is a height, and the caller saves it with its books. An event is a whole block, so there is no position inside one |
| A change of node | The new node is behind, or numbers its events otherwise | Heights are the same everywhere. A node waits for a height that it has not reached |
| A node that lacks old blocks | It begins where it can. After an outage it has a hole in the middle, since it jumps to the head | It refuses, or ends the stream with the reason. Empty blocks have events too, so a caller can check that heights rise by one |
| A node that is cut off | It sends heartbeats, and the caller takes silence for no payments | After 5 s without a block, a node that is not current ends its streams |

The parameter `from_height` has no default, because starting "from now" is the usual way to lose the payments that were
made during a restart.

## A lying node

A header commits to its transfers by one hash over all of them. These ways to get a client its payments were considered:

| | Invented payment | Hidden payment | Download for a block of 15,000 |
|---|---|---|---|
| 1. The node filters | believed | unnoticed | 0.4 KB, measured for one busy address |
| 2. The node filters, and the client verifies the blocks that it names | caught | unnoticed | 2.2 MB if the block has a match |
| 3. As 2, and the client reconciles proven balances | caught | caught, unless it equals an account fee | a proof for each address as well |
| **4. The client verifies every block, and filters** | caught | caught | 2.2 MB |

The API offers option 1, for use with one's own node, and the clients do option 4. An exchange with many addresses has a
match in nearly every block, so option 2 saves it nothing. Under option 2, a liar could also move the caller's saved
height far ahead with empty events, and so hide all later payments. We did not build options 2 and 3. A Merkle tree over
a block's transfers would prove inclusion cheaply, but not absence, and it would change every header.

Our first plan was to use blocks in JSON, since both clients already verified those. In Node.js, parsing and hashing a
block of 15,000 transfers took 280 ms, against 36 ms to hash and filter its raw bytes. So the route `/raw` gained
`?proof=true`, and the Rust client now uses it for receipts too.

There is one trap. A client learns all changes of the validator set at once, so its newest checkpoint may be ahead of
its stream. If it restarts from that checkpoint, it cannot verify the blocks in between. So a watch has a checkpoint of
its own.

We measured on loopback through nginx with TLS, for 40 blocks of 15,000 transfers, on a machine with a load average of
40 on 32 cores. `kestrel watch` took 21 ms a block, of which 9 ms were its own CPU time. The TypeScript client, watching
100,000 addresses, took 130 ms. So they catch up at about 48 and 8 blocks a second. Both ask for one block at a time, so
each block also takes a round trip.

## Strangers

Downloading blocks costs the caller bandwidth. But a stream from height 1, for an address that was never paid, costs the
caller nothing, and makes the node read its whole history. So all searching runs on one thread of the lowest priority,
and counts against the caller's share of the API. Reading old blocks is also limited to 450,000 transfers a second (the
*ration* in the table), which is 65 MB from the disk. A large event counts against the budget for unread downloads.

Two rivals were built in a scratch copy. The victim was one of four validators, held to one core, at 5,000 transfers a
second, with its blocks in memory. Each attacking address read old blocks in a loop. Each row is one run of 30 s, while
other work kept the machine's load at 35 to 46.

| | Addresses | Old blocks a second | The victim's cores | Its votes, p50 and worst | An honest stream, p50 and worst after the timestamp |
|---|---|---|---|---|---|
| No attack | 0 | 0 | 0.14 | 56, 120 ms | 78, 130 ms |
| **A ration** | 1 | 92 | 0.30 | 56, 156 ms | 90, 204 ms |
| **A ration** | 200 | 96 | 0.29 | 56, 88 ms | 96, 175 ms |
| A background job like the fill, with no ration | 200 | 353 | 0.66 | 51, 91 ms | 79, 123 ms |
| The API's own threads, with no ration | 200 | 360 | 0.65 | 52, 115 ms | 76, 249 ms |

We expected the last row to delay votes, and it did not. The API may use only half of the cores, and at this load that
left enough. We kept the limit because it cuts what an attack takes from 0.5 cores to 0.15. It also bounds the reads
from a disk that holds the state too, though we did not measure that disk. The price is that honest callers share the
limit with attackers, and that even a lone caller catches up at only 30 full blocks a second.
