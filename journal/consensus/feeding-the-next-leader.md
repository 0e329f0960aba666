# The next leader is fed earlier, and does not begin earlier

- **Decision.** Behind a backlog a leader is sent one half of the senders a view before its turn, and the leader before it takes that half last. It still begins only when its parent is proposed.
- **Main figure.** Behind a halt, four cores drained 52,400 transfers a second with the feeding, 49,100 without, and 43,300 when leaders also began on their parent's slices. Each is one run, with 187 million accounts.
  [At the real size](../runs/joins-at-the-peak.md#with-shared-reads-and-protocol-3) they drained only 36,900.
- **Status.** Current. The cores are still a quarter to a third idle, which [a later entry](reading-before-the-turn.md) traces. The earlier beginning was built, measured and removed: it is in `d9858f5d`, and `e1fc7dee` takes it out.

Code: `Cursor` in `crates/mempool/src/pool/outbox/order.rs`, `route.rs`, and `crates/node/src/choosing.rs`. No message changed.

## The problem

[Behind a backlog, four cores were 41% idle](../runs/a-full-node-at-the-peak.md), and blocks held 27,000 of 65,535. We took the cause to be a chain: voters have work only once the leader has read,
and the leader begins only when its parent has been executed by its own leader, coded, synced, proposed and gathered again.

## The options

| Option | Reckoned | |
|---|---|---|
| Begin on the parent's last slice | A turn grows by the 0.1 to 0.35 s from there to the proposal. Validators of `728ee5cb` already take the next turn's slices | Built, and removed |
| Feed the leader a view earlier | It checks signatures while it would be idle, and has a block at hand when it begins | **Kept** |
| Stream before the parent's last slice | Another 0.1 s. But the header must leave out each overlap between the two leaders, which costs the execution ahead and puts an honest leader in debt | Not built |
| Send transfers, or keys, before reading them | Voters begin one batch sooner, 0.05 to 0.15 s. But strangers' signed junk then uses every validator's disk and the view's limit, against P42 | Not built |
| A leader keeps several views | It saves the hop between leaders. But all must derive the same leaders, so it needs a switch of protocol, and a faulty leader would stop payments for that many views | Not built |
| Full blocks more often | [That exists](early-blocks.md), but see the bug below | |

## Beginning on the parent's slices

The draft of the parent that voters make to execute ahead stood in for it, and the times, the context and the root came later in one future. The work went on if the proposal had the draft's parent and body.
Three guards kept that from being a lever for the parent's leader. The draft had to follow the newest notarized block. Half of the block stayed free until the proposal, for peers that turn to a leader only then. And only three slices could leave before it.

All runs here were on an idle machine without AVX-512, with 187 million accounts, four cores a node, and a joiner beside three full nodes. The first were before shared reads, signatures in four lanes and the third guard:

| | Begins on the proposal | On the slices |
|---|--:|--:|
| Drained a second after a halt of 24 s | 35,800 (the machine's first run); 41,200 | 38,100; 39,500 |
| The same with five batches under way, not three | | 39,700 |
| Carried of 50,000; once the joiner's vote is needed | 36,600; 29,500 | 37,500; 33,300 |
| Payments at 15,000 a second: p50; p99, ms | 850; 1,522 | 858; 1,497 |

**So our guess was wrong: that gained nothing.** A trace of each turn showed the two leaders with backlogs of their own making blocks of up to 58,000. The third was sent 14,000 to 46,000 and made blocks of 0 to 23,000, having run dry.
Leaders lacked transfers, where [earlier logs](../mempool/halves.md#slow-machines-still-drain-slowly) had shown them to lack time.

## The feeding

[The halves](../mempool/halves.md) were meant to feed the second leader, and by the code failed in two ways. They applied only once the first leader's credit had run out, and on busy cores it cannot take transfers that fast.
And a leader took its own outbox from the front, both halves, so what the second had been sent was in its parent. Now an outbox has a backlog if over 16,384 are due, and over three blocks' worth of its own.
The first leader then takes the second's half last, in each client's queue. A peer's batch is also checked on half of the cores, where it had one thread: we reckon that one peer could feed a leader only 25,000 a second.

At `d9858f5d`, with a switch for each:

| After that halt, one run each | The feeding | Neither | Both |
|---|--:|--:|--:|
| Drained a second | **52,400** | 49,100 | 43,300 (the machine's first run) |
| The smallest block while the backlog lasted | 33,000 | 18,000 | 27,000 |
| From the cut until sealed, for 50,000 or more, s | 0.20 to 0.26 | 0.19 to 0.22 | 0.26 to 0.41 |
| Blocks a second | 1.17 | 1.18 | 1.00 |
| Cores in use on the full nodes, also after the backlog | 2.5 to 2.8 | 2.4 to 2.8 | 2.9 to 3.0 |
| CPU time a transfer, µs | 54 to 60 | 52 to 59 | 62 to 64 |

Two like runs above differ by 15%, so **the feeding's 7% are not shown.** What it plainly ends is the dry leader. The threads for a peer's batch have no figure by themselves.

**Why beginning earlier lost.** The next leader's slices took the cores from the one that was finishing, and from the voters that were executing. Each turn was 0.4 s longer, and its block no larger.
The third guard also held back most of what was chosen early, and the deadline still counted from the proposal. We did not separate those. Among 22 machines, a joiner also missed the slices of two blocks at its start.
One run is thin evidence, but three runs showed no gain for 170 lines and three guards. To try it again, run work for the next block below the priority of the present one.

## A bug: no block was full under protocol 3

With both changes, eight cores carried 66,400 of 100,000 a second at the real size, at exactly 1.00 blocks a second, with 5.9 cores in use and 85 µs a transfer. A block counted as full only under a limit of 65,535, and protocol 3's is 65,407.
Test: `the_largest_block_of_every_protocol_is_full`. Before protocol 3, with the earlier beginning alone and 187 million accounts, they had carried 75,500 at 1.19 blocks a second, on 6.5 cores.

## A joiner as the leader

An incomplete leader keeps eight batches under way, and not three. Its first three hold 5,376 together, so with one late round trip that was its whole block. That fits the 7,700 which joiners put in a block among 22 machines.
It has no figure by itself. With both changes, a needed joiner's blocks held 20,000 to 52,000 but for one, beside full nodes' 29,000 to 54,000.

## Fairness

Taking a half last without a bound let one half draw ahead. This is the most that a payment of `scenarios/backlog.toml` waited beyond the others of its second, in one run each on a busy machine:

| `5baa822c` | Neither change | Both, without a bound | Both, within three blocks' shares of the front |
|--:|--:|--:|--:|
| 9.5 s | 9.1 s | 11.1 s | 7.7 s |

**All four miss that scenario's limit of 6 s,** so it was missed before. We suspect the second turn of a small outbox, which is still fed its half however far ahead that is, and did not trace it.

The mempool's model shows the same with seven nodes, 300 transfers a second and a halt of 40 s, once clients send again. Under limits of 600, 1,000 and 1,600, the figure is 3.2, 2.9 and 3.0 s without their copies, and 7.9, 3.4 and 2.1 with them.
If blocks also end by time, it is 14.5, 7.0 and 3.7 s. The first of those is the expected failure `behind_a_backlog_no_payment_waits_6_s_longer_than_those_sent_with_it`.

## The lab's copies

The lab's clients sent again whatever had waited five blocks, 60,000 a second among 22 machines. They now first ask the node, and believe it for 32 blocks, as the shipped clients do that have one address.
A shipped client with several addresses still offers a payment to the next after 4, 8 and 16 blocks without progress, so the lab is kinder than those are. Scenarios with faults and attacks keep `asks = false`.
All idle runs here ask, so they cannot be held against earlier entries' figures for overload.

## What stands in the way

- **A view of 0.95 s has 0.32 s in which nobody chooses:** 0.22 from the cut until the block is sealed, and 0.1 until the next leader has it. Finishing takes 4 µs a transfer on four cores, nearly all of it gathering and hashing.
  The [serial time](leaders-turn.md) was not cut. Gathering each batch's paths once, as it is chosen, would take about half of that out of the gap.
- **CPU time.** 100,000 a second on eight cores leaves 80 µs a transfer with no idle time, and an overloaded node took 85 without the filler. Behind a backlog a leader also reads alone, since shared reads would cost it a round trip.
- **After a failed view** the next leader begins only when its turn opens, and its slices come with its proposal. To begin at its own `nullify` gains a round trip. To guess sooner wastes its block whenever the other leader is only slow.
