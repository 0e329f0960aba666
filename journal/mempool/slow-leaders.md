# Why 300 one-core validators do not drain a backlog

> **Replaced.** The design that this entry describes is gone, or most of it. See [Credit, lanes and a queue for each client](credit-and-lanes.md).

- **Decision.** A node no longer offers a leader transfers that the leader has no room for. That removes a part of the
  leader's load. The larger cause, that a slow leader cannot read its block's accounts in time, is **not fixed**.
- **Main figure.** Among 300 simulated validators whose clients resend, a leader was sent 119,000 transfers for its turn
  while a backlog grew, and is now sent 60,000. **We have not repeated the run on real machines, so
  `scenarios/one-core/headroom.toml` must still be taken to fail with 300 validators.**
- **Status.** Current, and open. It follows [announcing backlogs](announcing-backlogs.md) and [the floor that rises with
  the backlog](../consensus/flow-control.md#the-first-floor-collapsed-at-300-validators).

Code: `Delivery::remaining` in `crates/mempool/src/route.rs`.

## What the record shows

On 298 machines at `56d1162`, a minute at twice the load left a backlog that never drained. Of the 145 blocks from
height 128 on, 42 held under 1,000 transfers.

**A block is small when its leader's machine is slow.** The time that a validator spent hashing in the whole run
measures its machine, since all hash the same blocks. The median was 8.7 s.

| The leader's time hashing | Blocks | Median size | Under 1,000 |
|---|--:|--:|--:|
| Under 7 s | 29 | 5,334 | 2 |
| 7 to 9 s | 59 | 3,651 | 10 |
| 9 to 11 s | 37 | 1,633 | 15 |
| Over 11 s | 20 | 286 | 15 |

**Such a leader is already late with its vote on the parent.** The median validator voted on the same parents in 0.2 to
0.3 s. The table counts blocks of under 1,000 transfers, among those whose parent came in the view before.

| The leader voted on the parent after | 298 validators, before the surge | The same, from height 128 | 60 validators, `rough.toml` |
|---|--:|--:|--:|
| Under 0.3 s | 2 of 76 | 5 of 54 | 0 of 390 |
| 0.3 to 0.5 s | 2 of 9 | 7 of 37 | 0 of 6 |
| 0.5 to 0.75 s | 4 of 6 | 9 of 18 | 1 of 3 |
| Over 0.75 s | 3 of 4 | 19 of 23 | none |

So slow leaders made small blocks at the usual load too, and the run with 60 validators had hardly any such leaders.
The two runs had different machines, so they do not show how much the size of the set matters.

**Being the next leader costs time.** On parents of over 3,000 transfers, the next leader's vote took 0.96 times as long
as the median vote before the surge, and 1.46 times as long behind the backlog.

**Views fail after large blocks.** Eleven failed. In nine no proposal was made, and seven of those followed a block of
over 8,000 transfers.

**Leaders were still flooded.** Those that led once received about 10,000 transfers at the usual load, 77,000 some 25 s
into the surge, and 150,000 to 270,000 at the worst. We infer from the largest blocks that a leader had room for about
40,000. But fast leaders made blocks of 13,000 under that flood, so it alone does not make a block small.

## What we reproduced

### The flood

The mempool's simulation had no clients that resend. The lab's clients send what is not final after five blocks to the
next node, so a transfer that waits a minute sits in a dozen outboxes. With such clients the simulation floods its
leaders too, for two reasons.

- **A leader asked for what it then refused.** Copies of a transfer count against a peer's room, but the leader counts
  only distinct transfers when it says how many it lacks. So it was both full and short, and every node offered it more
  twice a second. A node now sends, beyond its share, only as many as have left its outbox since it sent them.
- **A sudden backlog went unannounced.** A node with an empty outbox greets nobody, and one with a small outbox greets
  only once. When a client handed it thousands of overdue transfers, it sent them all to two leaders. A call now carries
  at most twice the backlog that the leader last heard of, or 64 transfers.

This command gives the last row's copies:

    cargo test -p kestrel-mempool --lib resend_at_full_size -- --ignored --nocapture

Three hundred validators take 5,000 transfers a second for 40 s. The first 25 blocks hold 1,200 and the rest up to
12,000. A leader has room for 36,000. There is one seed. The first three columns are means from temporary logging.

| | Sent for a turn, blocks 23 to 25 | The same, blocks 27 to 39 | Size of blocks 27 to 39 | Copies of each transfer |
|---|--:|--:|--:|--:|
| As it was | 119,000 | 113,000 | 11,020 | 21.4 |
| Only replacements beyond the share | 88,000 | 106,000 | 11,770 | 16.6 |
| Only announcing a sudden backlog | 91,000 | 97,000 | 11,110 | 18.6 |
| **Both** | 60,000 | 90,000 | 11,700 | 13.8 |

**The price** is one more call, and so a round trip or the leader's pause, for a burst at a node that was idle. At a
steady load the simulated waits are unchanged. The most calls that a leader took in a second rose from 362 to
585, since nodes now refill their shares as soon as a block is final.

**A wrong guess: that the share alone is enough.** With nothing sent beyond it, blocks held 3,300 to 9,200 and the
backlog hardly fell. The front of an outbox is what has been resent most, and the two leaders before take much of it.

### The small blocks

We ran seven validators on a core each, with 4 million accounts, nine in ten picks cold, and a surge to 7,500
transfers a second for 40 s. Two validators were stopped for 7 ms in every 10. Their blocks fell to between 0 and 3,000
transfers under limits of 5,000 to 10,000, and views failed, while a fast leader filled its blocks. With seven validators
there is no flood from hundreds of peers, so a slow core is enough.

With `RUST_LOG=kestrel_node::read_ahead=debug,kestrel_node::validator=debug`, the slow leaders' turns show why. They
took 0.3 to 1.1 s over the parent, and when they chose their transfers, mostly **none of the loads that they had begun
in that turn had ended**, with up to three under way. A leader leaves out what it has not read. Of the candidates that
they had read, about 99% applied. When the parent took 2 s, they proposed nothing.

## What we tried and left out

A leader's limit is at least the floor, however slow the leader itself is. So a slow one takes in, verifies and begins
to read a block that it cannot make. We capped its limit at 1.5 times its own [window](../consensus/flow-control.md), on the network
above. These are single runs on a shared machine.

| During the surge | Blocks a second | Final, a second | Finality, p99 |
|---|--:|--:|--:|
| Seed `b2` | 0.939 | 6,533 | 7.1 s |
| With the cap | 0.938 | 6,447 | 10.2 s |
| Seed `c3` | 0.859 | 6,050 | 13.4 s |
| With the cap | 0.984 | 6,337 | 9.3 s |

That shows no clear gain, and the slow leaders' limits were mostly still over 5,000. We guess that a window overstates
what a validator can do as a leader, since it measures only votes.

## What we only infer

- That the small blocks on 298 machines had the same cause as those of the slowed cores. That run kept no debug logs.
- That halving the flood helps. The simulation has no model of CPU time, and we did not measure what a refused transfer
  costs. The signatures to check and the accounts to read are as many as before, and they probably cost more.
- That a large set is worse for a slow leader. Each leader holds another part of the backlog, so less of what it has read
  on the others' hints may be of use to its own block.

## What to try next

1. **Size a leader's intake and its reading by what it can do.** It has room for three times its limit, though the two
   blocks in flight were often tiny. Use their real sizes, and its own measured rate of reading.
2. **Read the leader's own block first.** Its loads wait in one line with those of the others' hints. And two turns
   ahead it reads the parent's likely transfers before its own.
3. **Avoid the failed view after a large block**, which costs 2 s. A lower ceiling on the floor than three times the
   usual load may carry more in all.
4. **Send short ids before transfers.** Most of what a leader still receives is copies.
5. Keep those two debug logs in the next large run. They are a few lines a turn, and a line for each hint.
