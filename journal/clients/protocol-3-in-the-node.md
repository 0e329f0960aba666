# Protocol 3 in the node

**New chains begin with [protocol 3](protocol-3.md), and old ones switch under load.** [The ledger's rules](protocol-3-ledger.md) did not change. This entry is about
what lay around them: the leader, the slices, the mempool, the roll and the judges. One cost had not been foreseen: [a block now needs a cold path](#a-block-now-needs-a-cold-path).

## A bundle in the mempool

The mempool had about 3,500 lines, and as many of tests, that pass transfers around by value.

| Option | For | Against |
|---|---|---|
| An owned type, either one transfer or a shared list | The compiler finds each place that cuts a bundle | It is not `Copy`, and room, credit and acknowledgements would all need weights |
| The first transfer stands in, and a table has the rest | Few changes | Three holders would share that table, and need counts |
| **Lists stay lists of records, each with its unit's id** | A length is what room and credit count. The calls between nodes, the router and all but eight lines of the tests stay | Nothing but a test says that no list is cut |

Only the last was built. It rests on one fact: two neighbours are in one unit exactly if the first has terms or the second is a note. So a list can be cut anywhere after a look at two
records, with no parser (`Unit::joins`). That rule checks no form, so the check of signatures does: a malformed unit is simply unsigned, at every way in.
A random test holds every list that leaves the pool to whole units, and all room to coming back.

| What had to be decided | Decision |
|---|---|
| A bundle is longer than a peer's credit | It may overdraw, so a call can be 40 records over its batch. A block is never over: the lane waits for the next batch |
| A bundle is longer than the chain's limit, which may be 1 | The API refuses it. A leader passes it over, or it would block its lane for ever |
| One in 256 forged signatures ends in `ff`, and would swallow the next transfer of its batch | `POST /v1/transfers` sets such records aside first |
| The design dropped a bundle only at `last_height`. With a past `last_second` and no height, it applies by every recheck, no leader takes it, and it holds back its rivals for ever | It is dropped by time too. The time is the earlier of the newest block's and the node's own, so that neither a leader who stamps ahead nor a fast clock drops anything |
| A bundle lapsed while the node skipped blocks | The node forgets it, since those may hold it |
| A cancel pays itself 16 times with one unit | `Fees::needs` gives the highest point of the running cost, not its sum |

## The trailer

**The bits need no second look at the state.** The design had the leader look up again each recipient that seemed new before the parent was executed. But a recipient that
was absent at the head is absent after the parent unless a block between them pays it, and the leader has those blocks. One pass over them cannot miss a path, which a lookup could.

**The trailer travels as records,** at the end of the slice that names the parent. The design made it a field of two slices. That would have put 4 KB into the header's slice, which
is small enough to travel whole and lies on the way to every vote. Now the header's slice brings a trailer only after a parent has lost, and leaves the first one out like any other record.
The slices of protocol 2 keep their bytes.

An execution is cached by its body, and the body now holds the timestamp. So the execution goes by the trailer's time and never the header's, or a header with a wrong time could
leave a failure behind for the right one.

## A block now needs a cold path

A block's leaf lies at a random place, so every block with a payment touches a part of the state that nobody has used. Any read ahead adds the leaves of the next four heights,
and so no vote waits for them.

The suite of the command found what that does when no peer has the path. Of its 549 tests, two failed for a number or a fee that had changed, and one for this:
three joiners lose a block in a crash, the only complete node is dead, and they must execute it again from what they have stored. Under protocol 3 they cannot.

Following that up showed something worse, which no test had tried. **A leader that could not get its leaf's path passed its turn, and the next leader needed the same path.**
One lost range would have halted the chain at the first height whose leaf lies in it, for as long as any transfer waited. Under protocol 2 it goes on with the other accounts.
Now an incomplete leader looks for both paths first, for at most 500 ms, and otherwise makes an empty block. The next height has another key.

| Not taken | Why |
|---|---|
| Choose nothing unless both paths are in memory | A load ahead leaves out keys that another is bringing, so a healthy leader would now and then lose a whole batch |
| Make an empty block after the execution has failed | The view has timed out by then, and each of 300 leaders would have to learn that by itself |
| Keep the leaves side by side, under one prefix | One hot path, and no cold one. But a receipt's key would no longer be a hash, and the store's cells and ranges assume that keys are spread evenly |

### Storing the coming leaves

**An incomplete validator now stores the paths of the next 72 blocks' leaves, every eight blocks.** So the three joiners execute the lost block again, and no byte of the protocol had to change.
The path that a vote fetched was written only with its block's state, and so was lost with it. One that a query fetches is stored at once, and later blocks keep it linked to the root.

| Option | Why not, or why |
|---|---|
| Sync each block's witness before the vote | It would also cover cold accounts. But that is 15 MB a block on the way to every vote |
| Read further ahead for the vote | Those paths stay in memory, which is what a crash takes |
| Put the next leaves into each witness | An empty block has none, and the test's chain is empty before its payment |
| **Look them up as a query would, well ahead** | Built, in 15 lines. No crash sets a state back by more than 64 blocks. Each path is asked for about nine times, so one that a jump has unlinked comes again |

It costs one new path a block, and 72 reads in eight blocks. Where paths are only logged, all 72 are fetched each time. We measured no cost at the real size.
A block in a joiner's first seconds, or just after a jump or the switch, can still lack its path, as it can lack that of a cold account under any protocol.
Test: `joiners_that_all_lost_a_block_with_a_trailer_execute_it_again_with_no_complete_node`, which was the expected failure.

What stays of KI96 is outside the promises, which assume a peer with the state: with none, payments go on for about a minute, and then only at heights whose leaves somebody holds. If the range with the leaf of fees is lost on every disk, no payment passes until it is restored. That path is the best kept of all, since whoever has executed any block has it.

## The roll

A block with a trailer needs no guess at a fee, and no handover to tell its protocol. It enters the guessing of older blocks as if no account could have been made in it, with its fees as
part of its amounts. A block's leaf is an effect that sets a value. Its 32 bytes lie in the effect's three numbers, since a field would have made each of millions of effects half as large again.
A chain of trailers is rolled with one read of each block.

## The switch

The feature `next-protocol` had a made-up protocol 3 with another encoding of stored blocks. It is gone. The first block with a trailer leaves the file `needs-protocol-3`, which keeps
`728ee5cb` from the data. A build with the feature `adversary` plays that release if `KESTREL_AS_EARLIER_RELEASE` is set.

A network of the real `728ee5cb`, with fees, was upgraded one node at a time and switched while that release's command paid 28 payrolls of 50 rows, and the new one four bundles.
The old `balance`, the old `watch` (1,408 rows) and the old program for an exchange, on the old TypeScript client, each gave the sum that was paid. The old node then refused its data, and said why.

## What it costs

Both tables are from a busy machine and a build for tests, with the runs of a row or a table side by side on the same cores. Each has four validators and a million accounts.
No release build, idle machine or block of the real size has been compared.

CPU for a plain transfer, as the mean of the four nodes over 22 s at 5,000 a second:

| Run | Protocol 2 | Protocol 3 | |
|---|---|---|---|
| 1 | 55.7 µs | 55.2 µs | -0.9% |
| 2 | 54.9 µs | 56.5 µs | +2.9% |
| 3 | 59.8 µs | 59.7 µs | -0.1% |

A joiner with the fill off, 100 ms from its peers, on blocks at a limit of 3,000 records. It was one run each, cut off after 55 s:

| Blocks | Votes on time | p50 | Slowest | The full nodes' p50 |
|---|---|---|---|---|
| Plain, protocol 2 | 46 of 46 | 78 ms | 384 ms | 71 ms |
| Plain | 46 of 46 | 87 ms | 611 ms | 79 ms |
| 30% of payments in bundles | 46 of 46 | 77 ms | 341 ms | 73 ms |
| Only bundles with 16 of 16 signers | 46 of 46 | 85 ms | 309 ms | 72 ms |

## The judges

| Judge | Sends | Holds the chain to |
|---|---|---|
| The lab | `load.bundles`, `rows`, `shared` and `policy`, with forged and lapsed bundles among them | Whole bundles, their fees, and each root. It takes a block's leaf from the ledger's code |
| The checker | Bundles in half of all fault runs | Its own seals, bits, trailer and leaves. The record has no notes, so it builds each body anew and compares the digest |
| The simulator | A third of its payments, from own and shared accounts. One seed in four switches amid its faults | Its own trailer and leaves |

The adversary's `bad_body` makes the four bad blocks in turn. A wrong bit also changes the root, so a refusal alone would prove nothing, and the test asks for each reason.
Its `two_blocks` got two valid blocks by changing the timestamp, which now changes the root. Under protocol 3 both are empty.

No judge sends a bundle whose deadline may or may not be met, since each takes a valid payment for one that must become final. The command's tests do.

The fuzzer found that the ledger's helper for plain transfers took a record with terms, and charged for its seals. A node could not get there, since the check lay one level higher. It is now in the helper.
