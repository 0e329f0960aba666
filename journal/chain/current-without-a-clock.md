# Current without a clock

- **Decision.** A node may answer queries and begin to vote only while it is *current*: it has recent evidence that no
  newer block is final. The only evidence is a *poll*, in which validators sign the node's fresh random nonce.
  Timestamps count for nothing. A few validators, the *aggregators*, poll on behalf of all nodes.
- **Main figure.** One fast clock used to fork the chain, with 54 double votes and 1,208 wrong answers. The same
  scenario now keeps every promise. Polling costs a node 2.5 ms more CPU each second, among 100 validators and 150
  followers.
- **Status.** Current, with two changes. Every poll now needs [a quorum](quorum-polls.md), and the sixteen fixed
  aggregators were replaced by [a lottery](polls-without-seats.md).

Code: `crates/chain/src/poll/`. The protocol is in [network.md](../../docs/network.md#being-current).

## The defect

A node used to count as current for 3.5 s after the timestamp of a final block that it had just received. We call such a
period a *lease*. That cost nothing. We had noted that a slow clock could fool a node into thinking that it was current,
which seemed harmless because each answer names its height.

Two later changes made it a matter of safety. [The fence](../consensus/double-signing.md#attacked), which keeps a restarted validator
from voting twice, began to rely on the same signal to learn which validator set to believe. And that signal also
cleared [the mark](../consensus/blank-disks.md) that says that a node has lost its disk. In neither change did we go back and ask
what the signal rested on.

Voters accepted timestamps up to an hour ahead, so an old block could look new later. `scenarios/faults/fast-clock.toml`
uses that:

1. One of four founders has a clock that is 45 s fast. It proposes a block, and is switched off.
2. The set grows from four validators to eight.
3. The three other founders are wiped, and can reach only the first.
4. They fetch its newest block just as its timestamp comes true. They are now current, and they are a quorum of the old
   set.

At `487d791` that run had 54 double votes, 1,208 wrong answers and a second final block at height 13, and four nodes
stopped. Nobody had lied. One lying leader could have planted the same timestamp on purpose.

**Why the tests missed it.** The scenario `skew` had wrong clocks and no lost disk, and `founders-alone` had lost disks
and no wrong clock. The tests for wiped founders used blocks dated 1970. The fence's own tests call `catch_up` by hand,
and so assume the very thing that was false. This journal even listed "a clock put back with the disk" as a weakness,
without seeing that a timestamp in the future is the same weakness.

## Options

Only the last was built. The other figures are calculated, for 300 validators and 700 followers. Up to f validators,
just under a third, may be faulty.

| Option | Outcome |
|---|---|
| One poll before voting, and timestamps for answers | This prevents the fork. But a node that is behind still answers as current when an old timestamp comes true |
| Voters refuse timestamps that are ahead of their clocks | Safety then rests on the voters' clocks and on the reader's |
| One poll, after which each new block extends the lease by one block time | This needs no clock, but rests on the chain's pace, and leaders may propose early. Whoever delays a node's blocks to one a second keeps it current while it falls behind. Every failed view also brings all nodes' next polls closer together |
| A validator's own signature in a certificate | It shows when that validator voted, but not that no certificate existed before. It does nothing for followers |
| Ask a sample of 24 validators, and require 16 | If a third lie, they pass one poll in 1,100. If a third are down, half of all polls fail |
| Every node asks f + 1 validators every 1.5 s | This is safe, but takes 72,000 calls a second and 108,000 connections |
| **The same evidence, shared by hashing many nonces together** | This is safe. The aggregators make about 3,500 calls a second, and receive 660 |

The last is how Roughtime servers answer many clients with one signature. A signature on a hash that includes a node's
nonce must have been made after the node drew that nonce. So whoever passes it on is trusted with nothing, and can be
any node. A follower that reaches a single peer can be current through that peer.

Polls run on a timer, so a late block no longer ends any node's lease. That replaced [a delay before
polling](../joining/herds.md#one-late-block-set-off-32000-connections), during which the nodes of a large network all refused
queries at once.

## Measured

The test is `cost_of_being_current` in `crates/chain/tests/chain/polls.rs`. It runs 100 validators and 150 followers in
one process over loopback, with only the chain and its network, and an empty block each second. Each row is one run of
20 s, on a machine with a load average of 16 to 37 on 32 cores. The limit of 20,000 open files allowed no larger
network.

| Chain, and design | CPU on a node, ms a second | KB a second from a validator: mean; busiest | Samples in which a node was not current, of 25,000 |
|---|---|---|---|
| Running, before | 2.5 | 1.3; 2.3 | 0 |
| **Running, now** | **5.0** | **8.5; 70.5** | **0** |
| The first 20 s after all started, before | 3.1 | 4.1; 6.4 | 450 |
| The first 20 s, now | 6.2 | 13.4; 82.4 | 1,171 |
| Halted, before | ran out of open files | | |
| Halted, now | 4.9 | 12.6; 76.0 | 0 |

With `cargo xtask faults --seed 168afb1e fast-clock`, the seed of the run that forked, every promise holds. So it does
in `skew`, `founders`, `founders-alone`, `wiped-disk`, `wiped-leader`, `old-disk`, `everyone`, `one-peer`, `liars`,
`liars-forge_head` and `crowd`, all unchanged. [The model check](../consensus/model-check.md) finds the defect in the old rule.

We also ran a join on real processes: four of 36 validators and four followers started with empty disks. It had 50,000
accounts, 100 transfers a second, and round trips of 1 to 150 ms. Each row is one run, on one machine with a load
average of 14 to 43.

| | Slowest on duty | Slowest first answer | Most CPU on a node once all are on duty, ms a block |
|---|---|---|---|
| Before (`487d791`) | 2.04 s | 0.2 s | 50 |
| **Now** | **2.09 s** | **0.4 s** | **63** |

A node's first answer now waits for an aggregator's next poll. We ran `herd-halted.toml` with 12 of 36 validators wiped,
300,000 accounts and 300 transfers a second, with nodes not pinned to cores, at a load average of 35. The slowest was on
duty in 1.46 s, where it [had taken 1.40 s](../joining/herds.md#on-one-machine).

## The price

- With 300 validators and 700 followers, an aggregator makes 216 calls and sends about 400 KB each second. That is about
  as much as sending the blocks to one more follower. Every node checks about 100 signatures each 1.5 s. Both figures
  are reasoned: no network of that size had run this code.
- The aggregators were fixed for a validator set. If all were attacked, every node asked directly, which is correct but
  expensive.
- A running chain is no longer evidence. A node needed signatures from f + 1 validators, on their state ports or through
  a peer. A later change required [a quorum's](attacking-freshness.md) after a start or a pause.

## What we got wrong on the way

- A validator's signed statement used to be dropped if the block header that came with it was forged. We allow any
  number of peers to forge headers, so once polls were the only evidence, such peers could have kept everyone from being
  current. The statement is now kept, and counts once its height is proved.
- Only one poll's result could wait for the node to reach the height that it named. A follower that is always one poll
  behind would never have been current.
- In the first plan, any reply from a relaying peer ended the poll. That peer could then have stalled its caller for
  ever, with one statement about a height that never comes. A poll now ends only when it gives evidence.
