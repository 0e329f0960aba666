# A transfer keeps its place

> **Replaced.** The design that this entry describes is gone, or most of it. See [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** When a leader receives a second copy of a transfer, it keeps that transfer for longer, but leaves it at
  the same place in its queue.
- **Main figure.** Among 300 validators behind a backlog, the 99th percentile from sending to final fell from 64 s to
  16 s. Before, with no attacker, the median transfer took 5 s and the worst 162 s.
- **Status.** Current. Those runs used a first form of the change, and were not repeated on the final one.

## How it came about

A leader keeps a forwarded transfer for eight blocks, and a second copy should restart that time. The mempool found
expired transfers by walking its queue from the front, which works only if the queue is sorted by expiry. So a copy was
inserted anew, at the back.

But the same queue decides what goes into a block. The transfers that are sent again are the oldest, since both clients
and forwarding nodes repeat whatever is late. So behind a backlog, the oldest transfers were sent to the back again and
again.

The tests checked that a second copy takes no room, and the simulation that every transfer soon becomes final. Its load
always fitted in a block, and then the order does not matter.

## What changed

- A copy from a peer renews the expiry time, and changes nothing else. Expiry now scans every forwarded entry once a
  block, which is at most 100,000 entries. The first form still stopped at the first entry that had time left, so one
  renewed transfer would have kept all those behind it alive. A second index, sorted by time, would avoid the scan, but
  would be one more thing to keep consistent.
- If a client sends a transfer that the node already holds for a peer, the node takes responsibility for it. The
  transfer keeps its place in the order of arrival.
- Copies of what a leader already holds no longer count against the sending peer's limit, so they are renewed even when
  the leader is full.

`a_transfer_that_is_sent_again_keeps_its_place` fails on the old pool.
