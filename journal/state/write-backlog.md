# Answering before the state is written

- **Decision.** A node answers from the newest final state that it has *executed*, even if that state is not yet
  written. A queue, the *write backlog*, stores those states in order on another thread. It holds at most 16 blocks, or
  an eighth of `memory_mb`.
- **Main figure.** At 1.5 billion accounts, the good answers of joiners rose from between 90 and 97% to 100%, together
  with the other changes named below.
- **Status.** Current.

Code: `crates/node/src/state/backlog.rs`, from `4b52de5`. We wrote this entry afterwards, from the code and from the
measurements of that time.

## The problem

At `db2b322`, a node answered from a block's state only once `Store::finalize` had written it. At 1.5 billion accounts
and 15,000 transfers a second, that took a full node 120 ms. It took a joiner 310 to 800 ms, and longer the more it
held. On 16 machines of 4 cores, the joiners' state fell 3 to 8 blocks behind the newest block. A node answers only
within two blocks of the newest, so they refused every query for up to 13 s at a time. Two of the four then *jumped*,
which means that they skipped to the newest root. That gave the store even more work. Meanwhile more than half of their
cores were idle.

Their votes stayed on time throughout, which suggested the solution. A vote is computed on a state that is only in
memory, and the same state can answer a query as soon as its block is final.

## Options

| Option | Assessment |
|---|---|
| Only make the writer faster | Done as well: blocks and the fill are now written side by side, by key range. But any slow sync or merge would still have stopped the answers |
| Answer from further behind the tip | Not built. An answer that is over three blocks old is not a good one |
| Jump when the writer is behind | This is what happened before. A jump makes the node incomplete, and mending needs the same writer |
| A queue without a bound | Not built. A block's paths before and after it take about 55 MB at that size, and every read passes through all the states in the queue |
| **A bounded queue. When it is full, the node abstains and refuses** | Chosen |

## What stays true

- **A block is synced before any vote for it.** Only the state waits, and that follows from the blocks. After a crash it
  is [computed again](../joining/returning.md#blocks-that-a-crash-lost).
- **`fill` and `complete` count only what is synced**, and never the backlog.
- **A clean stop writes the backlog.** So does a jump, before it changes the root.
- **A slow writer slows the fill first.** The number of waiting states is one of the pressures on background work.
- **A full backlog says why.** The refusal and the abstention both name the disk, and the status has `unwritten_blocks`.

The first waiting state is written at a lower priority than votes. From the second on, the writer no longer gives way,
since each further waiting state makes the next vote's reads slower.

## Measured

16 machines of 4 cores, 50 to 150 ms apart, 1.5 billion computed accounts, 15,000 transfers a second. One run each. The
writer and the reading ahead changed between the two commits too, so the rows do not measure the backlog alone.

| | Good answers of filling joiners | Of a filling follower | Jumps after the start | Fill, MB a second |
|---|--:|--:|--:|--:|
| `db2b322` | 90 to 97% | 18%, in another network | 2 of 4 joiners | 8 to 13 |
| `b68a02a`, 146 blocks | 100% | 100% | 0 | 62 to 82 |

The test `crates/cli/tests/cli/backlog.rs` blocks a real node's writes while the chain needs its vote. The node accepts
a payment, and shows it in its answers. It stops after 16 blocks and says why, and it recovers when the disk does.

## What remains

A disk that cannot keep up with the writes takes the node off duty after 16 blocks. The node could instead drop the
backlog, and go on with state from its peers alone. But it would then hold less and less of the state, without saying so
in time.

That has not been built. `a_node_whose_state_cannot_be_written_for_long_stays_on_duty` shows the gap, and is expected to fail.

We tried bounding the queue by its bytes alone, with that test's light load and all writes held. With the default memory the node still kept up after 104 unwritten blocks, and with `memory_mb = 64` it fell behind after 19. One run each.
So that only moves the limit. At the real size, an eighth of 6.7 GB holds 15 blocks, and nothing would be gained. A crash would also have far more to make up for, so we left it out.
[A slow opening](../bugs/state/bug-memory-while-opening.md) ends in the same queue.
