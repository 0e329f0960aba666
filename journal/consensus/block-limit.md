# One limit on blocks, set by the governors

- **Decision.** A block ends when its time is up, or at a limit that genesis sets and the governors change. One measure, the time that a quorum takes, keeps a limit that is too high from halting the chain.
- **Status.** Current. It replaces [flow control](flow-control.md) and most of [the earlier rule](block-size-rule.md).

## The problem

With 201 of 300 modelled validators, three seconds at four times the load left payments 9 s behind at `385e602`, and the chain then carried 15,750 transfers a second against a load of 15,000.
Flow control aimed at votes of 0.35 s. The last of 201 votes always takes longer, so blocks stayed at their floor. A constant limit of 24,000 cleared the same burst in 19 s.
The same fit took a resent packet for a cost of each transfer, so on lossy links it halved the blocks.

The other rule could not shrink a block below about 2,000 transfers by what it measured, because it ignored late blocks that were "mostly overhead". On 3 Mbit/s
2,000 transfers take longer than a view, and [a chain stood still there](../recovery/checking-the-new-recovery.md#the-runs).

## The options

| Option | Outcome |
|---|---|
| The limit and the leader's clock, and nothing else | By reasoning, it halts. A view fails after 3 s, and the next leader sends as much again. A leader's clock does not see the others' links or cores |
| Longer timeouts after a failed view | The engine's timeouts are fixed for an epoch |
| Halve after a failed view, and double after a good one | By reasoning, every other view fails while the limit is too high, so the chain carries a third of what it could |
| Flow control with a fixed term, under the limit | Built as `7b202091`, and removed by the next commit. [The comparison](#the-comparison) is below |
| **The limit, and no more than the quorum lately voted for in a block time** | Chosen |

The measure is the time from a proposal's first sight to its notarization. Scaling a block by that underestimates what fits, since part of the time is fixed, so every
sample is safe to use, and the best of four is taken against faulty leaders. Four things were needed beside it:

- A small block that was in time is no sample, unless it allows more than the others do. Otherwise an idle chain would need three blocks to reach its limit. To let it repeat the present size
  would be simpler, but then one faulty leader's empty blocks would keep a size that fails.
- Up to 2,000 transfers a block may take two block times. Otherwise slow links or syncs alone would shrink it to the least size, 250, and gain nothing.
- A failed proposal counts as if it had taken 6 s. With the 3 s after which it is given up, a chain that needs 5 ms a transfer still failed views after 24 of them in the unit test's model.
- A block that never arrives gives no sample, so from the fourth timeout in a row each halves the size.

The earlier rule's other measures, this node's own execution and the interval between blocks, are gone: the leader's clock covers both.

## Where the limit is written

It is not in the chain id, since clients of `385e602` compute that from the genesis and would refuse every new chain. Only voters need it, so it is in what they must agree on to connect, as the first protocol is.
A genesis without one means 40,000, which makes protocol 1's cap a case of the same rule. A block over the limit is invalid, which also bounds what a faulty leader can make others read.
The default, 32,000, leaves room for 30,000 a second behind a backlog, and stays under the 40,000 that earlier clients accept.

## The comparison

Not run yet.
