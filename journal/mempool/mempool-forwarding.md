# Getting transfers to the leaders

> **Replaced.** The design that this entry describes is gone, or most of it. See [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** The node that accepts a transfer is responsible for it until it is final. It sends the transfer to the
  next two leaders that will really propose. There is no gossip.
- **Main figure.** With 300 validators, of which 99 are down, 99% of transfers are final within 1,807 ms, for 3.6 copies
  sent of each (simulated).
- **Status.** Current. [Later entries](mempool-backlog.md) changed how much a leader accepts.

## The problem

Any node accepts transfers, even a follower or a joiner with no state. The time from sending to final must be at most
2.5 s at p99. Waiting for the next block takes up to 1 s, and making it final about 0.5 s, so missing one leader uses up
all that is left. A third of the leaders may be down, and a follower does not know whose turn it is.

## Options, reasoned and not built

- **Gossip to everyone.** That sends 300 copies of each transfer, and a small machine runs out of capacity for messages
  first.
- **Keep a transfer until this node's own turn.** That takes five minutes with 300 validators, and a follower has no
  turn.
- **Leaders pass on what they did not use.** Then no node is responsible for a transfer, and transfers that never apply
  circulate for ever.

## What was built

Each call to a leader names its turn. The leader replies whether that turn is coming, is over, or will be skipped
because it is not voting. A leader that says no, fails, or takes over 400 ms does not count as one of the two, so the
node goes one leader further. This one rule covers dead leaders, joiners that cannot lead yet, and a follower that has
an outdated idea of the turn. There is no logic for retries. Whenever a leader becomes one of the next two, it is sent
everything that is not yet final.

## Variants, in simulated time

`crates/mempool/src/simulation.rs` runs the real mempool, router and schedule on a modelled chain. Its sites are 50 to
150 ms apart, and a block is final 550 ms after its leader picks the transfers (the *cut*). It sends 3,000 transfers a
second for 120 s, each to a random node. Dead leaders never answer. Each variant is one changed line of `route.rs`
at 0f04719, run once with `cargo test -p kestrel-mempool --lib -- --ignored --nocapture`. Each cell has the p99 from
sending to final in ms, and the copies sent of each transfer.

| | 7 up | 300 up | 99 of 300 down | The same, through 4 followers | Calls a second to the busiest leader, 300 up |
|---|---|---|---|---|---|
| **Two live leaders** | 1,724; 3.1 | 1,894; 3.6 | 1,807; 3.6 | 1,687; 3.6 | 981 |
| The next two, alive or not | 1,724; 3.1 | 1,894; 3.6 | 1,805; 3.0 | **3,077**; 2.1 | 981 |
| One live leader | 1,688; 2.1 | 1,913; 2.5 | 1,790; 2.5 | 1,680; 2.4 | 981 |
| Three | 1,668; 4.1 | 1,932; 4.9 | 1,811; 5.0 | 1,694; 5.0 | 1,377 |
| No greeting of later leaders | 1,725; 3.1 | 1,855; 3.6 | 1,814; 4.1 | 1,728; 4.1 | 981 |
| Senders not paced by the leader | 1,724; 3.1 | 1,709; 3.6 | 1,717; 3.6 | 1,687; 3.6 | **2,144** |

- Followers need the rule of counting only live leaders. Validators manage without it, since they see views being
  skipped.
- A leader asks each sender to collect transfers for 1.25 ms times the number of senders. That halves the calls that it
  receives, and costs 185 ms.
- Contacting two more leaders in advance (*greeting* them) gains little at p99. But it took the worst case through
  followers from 2,768 to 1,772 ms.
- **A wrong guess:** we thought that one leader would not be enough. In the model it is just as fast, with a third fewer
  copies, because a view ends well before the next cut. But no leader times out in the model. After a timeout, the next
  leader proposes at once with whatever it has. On real processes with leaders being killed, p99 was 5,137 ms with one
  leader and 2,605 ms with two. That is one run each, and the first was already slow before any kill, so it settles
  nothing. We kept two because of the argument about timeouts.
- When every third leader accepts the transfers and leaves them out, p99 is 2,683 ms with 7 validators, and 2,849 ms
  with 300.

**The second leader is called a fifth as often as the first**, and is brought up to date when it becomes the first. A
call takes about three packets at each end, and on a small machine those cost more than the transfers do. In the same
model, with one run each:

| Calls a second in all; p99 in ms | 7 up | 300 up | 99 of 300 down | The same, through 4 followers |
|---|---|---|---|---|
| Both leaders alike | 153; 1,724 | 2,324; 1,894 | 2,076; 1,807 | 99; 1,687 |
| **The second seldom** | 114; 1,690 | 1,787; 1,863 | 1,470; 1,763 | 74; 1,689 |

The busiest leader of 300 still gets 981 calls in a second when clients use every node. Most calls to the first leader
come too early or after its cut. Only the leader knows when that is, and it does not say.

## Real processes

Seven validators with a core each, 3,000 transfers a second, on one shared machine with a load average of 30 to 200.
One run a row. Round trips are 50 to 150 ms with 1 million accounts and Zipf senders, except in the last row.

| Scenario | p50 ms | p99 ms |
|---|---|---|
| `finality.toml`: all up; two down | 1,080; 1,222 | 1,706; 1,896 |
| The same through two followers | 1,161; 1,371 | 1,774; 2,182 |
| `finality-leaders-killed.toml`, four kills in 80 s; and again | 1,390; 1,142 | **3,466; 2,605** |
| `steady.toml` on loopback, cut to 2 million accounts and 10 versions | 1,282 | 2,355 |

A killed leader costs its view's timeout, so the target of 2.5 s is missed while a leader dies every 20 s. The worst
single waits, 6 to 9 s, were for transfers whose *own* node was killed before it had forwarded them. The lab's client
sends those again after five blocks, and the sender's later nonces wait for that. In the rows where no such node died,
the client sent nothing again.

Later, once blocks were built early, p99 was 1,680 ms with all validators up, 1,740 ms with two down, and 2,379 ms with
leaders killed (`96908ae`, one run each, seven nodes on four cores). A leader then made its cut at twice its building
time before the block was due, and every transfer waited for that. With 1.25 times its building time, the median fell by
30 and 60 ms and p99 moved both ways, so we left it.

## Cost

`crates/mempool/tests/cost.rs`, release build, the same busy machine, medians in ms. A second run at a higher load was
up to 2.6 times slower.

| Transfers a block | Admit, with signatures | Choose (candidates, select) | A block's signatures: all held; none | Settle a final block |
|---|---|---|---|---|
| 3,000 | 19 | 3.5 | 0.6; 8.8 | 3.8 |
| 20,000 | 121 | 42 | 7.1; 52 | 22 |

**Not done:** a leader that becomes one of the next two is also sent the transfers of the block that is notarized but
not yet final. Leaving those out would save about one copy in three, but needs a way to put them back if that block
fails.
