# Answering before the state is written

**Decision.** A node's head is the newest final state that it has *executed*. A queue, the *write backlog*, stores those states in order on another thread, and neither votes nor answers wait for it.
It holds at most 16 blocks or an eighth of `memory_mb`. At 1.5 billion accounts, filling joiners went from 90 to 97% good answers to 100%, together with the changes named below.

Code: `crates/node/src/state/backlog.rs`, from `4b52de5`. This entry was written afterwards, from the code and from the measurements of that time.

## The problem

At `db2b322` a block became the head only when `Store::finalize` had returned. At 1.5 billion accounts and 15,000 transfers a second that took a full node 120 ms, and a joiner 310 to 800 ms, rising as it held more.
On 16 machines of 4 cores the joiners' state fell 3 to 8 blocks behind the tip. A node answers only within two blocks of the tip, so they refused every query for up to 13 s at a time.
Two of four then jumped, which made the store's work larger still. More than half of their cores were idle.

Their votes stayed on time throughout, and that showed the way. A vote is computed on a state that is only in memory, and the same state can answer a query as soon as its block is final.

## Options

| Option | |
|---|---|
| Only make the writer faster | Done as well: blocks and the fill are now written side by side, by key range. But any slow sync or merge would still have stopped the answers |
| Answer from further behind the tip | Not built. An answer that is over three blocks old is not a good one |
| Jump when the writer is behind | This is what happened before. A jump makes the node incomplete, and mending needs the same writer |
| A queue without a bound | Not built. A block's paths before and after it take about 55 MB at that size, and every read passes through all the states in the queue |
| **A bounded queue. When it is full, the node abstains and refuses** | Chosen |

## What stays true

- **A block is synced before any vote for it.** Only the state waits, and that follows from the blocks. After a crash it is [computed again](returning.md#blocks-that-a-crash-lost).
- **`fill` and `complete` count only what is synced**, and never the backlog.
- **A clean stop writes the backlog.** So does a jump, before it changes the root.
- **A slow writer slows the fill first.** The number of waiting states is one of the pressures on background work.
- **A full backlog says why.** The refusal and the abstention both name the disk, and the status has `unwritten_blocks`.

The first waiting state is written at a lower priority than votes. From the second on the writer no longer gives way, since each further state makes the next vote's reads dearer.

## Measured

16 machines of 4 cores, 50 to 150 ms apart, 1.5 billion computed accounts, 15,000 transfers a second. One run each. The writer and the reading ahead changed between the two commits too, so the rows do not measure the backlog alone.

| | Good answers of filling joiners | Of a filling follower | Jumps after the start | Fill, MB a second |
|---|--:|--:|--:|--:|
| `db2b322` | 90 to 97% | 18%, in another network | 2 of 4 joiners | 8 to 13 |
| `b68a02a`, 146 blocks | 100% | 100% | 0 | 62 to 82 |

`crates/cli/tests/cli/backlog.rs` holds up a real node's writes. The node takes a payment and answers with it while the chain needs its vote, stops at 16 blocks and says why, and recovers when the disk does.

## What remains

A disk that cannot keep up with the writes takes the node off duty after 16 blocks. The node could drop the backlog and go on from its peers' witnesses alone, but it would then hold less and less of the state without saying so in time.
