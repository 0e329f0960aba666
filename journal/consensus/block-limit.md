# One limit on blocks, set by the governors

- **Decision.** A block ends when its time is up, or at a limit that genesis sets and the governors change. One measure, the time that a quorum takes, keeps a limit that is too high from halting the chain.
- **Status.** The limit is current. It replaces [flow control](flow-control.md) and most of [the earlier rule](block-size-rule.md). The best of four views has given way to [steps](quorums-pace.md).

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

- Small blocks that were in time set no limit by themselves. Otherwise an idle chain would need three blocks to reach its limit. To let one repeat the present size
  would be simpler, but then one faulty leader's empty blocks would keep a size that fails. At first they were no samples at all. A review found that on a chain of under 2,000 transfers a block,
  one failed proposal then cut the next block to 250.
- Up to 2,000 transfers a block may take two block times. Otherwise slow links or syncs alone would shrink it to the least size, 250, and gain nothing.
- A failed proposal counts as if it had taken 6 s. With the 3 s after which it is given up, a chain that needs 5 ms a transfer still failed views after 24 of them in the unit test's model.
- A block that never arrives gives no sample, so from the fourth timeout in a row each halves the size.

The earlier rule's other measures, this node's own execution and the interval between blocks, are gone: the leader's clock covers both.

## Where the limit is written

It is not in the chain id, since clients of `385e602` compute that from the genesis and would refuse every new chain. Only voters need it, so it is in what they must agree on to connect, as the first protocol is.
A genesis without one means 40,000, which makes protocol 1's cap a case of the same rule. A block over the limit is invalid, which also bounds what a faulty leader can make others read.
The default, 32,000, leaves room for 30,000 a second behind a backlog, and stays under the 40,000 that earlier clients accept.

## The comparison

**With the default, the limit drains a backlog in a quarter to two thirds of the time, and flow control is kinder to a slow joiner.** Neither then keeps P19 on small machines.

### Four validators of one core

`7b202091` and `d6f39aa0` ran alternately, three times each, on a quiet machine of 32 cores. Each run had six networks side by side: three cases, each with the default limit and with
one that suits it. Each network was `scenarios/one-core/base.toml` with four validators, 5 million accounts and 3,000 transfers a second. Three began the chain, and the fourth joined blank.
Each pair of runs had a new seed. The lab found no wrong answer, fork or lost transfer, and no joiner jumped.

| Case | From block 20 on | The joiner's link | Measured for |
|---|---|---|---|
| Halt | One of the three is paused for 15 s. The joiner starts as it resumes | 50 Mbit/s | 60 s from then |
| Lossy | Four times the load for 5 s, and then the joiner starts. All links lose 1% of their packets, of 1,500 bytes | 200 Mbit/s | 65 s from then |
| Surge | Twice the load for 30 s, with six times from second 5 to 8. At 10 s one validator loses power and the joiner starts, so its vote is needed. The other is back at 30 s | 200 Mbit/s | All 75 s |

A cell gives the three runs in order. A backlog is *gone* when a final block leaves under 6,000 transfers waiting, in seconds of the measured time. *Carried* is the rate from its peak until then.
P19 allows 15 s to duty after a halt, and 10 s in the lossy case. Misses are in bold. The joiner cast about 50 votes a run on others' blocks, or 37 where it began late.

| Case | Rule, limit | Carried, thousands a second | Gone, s | Finality p99, s | Largest block, thousands | Joiner on duty, s | Its late votes | The others' late votes, of about 150 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Halt | Flow control, 32,000 | 4.8, 5.0, 4.7 | 30, 26, 31 | 16.0, 13.8, 15.9 | 6.5, 6.0, 6.9 | 5.5, 14.9, **27.0** | 1, 5, 3 | 0, 0, 0 |
| | The limit, 32,000 | 10.0, 8.8, 9.1 | 10, 8, 9 | 7.8, 5.9, 7.3 | 20, 21, 18 | **18.4, 24.0, 21.4** | 1, 2, 3 | 0, 2, 1 |
| | Flow control, 4,000 | 4.3, 4.5, 4.5 | 37, 39, 35 | 16.2, 18.0, 15.6 | 4 | 8.4, 6.3, 2.6 | 5, 1, 1 | 0, 0, 0 |
| | The limit, 4,000 | 4.4, 4.6, 4.5 | 37, 37, 33 | 17.6, 16.3, 14.7 | 4 | 12.2, 6.1, 6.5 | 4, 1, 3 | 0, 0, 0 |
| Lossy | Flow control, 32,000 | 4.5, 4.8, 4.3 | 27, 20, 30 | 12.2, 9.8, 11.9 | 5.2, 5.3, 5.1 | 3.1, 1.7, 1.6 | 2, 2, 0 | 1, 3, 0 |
| | The limit, 32,000 | 7.7, 7.9, 7.7 | 7, 7, 8 | 5.6, 5.2, 6.6 | 12, 13, 13 | 3.3, **never**, 4.4 | 2, 5, 2 | 3, 4, 3 |
| | Flow control, 6,000 | 4.3, 4.4, 4.3 | 32, 30, 32 | 13.4, 12.7, 14.1 | 5.3, 5.1, 5.4 | 2.9, 2.0, 2.0 | 2, 1, 1 | 0, 1, 1 |
| | The limit, 6,000 | 6.3, 6.0, 6.0 | 15, 13, 11 | 9.5, 7.6, 6.5 | 6 | **23.0, 18.6**, 2.1 | 3, 3, 0 | 4, 3, 2 |
| Surge | Flow control, 32,000 | 6.3, 7.9, 8.5 | 52, 40, 36 | 18.3, 18.0, 14.6 | 9.1, 9.4, 12 | 2.3, 7.1, 4.7 | 0, 0, 1 | 6, 0, 1 |
| | The limit, 32,000 | 11.1, 12.2, 11.3 | 32, 22, 24 | 12.8, 9.4, 10.1 | 24, 29, 32 | 14.2, 6.3, 11.2 | 2, 1, 3 | 3, 2, 2 |
| | Flow control, 6,000 | 6.0, 6.4, 6.3 | 51, 52, 48 | 17.0, 21.1, 17.9 | 6 | 2.4, 7.2, 3.7 | 0, 0, 0 | 5, 1, 1 |
| | The limit, 6,000 | 6.3, 6.5, 6.3 | 45, 50, 46 | 15.5, 22.2, 18.6 | 6 | 2.4, 7.2, 3.7 | 0, 0, 0 | 0, 0, 1 |

