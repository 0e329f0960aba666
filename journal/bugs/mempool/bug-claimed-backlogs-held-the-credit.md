# Bug: backlogs that were only claimed held a leader's credit

While a draft runs dry, a peer also gets credit for the part of the block that it has really supplied.

## The problem

A leader [divides its credit](../../mempool/credit-and-lanes.md) by the backlogs that its peers say they have. One huge claim made all
true ones weigh nothing, so each peer had about half of an equal part. That was meant as the floor under a flood. But a
liar need not send anything. Its credit then went unused, and blocks stayed nearly empty while a busy node waited, against P43.

It was found by reading: the tests' liars all sent transfers. In a test of one pool, with a limit of 16,000, one peer that
had 100,000 refilled its credit eight times. The block got 16,000 without liars, 1,424 with one liar beside 100 peers
that had one transfer each, and 3,677 with 33 liars alone.

## The options

- **Earned credit (chosen).** A peer's share is at least the part of the block so far that came from it, and at most three
  times their number. Without that step, the first peers to be heard in a turn would each be given a whole block.
- **Short backlogs leave the rest to the long.** The equal part is then counted only among those that claim more than it.
  That helps against one liar, and little against many.

The model in `simulation.rs` has 50 validators, a limit of 1,000, and 700 transfers a second from 30 senders for 15 s. The
busiest sender keeps to one node. The figures are the median and the worst wait in seconds, from one run each, since it is deterministic.

| | No liar | 1 liar | 16 liars |
|---|---|---|---|
| Before | 1.19, 1.82 | 1.83, 3.80 | 5,387 of 10,500 were not final 8 s after the load |
| Earned credit | 1.19, 1.82 | 1.22, 2.22 | 1.32, 2.63 |
| Short leave the rest | 1.19, 1.82 | 1.30, 2.18 | 2.24, 4.81 |
| Both | 1.19, 1.82 | 1.19, 1.82 | 1.33, 2.60 |

The second rule adds little to the first, so it was left out. Without liars, each transfer was sent 1.2 times under all four.

At first credit was earned at any time. A turn among 300 honest nodes behind a backlog was then sent 12,135 transfers
instead of 11,806, which failed that test's bound. Now it is earned only after the draft has got less than it asked for.
That gives 11,780, and the same figures with liars. The row for both rules is from before this change.

## What remains

Credit grows once for each refill, and a leader with hundreds of senders asks for long pauses between those. So there
liars can still make blocks smaller. That was not measured, and neither was a real network.
