# A validator does not lead while it fills

- **Decision.** In a set of over 20, a validator gives up its turns to lead for as long as its state is incomplete, if 2f
  others are there and complete. Before, it did so only for its first minute.
- **Main figure.** With 6 joiners of 21 at the real size, the p99 time from sending to final was 2.20 s before the join
  and 2.16 s during it. With 5 of 16, who led, it had risen from 2.4 to 3.7 s.
- **Status.** Current. It extends [the rest for newcomers](../consensus/collectors.md#newcomers).

Code: `crates/consensus/src/transport/{newcomers,routes,keepalive}.rs`.

## The problem

A run at `00ce4f1` had 16 validators on separate machines, 1.5 billion accounts and 15,000 transfers a second. Five
joined at once. Its record was not kept, so we listed the blocks of two earlier runs at that load, each with its leader,
its size, and the age of its newest transfer. These are four blocks in a row from one of them:

| Leader | Transfers | Age of the newest, s | p99 of the ages, s |
|---|--:|--:|--:|
| complete | 15,000 | 0.6 | 1.6 |
| filling | 7,000 | 1.0 | 1.6 |
| complete | 25,000 | 0.4 | 2.3 |
| complete | 15,000 | 0.4 | 1.4 |

A leader proposes only transfers whose accounts it has read. A joiner reads from its peers, and has them about half a
second later. So its block lacks half a second of transfers, and the next complete leader is left with up to twice the
usual number. In those runs it took them all, and the p99 during the join was 2.8 and 3.1 s.

Since then [flow control](../consensus/flow-control.md) keeps blocks near 1.2 times the usual load while joiners are slow. We reason
that the surplus now waits for one more block, which would explain 3.7 s.

## Options

| Option | Why not |
|---|---|
| Let the next block make up for a short one | A joiner's vote takes longer on a larger block. In the same run one of 21,361 transfers made a vote late, and that joiner's duty took 15.6 s |
| A joiner waits for its reads | Its block is then half a second late, and holds the same transfers |
| **A joiner does not lead** | |

Only the last was built. It removes the short blocks, and with them the large ones.

A validator says in its keepalives whether it is filling, which costs no new message. The others treat it like a newcomer
in its last second of rest, so the rules for its return are the same. They also pass it over as a collector and a relay.
That replaces a fixed 150 s in which a newcomer was no relay.

A fill can take hours, where the first rule held for a minute. With only f + 1 leaders, all but one might be faulty. So
this rest needs 2f, of which half are honest. With fewer, joiners lead as before. A validator that lies about filling
only shirks.

## What we saw

One local run had 22 validators, of which 7 never filled, and 500 transfers a second. No joiner led in its first 90 s, and
blocks came 0.9 to 1.0 s apart. When three complete validators were killed, joiners led 7 of the next 20 blocks. They
rested again once those three were back.

One run at `e20df2d` had 21 validators on separate machines, at the real size and 15,000 transfers a second. Six joined
at once. The slowest was on duty after 2.2 s, every vote was on time, and the p99 did not rise. It is not a comparison
of this change alone. The earlier runs had 16 validators, so their joiners did not rest even in the first minute, and
the fill and the rule for a block's size changed in between.

## What remains

In a set of up to 20 nobody rests, so there a join at full load still costs payers about a second at the p99.
