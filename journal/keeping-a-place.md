# A transfer keeps its place

**A second copy of a transfer gives it more time at a leader, and leaves it where it stands in line.** Among 300 validators behind a
backlog, with no attacker, the median transfer took 5 s and the worst 162 s. Keeping the place took the 99th percentile from 64 s to 16 s.
Those runs used a first form of this change, and were not repeated on the final one.

## How it came about

A leader keeps a forwarded transfer for eight blocks, and a second copy should restart that time. The pool found the expired ones by
walking its line from the front, which works only if the line is in the order of those times. So a copy was put in afresh, at the back.
But the same line decides what goes into a block. The transfers that are sent again are the oldest, since clients and forwarding nodes
both repeat what is late, so behind a backlog the oldest were sent to the back again and again.

The tests checked that a second copy takes no room, and the simulation that every transfer soon becomes final. Its load always fitted
in a block, and then the order does not matter.

## What changed

- A copy from a peer renews the time and nothing else. Expiry looks at every forwarded entry once a block, at most 100,000 of them.
  The first form still stopped at the first entry that had time left, so one renewed transfer would have kept all behind it.
  A second index, by time, would spare the scan, and would be one more thing to keep in step.
- A copy from a client, of a transfer that the node holds for a peer, becomes the node's own and keeps its place among those.
- Copies of what a leader holds no longer count against the sender's room, so they are renewed also when the leader is full.

`a_transfer_that_is_sent_again_keeps_its_place` fails on the old pool.
