# Draining a backlog at the slowest validator's pace

> **Replaced.** See [One limit on blocks](block-limit.md), and for forwarding [Credit, lanes and a queue for each client](../mempool/credit-and-lanes.md).

- **Decision.** A block may hold three times the mean of the recent blocks, and more only while every vote comes early.
  A leader is sent its share of a backlog once, and not while a block is on its way to it.
- **Main figure.** After a halt, a validator on a link of 50 Mbit/s was off duty for 35 s. It is now on duty within 5 s
  in most runs, though [one still failed](#what-still-fails). The backlog takes about 20 s longer to drain.
- **Status.** [Flow control](flow-control.md) has replaced the rule for growth. The rule for forwarding is current.

Code: the rule for growth was in `crates/consensus/src/slow_start.rs`, until flow control replaced it. Forwarding is
`Demand` in `crates/mempool/src/pool/fairness.rs`.

## The problem

In a batch of 78 fault runs, three broke the promise `duty`, that a validator soon casts 30 on-time votes in a row. They
were `starved-joiner`, `only-complete-node-jumps` and `random-14`. All have validators on links of 50 Mbit/s, and a halt
during which clients go on sending. On `b68a02a` the first two failed again at once. The third failed in its second run,
after blocks of 10,000 to 12,700 transfers.

In all three, the nodes were voting again within seconds. The late votes came 10 to 40 s afterwards, while the backlog
was being drained. The recorded traffic showed two causes.

- **The size limit was 40,000 on a chain that had only ever carried 1,000 transfers a block.** Small blocks told the
  size rule nothing, and each restart began at the full size. Three blocks of 28,000 to 39,000 transfers came in a row,
  14 MB in all. The slow validator then fetched the same blocks through several mechanisms, each of which timed out and
  began again. It needed 20 s for what its link can carry in 3 s.
- **Forwarding transfers took 3 to 5 MB a second each way, on a link that carries 6.** Clients that wait send their
  transfers again through other nodes, so every node held the whole backlog. Copies did not count against a leader's
  limit, so each node sent all of it for every turn. Calls timed out, and began again from the front. The chain made ten
  blocks in 30 s.

## What was tried

`starved-joiner` with the failing seed, on one shared machine at a load average of 40 to 100. Each row adds to the one
before, and is one run unless it says otherwise. The limit is 15 s.

| Design | Largest block | The slow validator's return to duty |
|---|--:|---|
| As it was | 38,789 | 34.8 s |
| Blocks double while the last vote is early, and otherwise grow by a tenth | 19,099 | 35.0 s. A vote that was too late to be seen passed for none, and forwarding filled the link |
| The slowest recent vote counts. A leader gets only the front of a backlog, and more as that becomes final | 11,182 | 38.0 s; with another run 32.1 s. Each turn still took 5.5 blocks' worth of transfers |
| A leader gets its share once, and 0.3 s after the proposal | 12,037 | 28.1 s; with another seed 29.6 s |
| **No growth beyond three times the mean, unless every vote is early** | 7,442 | **1.6 s; with another seed 4.2 s** |

On separate machines, that version (`8fd42d3`) still failed 3 of 5 runs of `starved-joiner`. A validator that had been
stopped at height 6 took the chain for a new one when it came back, and proposed 31,000 transfers.

It also failed 2 of 5 runs of `only-complete-node-jumps`, with votes of 1.15 and 1.21 s on blocks of 4,000 transfers.
That was then the lowest that the limit could go. A joiner also fetches 2 MB of paths for such a block. The lowest limit
is now 2,000.

A vote at first counted as early within 0.5 s. On the shared machine that let blocks grow to 5,800 transfers in that
scenario, and the last votes took 0.34, 0.60 and then 1.17 s. The threshold is now 0.4 s.

The link could carry blocks of up to about 8,500 transfers. Any rule that always lets blocks grow will pass that. With
growth of a tenth every two blocks, a backlog of 115,000 ends with blocks near 10,000.

## Why the mean

A slow validator looks the same as one that pretends to be slow. So a late vote must not be able to limit the chain's
throughput, and for that reason the first designs always grew by a tenth. That was too fast to protect anyone. It was
also slow enough for an attacker to use, since any rise in the load would have been spread over many blocks.

A slow validator may fairly ask that a *backlog* be drained gently. It may not ask that the ongoing *load* be turned
away. The mean of the recent blocks tells the two apart, without trusting what any node says about its queue. On a
steady chain the limit is three times the load, whatever anyone does. A higher load raises the mean by about 4% a block.

| Also considered | Why not |
|---|---|
| The mean alone, with no look at the votes | Every network would take a minute to go from a trickle to 15,000 a second, however fast |
| Each node reports how many transfers its clients send | Transfers that are sent again look like new ones, and behind a backlog they are most of them |
| Offer transfers by id before sending them | It saves only the copies. A leader would still be sent five blocks' worth for its one |
| Drain at full speed, and be done before the limit | That is how these runs used to pass, when they did |

## The costs

- A backlog of 115,000 took 22 to 26 s to drain, where three full blocks took 4. The chain's other validators could have
  carried those.
- A load that jumps from a trickle to 15,000 a second is carried after about twelve blocks if all votes come within
  0.27 s, and after 60 if some validator always takes over 0.4 s. A chain that has had under eight blocks with transfers
  carries it at once.
- After every validator has restarted, blocks begin at the size of the last one.
- In a set of over 20, a validator sees only a few votes besides the certificate, so it mostly does not see the slowest.
  The slowest validator is then protected only by the rule that a block grows by at most a half.

## What still fails

On separate machines at `132559b`, `starved-joiner` passed 3 of 3 runs, and `only-complete-node-jumps` passed 2 of 3. In
the run that failed, a node refused queries because no peer delivered in time. Its link of 50 Mbit/s was carrying both
the backlog and a download of 2.5 MB a second. This entry's changes do not fix that. The later change from 0.5 to 0.4 s
was not aimed at it, and ran only on the shared machine, where 3 of 3 runs passed.

A validator that does fall behind on a slow link still fetches the same blocks through several mechanisms.

## Wrong guesses

- **That the size of blocks was the whole problem.** With blocks of 4,000 transfers and nothing else changed,
  `only-complete-node-jumps` got worse, at 86 s. The backlog lasted longer, and forwarding filled the links for all of
  that time.
- **That the check `keeps-state` had failed for the same reason.** It had [causes of its
  own](../joining/returning.md#mending-with-no-complete-peer).
