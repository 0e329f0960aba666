# Getting transfers to the leaders

**Problem.** Any node takes transfers, also a follower or a joiner with no state, and p99 from sending to final must
be at most 2.5 s. Waiting for the next block takes up to 1 s and making it final about 0.5 s, so one missed leader
spends all that is left. A third of the leaders may be down, and a follower does not know which view is current.

## Options, reasoned and not built

- **Gossip to everyone.** 300 copies of each transfer, and messages are what a small machine runs out of.
- **Keep it until our own turn.** Five minutes at 300 validators, and never for a follower.
- **Leaders pass leftovers on.** Then nobody answers for a transfer, and junk circles for ever.

## What was built

The node that accepted a transfer answers for it, and sends it to the next two leaders *that will really propose*.
Each call names a turn, and the leader says whether that turn is coming, over, or will be skipped because it is not
voting. One that says no, fails, or takes over 400 ms does not count, so the window reaches one further. This one rule
covers dead leaders, joiners that cannot lead yet, and a follower's stale idea of the view. There is no retry logic:
a turn that enters the window gets all that is not final.

## Variants, in simulated time

`crates/mempool/src/simulation.rs` runs the real pool, router and schedule on a modelled chain: sites 50 to 150 ms
apart, final 550 ms after the cut, 3,000 transfers a second for 120 s, each sent to a node drawn anew. Dead leaders
swallow calls. Each variant is one changed line of `route/mod.rs` at 0f04719, run once with
`cargo test -p kestrel-mempool --lib -- --ignored --nocapture`. Cells are p99 in ms, and copies sent of a transfer.

| | 7 up | 300 up | 99 of 300 down | The same, through 4 followers | Calls a second to the busiest leader, 300 up |
|---|---|---|---|---|---|
| **Two live leaders** | 1,724; 3.1 | 1,894; 3.6 | 1,807; 3.6 | 1,687; 3.6 | 981 |
| The next two, alive or not | 1,724; 3.1 | 1,894; 3.6 | 1,805; 3.0 | **3,077**; 2.1 | 981 |
| One live leader | 1,688; 2.1 | 1,913; 2.5 | 1,790; 2.5 | 1,680; 2.4 | 981 |
| Three | 1,668; 4.1 | 1,932; 4.9 | 1,811; 5.0 | 1,694; 5.0 | 1,377 |
| No greeting of later leaders | 1,725; 3.1 | 1,855; 3.6 | 1,814; 4.1 | 1,728; 4.1 | 981 |
| Senders not paced by the leader | 1,724; 3.1 | 1,709; 3.6 | 1,717; 3.6 | 1,687; 3.6 | **2,144** |

- Counting only live leaders is what followers need. Validators manage without it, since they see views being skipped.
- A leader asks its senders to gather for 1.25 ms times their number. That halves its calls and costs 185 ms.
- Greeting two more leaders ahead buys little at p99. It took the worst case through followers from 2,768 to 1,772 ms.
- **A wrong guess:** that one leader would not be enough. In the model it is as fast, for a third fewer copies,
  because a view ends well before the next cut. The model has no leader that times out, after which the next cuts at
  once with what it has. On real processes with leaders killed, p99 was 5,137 ms with one and 2,605 ms with two. That
  is one run each, and the first was already slow before any kill, so it settles nothing. Two stays for that reasoned case.
- When every third leader takes the transfers and leaves them out, p99 is 2,683 ms (7) and 2,849 ms (300).

**The second leader in line is called a fifth as often**, and brought up to date when it becomes the first. A call is about
three packets at each end, and on a small machine those cost more than the transfers. In the same model, one run each:

| Calls a second in all; p99 in ms | 7 up | 300 up | 99 of 300 down | The same, through 4 followers |
|---|---|---|---|---|
| Both leaders alike | 153; 1,724 | 2,324; 1,894 | 2,076; 1,807 | 99; 1,687 |
| **The second seldom** | 114; 1,690 | 1,787; 1,863 | 1,470; 1,763 | 74; 1,689 |

The busiest leader of 300 still gets 981 calls in a second when clients use every node. Most calls to the first leader come
too early or after its cut. Only the leader knows when that is, and it does not say.

## Real processes

Seven validators with a core each, 3,000 transfers a second, on one shared machine with a load average of 30 to 200.
One run a row. Round trips are 50 to 150 ms with 1 million accounts and Zipf senders, except in the last row.

| Scenario | p50 ms | p99 ms |
|---|---|---|
| `finality.toml`: all up; two down | 1,080; 1,222 | 1,706; 1,896 |
| The same through two followers | 1,161; 1,371 | 1,774; 2,182 |
| `finality-leaders-killed.toml`, four kills in 80 s; and again | 1,390; 1,142 | **3,466; 2,605** |
| `steady.toml` on loopback, cut to 2 million accounts and 10 versions | 1,282 | 2,355 |

A killed leader costs its view's timeout, so 2.5 s is not met while leaders die every 20 s. The worst single waits,
6 to 9 s, were of transfers whose *own* node was killed before it had forwarded them. The lab's client sends those
again after five blocks, and the sender's later nonces wait. In the rows where no such node died it sent nothing again.

Later, with blocks built early (`96908ae`, one run each, seven nodes on four cores), p99 was 1,680 ms with all up, 1,740 ms with
two down, and 2,379 ms with leaders killed. A leader cuts its block twice its building time before it is due, and every transfer
waits that out. With 1.25 times, the median fell by 30 and 60 ms and p99 went both ways, so it was left.

## Cost

`crates/mempool/tests/cost.rs`, release build, the same busy machine, medians in ms. A second run at a higher load was
up to 2.6 times slower.

| Transfers a block | Admit, with signatures | Choose (candidates, select) | A block's signatures: all held; none | Settle a final block |
|---|---|---|---|---|
| 3,000 | 19 | 3.5 | 0.6; 8.8 | 3.8 |
| 20,000 | 121 | 42 | 7.1; 52 | 22 |

**Left on the table:** a turn that enters the window also gets the transfers of the block that is notarized but not yet
final. Leaving those out would save about one copy in three, but needs a way to put them back when that block fails.
