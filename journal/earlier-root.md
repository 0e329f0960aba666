# A header that names an earlier root

**A header goes on naming the root after its own transfers. The rival, in which it names the root after its grandparent's, was built, measured and removed.**
The rival is faster to order a transfer, 1.08 s against 1.55 s at the median, and has more slack. But a balance can be read or proved about 1.5 s *later* than with [hints](hints.md),
and a vote no longer says that its block is valid.

The trial is commit `cf707ce`, and the next commit removes it.

## The problem

At 1.5 billion accounts, reading, building, spreading and executing stood in one line, and the chain made 0.92 blocks a second on mostly idle cores. Hints move the reading in front of the proposal.
Deferred execution, as in Monad, moves all of the execution behind the vote. A scale model of seven nodes, with sleeps for the work, had them level at 15,000 transfers a second, and favoured the rival at
30,000: 1.3 and 1.9 s to final at the median and p99, against 2.0 and 3.0 s.

## What was built

The state *at* a height is the state after the block two below it. So jumps, answers and proofs needed no change, and the trial is about 150 lines. Every node executes a block when it arrives, and has until the
grandchild is built. A leader reads no state: it proposes what its mempool holds. A voter checks the signatures, and compares the header's root with one that it computed a second ago. A transfer that does not apply is passed over.

## The figures

Sixteen validators on separate machines of 4 cores, 50 to 150 ms apart, with 1.5 billion computed accounts and 15,000 transfers a second. Four are joiners, two of them with the fill off. One run each, of 75 s with the joiners.
Hints are at `57f8b4d`, and the rival was measured on top of `f693b19`.

| | Hints | The rival |
|---|--:|--:|
| Blocks a second; the longest gap | 1.002; 1.72 s | 1.000; **1.13 s** |
| From sending to a final block, p50; p99 | 1.55; 2.76 s | **1.08; 1.77 s** |
| From sending until the balance can be read or proved | **1.55; 2.76 s** | 3.1; 3.8 s (two blocks more, by arithmetic) |
| A full node's vote, p50; p99 | 261; 700 ms | **188; 363 ms** |
| A joiner's with the fill off | 268 to 290; 756 to 942 ms | **151 to 171; 606 to 703 ms** |
| A joiner's with the fill on | 309 to 340; 883 to 961 ms | **246 to 274; 531 to 834 ms** |
| Votes on time | all | all |
| Executing a block on a full node, p50; p99 | 112; 431 ms, and a vote waits for it | 450; 790 ms, of nearly 2 s |
| The same on a joiner | 186; 596 ms | 634; 1,049 ms |
| CPU time of three full nodes over the run | 107, 232 and 190 s | 107, 229 and 184 s |

**On latency** the rival wins if a payment counts once it is ordered, and loses if it counts once its effect can be shown. Most of its gain is the leader's: with hints a block is cut 200 to 600 ms before it is sent, to be read and hashed.

**On slack** the rival wins. The work is the same, but its slowest joiner had about 0.7 s to spare in its worst block, and with hints 40 ms at p99. Nothing in it depends on a leader's good will, and it needs no hints, no reading ahead and no quota.

## What a vote and a proof then mean

| | Now | The rival |
|---|---|---|
| A vote | I executed these transfers, every one applies, and this is the root after them | These transfers are signed, and I computed the root of two blocks ago |
| A final block | Everything in it was paid | Everything in it will be tried |
| A receipt | The transfer in a final block | That, and the outcome, which no header names. It would take a root of receipts, two blocks later |
| A proof of a balance | As of this block | As of two blocks ago |
| A validator that lacks the data | Abstains from this block | Helps to make it final, and abstains two blocks later |
| The state of the newest final block | A quorum has computed it | Nobody may have, and none can vouch for it until the chain goes on |
| What can enter a block for free | Nothing that does not apply | Any signed transfer, from a key with no funds |

The last row decides it for a chain without fees. Monad charges for a transfer that fails, and keeps a reserve in each account to pay that. Here a leader that reads no state cannot tell junk from a payment, so
every validator would store it for good. The trial showed a second form of this. In a run in which a node was killed, 25 valid transfers never became final. Probably
that node had not forwarded them, and their senders' later nonces went into blocks first. A real version needs the leader to check nonces against the lagging state and the blocks in flight, which brings back a part of the reading. So the trial's figures flatter it somewhat.

It would also change the public interface: a block holds only valid transfers, and names the root after them.

## Why hints stay

Kestrel's first promise is that a vote stands for a root that the voter computed, and its clients take a final block for a payment. Hints keep both, at the same CPU time, and carry the load at a block a second.
They miss the aim of 2.5 s at p99 in this run, and the rival meets it only by counting an order as a payment. If the chain had fees, or had to carry twice the load on these machines, the rival would deserve a second look.

## Wrong guesses

- From the scale model we expected the two to be level at 15,000 a second. With hints, slow machines make the leader's own path long and the blocks uneven, and the model had only equal machines.
- We expected the rival to need changes everywhere. Defining the state at a height as that after the grandparent kept it to the node's execution and the lab's replay.

A header that names its *parent's* root was only reasoned. A proof would lag by one block and not two, but the next leader would wait for a cold execution of the parent, 450 to 790 ms here, and a vote would mean as little.
