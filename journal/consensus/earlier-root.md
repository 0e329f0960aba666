# A header that names an earlier root

> **Replaced.** This design was built, measured and removed.

- **Decision.** A block's header names the state root after its own transfers. We built and measured the rival design,
  deferred execution, in which it names the root of two blocks earlier, and removed it.
- **Main figure.** The rival orders a transfer sooner, in 1.08 s against 1.55 s at the median, and leaves more time to
  spare. But a balance can be read or proved about 1.5 s *later*, and a vote no longer says that its block is valid.
- **Status.** Current. The trial is commit `cf707ce`, and the next commit removes it.

## The problem

At 1.5 billion accounts, reading, building, sending and executing a block happened one after another. The chain made
0.92 blocks a second on mostly idle cores. There are two ways to overlap those steps. With [hints](../joining/hints.md), the leader
announces its keys early, so the reading happens before the proposal. With deferred execution, as in Monad, all of the
execution happens after the vote.

We first compared them in a scaled-down model of seven nodes, with sleeps in place of the work. They were level at
15,000 transfers a second. At 30,000 the rival won: a transfer was final after 1.3 s at the median and 1.9 s at p99,
against 2.0 and 3.0 s.

## What was built

We defined the state *at* a height as the state after the block two below it. Catching up, answers and proofs then
needed no change, and the trial is about 150 lines. Every node executes a block when it arrives, and has time for that
until the block's grandchild is built. A leader reads no state, and proposes whatever its mempool holds. A voter checks
the signatures, and compares the header's root with one that it computed a second earlier. A transfer that does not
apply is skipped.

## The figures

Sixteen validators ran on separate machines of 4 cores, 50 to 150 ms apart, at 15,000 transfers a second. They had 1.5
billion accounts, which the full nodes computed on demand and did not store. Four were joiners, and two of those had the
background download (the *fill*) turned off. Each design had one run, of 75 s with the joiners. Hints were measured at
`57f8b4d`, and the rival on top of `f693b19`. A vote's time runs from the proposal.

| Measure | Hints | The rival |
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

**On latency**, the rival wins if a payment counts once it is ordered, and loses if it counts once its effect can be
shown. Most of its gain is at the leader. With hints, a leader must pick a block's transfers 200 to 600 ms before it
sends the block, in order to read and hash them.

**On time to spare**, the rival wins. The work is the same, but its slowest joiner had about 0.7 s to spare in its worst
block. With hints, that joiner had 40 ms at p99. The rival also does not depend on a leader's good will, and needs no
hints, no reading ahead and no quota.

## What a vote and a proof then mean

| What it means | With hints | With the rival |
|---|---|---|
| A vote | I executed these transfers, every one applies, and this is the root after them | These transfers are signed, and I computed the root of two blocks ago |
| A final block | Everything in it was paid | Everything in it will be tried |
| A receipt | The transfer in a final block | That, and the outcome, which no header names. It would take a root of receipts, two blocks later |
| A proof of a balance | As of this block | As of two blocks ago |
| A validator that lacks the data | Abstains from this block | Helps to make it final, and abstains two blocks later |
| The state of the newest final block | A quorum has computed it | Nobody may have, and none can vouch for it until the chain goes on |
| What can enter a block for free | Nothing that does not apply | Any signed transfer, from a key with no funds |

The last row decides the matter for a chain without fees, as Kestrel then was. Monad charges for a transfer that fails,
and keeps a reserve in each account to pay for that. Here, a leader that reads no state cannot tell junk from a payment,
so every validator would store the junk for ever.

The trial showed a second form of this problem. In a run in which a node was killed, 25 valid transfers never became
final. Probably that node had not forwarded them, and their senders' later nonces went into blocks first. A real version
would need the leader to check nonces against the lagging state and the blocks in flight, which brings back a part of
the reading. So the trial's figures flatter the rival somewhat.

The rival would also change the public interface, which says that a block holds only valid transfers, and names the root
after them.

## Why hints stay

Kestrel's first promise is that a vote stands for a root that the voter computed, and its clients treat a transfer in a
final block as paid. Hints keep both properties, take the same CPU time, and carry the load at a block a second. In this
run they miss the target of 2.5 s from sending to final at p99. The rival meets it, but only by counting an ordered
transfer as a paid one. If the chain had fees, or had to carry twice the load on these machines, the rival would deserve
a second look.

## Wrong guesses

- From the model, we expected the two designs to be level at 15,000 transfers a second. But with hints, a slow machine
  takes long to build its block, which makes the blocks uneven in size. The model had only equal machines.
- We expected the rival to need changes everywhere. Defining the state at a height as the state after the grandparent
  confined them to the node's execution and the lab's replay.

We only reasoned about a header that names its *parent's* root. A proof would then lag by one block and not two. But the
next leader would wait for an execution of the parent with nothing read ahead, which took 450 to 790 ms here, and a vote
would mean just as little.