The validator that lost power came back with its disk. With the default limit it was on duty after **10.2**, 2.1 and 2.1 s under flow control, and 0.9, 1.5 and 1.8 s under the limit alone.
With 6,000 it took 8.7, 3.6 and 1.8 s, against 2.1, 1.7 and 1.8.

- **With the default limit, the joiner missed P19 in four runs of nine, and under flow control in one.** With a suitable limit it missed in two, and under flow control in none.
- Behind the halt, with the default, the joiner's *first* vote twice came after 19 s, ten seconds after the backlog was gone. The cause was not traced. Perhaps it works through the large blocks, where a jump would be quicker.
- Under a suitable limit the two rules do the same after a halt and in a surge. So a setting gives the protection that flow control gave, except on lossy links.
- On lossy links both rules have late votes, and one late vote starts the count of 30 again. In two runs flow control's joiner missed one or two votes after its 30, so luck is part of those rows.
  Both commits still sent whole blocks over TCP.
- The fixed term did not free flow control on lossy links. Its blocks stayed under 5,400, where the same links carried 13,000.

### Why the joiner is late behind a halt

We repeated the halt with streamed blocks, 2 million accounts and the build for tests, on seven shared cores. The joiner voted after 1.6 s, and then spent 15 s on the first large block. It was not on duty within the 35 s of that run, too few for 30 votes after such a delay.
Its log shows no jump. Nothing weighs a jump again while a replay waits for a witness that keeps coming, and the witnesses of the next blocks share the link meanwhile.

The commit "weigh a jump again while a replay waits for its witness" did that at each new tip, and the next commit removes it. In one run the joiner was on duty after 14.3 s and 77 MB, which is 12 s of its link, but it still made no jump.
By reading, the lag that is replayed is counted in blocks, up to 16 once a hundredth of the state is held, and a jump would not stop the executions that are under way. A remedy needs both: a lag that is counted in bytes of witness, and a jump that ends those executions. [That was built, and was not enough](../joining/behind-a-backlog.md).

### A burst among 201 of 300, modelled

These are [the model's figures](../testing/large-set-model.md#results), of one run each, on four cores a validator at 15,000 transfers a second.
`7b202091` is older than the model, so this flow control was probably the earlier one, without the fixed term. The busy host lengthened the nodes' work by 8 and 14%.

| | Flow control | The limit |
|---|--:|--:|
| Transfers a second behind the backlog | 18,366 | 20,900 |
| The backlog | Still there when the run ended, after 15 s | Gone after 19.9 s |
| Vote, p50; p99, ms | 398; 504 | 434; 813 |

### Why the limit stays

Every payer waits behind a backlog, while a late joiner costs the chain little as long as a quorum votes. Where the joiner's vote was needed, its first came as soon under either rule: after 2.5 to 4.8 s, against 2.3 to 6.3.
The limit is also 300 lines shorter. The price is P19 on machines or links below the recommended ones, which is [a known issue](../../README.md#known-issues).

The scenarios that join behind a backlog on one core or a thin link now set a limit: 6,000 for `one-core/`, `rough`, `herd-halted` and `power-loss`, 4,000 for `thin-link*`, and 300 for `replacing/`.
The first two values are those measured above. The last is calculated, and none of those scenarios was run whole with its new limit. `backlog.toml` keeps the default, since it holds a drain to a time and has no joiner on trial.
So do `attacks/`, which a lower limit would weaken. No comparison was run with real nodes of four cores, or with the 60 validators of `one-core/`.
