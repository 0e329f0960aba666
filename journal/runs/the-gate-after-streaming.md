# The whole test run after streaming, QUIC and the new mempool

The last runs of `cargo xtask test` before these changes failed in one fault scenario each. This page has those two failures, and the first run after the changes.

## Before

| Commit | Failure | What became of it |
|---|---|---|
| `c78d2c3e` | `just-complete`: the chain stood still near height 30 with blocks of about 2,000 transfers, on starved cores | Not reproduced. The rule for a block's size [could not go much below 2,000](../consensus/block-limit.md#the-problem), which fits, and is replaced |
| `07caa5fc` | `last-holder-rots` broke `keeps-state` | Not reproduced in 16 runs. [Its likely cause](../bugs/recovery/bug-mending-from-rotten-peers.md) fetched too much, and lost nothing |

## `ccc1104d`

It took 1,688 s, beside other work, at a load average of 100 to 490. All 86 fault runs and 64 seeds of the simulator passed. Six stages of 64 failed:

| Stage | Cause |
|---|---|
| The mempool's unit tests | `a_leader_takes_three_blocks_worth_of_a_backlog`, in code that was replaced minutes later. Not traced |
| The fuzzers' inputs | A file was not formatted |
| Pinned bytes | The requests for state had lost their padding |
| The checker's tests | Three renamed modes changed the hash of the drawn scenarios. With the old names it is the old hash |
| TypeScript | A test still had the cap of 40,000 |
| The commands | A new test expected exit code 1 for a bad argument, where it is 2 |

**No fault run there uses QUIC,** since their links have an MTU of 60,000. Fourteen of them passed separately with QUIC forced.

## Separate machines were not used

The scenarios `herd-22-*` are written for one question: does a joiner that fills a real disk vote on time on large blocks, and do its servers?
They have not been run. Four validators on one machine [still miss the real size's limits](real-size-after-streaming.md), and more machines would only repeat that.

## `40f65fb0`

It took 1,399 s on 24 cores. All 86 fault runs passed, and two stages failed:

- A test of mending failed by chance, which showed [a bug of the fill](../bugs/joining/bug-offers-starved-the-sweep.md).
- The fuzzer `store_frame` found that 109 bytes took 435 KB. The new verifier made room for 64 leaves in each cell, also in empty ones. It now goes by each cell's bytes, and the fuzzer's limit is unchanged.
  A run of `f5e9efc7` failed in the same way, and was stopped after 25 fault runs had passed.
