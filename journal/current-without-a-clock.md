# Current without a clock

**Decision.** Only a poll with a fresh nonce makes a node current, clears its blank mark or opens its fence. Sixteen validators poll on behalf of all.
**Figure.** The scenario `fast-clock`, which forked the chain, keeps every promise. Being current costs a node 2.5 ms more CPU a second (100 validators, 150 followers).
Code: `crates/chain/src/poll/`. The protocol is in [network.md](../docs/network.md#being-current).

Two parts of this have been replaced: every poll now needs [a quorum](quorum-polls.md), and the sixteen seats became [a lottery](polls-without-seats.md).

## The defect

A node was current for 3.5 s after the timestamp of a final block that it had just received. That cost nothing, and we had noted that
a slow clock could fool a node about freshness, which seemed harmless because an answer names its height. Two later changes made it a matter of safety.
[The fence](double-signing.md#attacked) began to ask "has this node caught up?" to learn which validator set to believe, and
[the blank mark](blank-disks.md) was cleared by the same signal. Neither change went back to what that signal rested on.

Voters accepted stamps up to an hour ahead, so an old block could look new later. In `scenarios/faults/fast-clock.toml` a founder's clock is 45 s fast. It proposes a
block and is switched off, and the set grows from four to eight. Later the three other founders are wiped, and reach only that one. They fetch its
newest block just as its stamp comes true, are current, and are a quorum of the old set. At `487d791` that run had 54 double votes, 1,208 wrong answers and
a second final block at height 13, and four nodes stopped. Nobody lied. One lying leader could have planted the same stamp on purpose.

**Why the tests missed it.** `skew` had wrong clocks and no lost disk, and `founders-alone` had lost disks and no wrong clock. The chain's tests for wiped founders
used blocks stamped in 1970. The fence's own tests call `catch_up` by hand, and so assume the very thing that was false. The journal even listed "a clock put back
with the disk" as a hole, without seeing that a stamp ahead is the same hole.

## Options

Only the last was built. The others' figures are arithmetic, for 300 validators and 700 followers.

| Option | |
|---|---|
| One poll for the fence and the mark, and stamps for answers | Closes the fork. A stale node still answers as current when an old stamp comes true |
| Voters refuse stamps that are ahead of their clocks | Then safety rests on the voters' clocks and on the reader's |
| One poll, and then each new block extends the lease by a block time | Needs no clock, but rests on the chain's pace, and leaders may propose early. Whoever delays a node's blocks to one a second keeps it current while it falls behind. Every lost view brings all nodes' next polls closer together |
| A validator's own signature in a certificate | Shows when it voted, and not that no certificate existed before. Does nothing for followers |
| Ask a sample of 24 and want 16 | A third of liars pass one poll in 1,100, and with a third down half of all polls fail |
| Every node asks f + 1 validators every 1.5 s | Sound. It is 72,000 calls a second, and 108,000 connections |
| **The same evidence, shared by hashing nonces together** | Sound. About 3,500 calls a second by the aggregators, and 660 to them |

The last is how Roughtime servers answer many clients with one signature. A signature on a hash that includes my nonce was made after I drew it. So the
node in between is trusted with nothing, and can be any node: a follower that reaches a single peer is current through that peer.

Since polls run on a timer, a late block no longer ends anybody's lease. That replaced the [hesitation](herds.md#one-late-block-set-off-32000-connections), during which nodes of a large set refused queries together.

## Measured

`cost_of_being_current` in `crates/chain/tests/chain/polls.rs`: 100 validators and 150 followers in one process over loopback, with only the chain and its network, and an empty block each second.
One run of 20 s for each row, on a machine with a load of 16 to 37 on 32 cores. The limit of 20,000 open files allowed no larger network.

| | CPU a node, ms a second | KB a second from a validator: mean; busiest | Samples in which a node was not current, of 25,000 |
|---|---|---|---|
| Running, before | 2.5 | 1.3; 2.3 | 0 |
| **Running, now** | **5.0** | **8.5; 70.5** | **0** |
| The first 20 s after all started, before | 3.1 | 4.1; 6.4 | 450 |
| The first 20 s, now | 6.2 | 13.4; 82.4 | 1,171 |
| Halted, before | ran out of open files | | |
| Halted, now | 4.9 | 12.6; 76.0 | 0 |

With `cargo xtask faults --seed 168afb1e fast-clock`, the seed of the run that forked, every promise holds. So it does in `skew`, `founders`,
`founders-alone`, `wiped-disk`, `wiped-leader`, `old-disk`, `everyone`, `one-peer`, `liars`, `liars-forge_head` and `crowd`, all unchanged.
[The model check](model-check.md) finds the defect in the old rule.

A join on real processes: four blank validators of 36 and four followers, 50,000 accounts, 100 transfers a second, round trips of 1 to 150 ms.
One run each, on one machine with a load of 14 to 43.

| | Slowest on duty | Slowest first answer | Most CPU on a node once all are on duty, ms a block |
|---|---|---|---|
| Before (`487d791`) | 2.04 s | 0.2 s | 50 |
| **Now** | **2.09 s** | **0.4 s** | **63** |

A first answer now waits for an aggregator's next poll. With `herd-halted.toml` and 12 wiped of 36 (300,000 accounts, 300 transfers a second, not pinned, a load of 35), the slowest was on duty in 1.46 s.
It [was 1.40 s](herds.md#on-one-machine).

## The price

- With 300 validators and 700 followers an aggregator makes 216 calls a second and sends about 400 KB a second, which is like one more follower's copy of the blocks.
  Every node checks about 100 signatures each 1.5 s. Both are reasoned: no network of that size has run this code.
- The aggregators are fixed for a set. If all are attacked, every node asks directly, which is correct and dear.
- A running chain is no longer evidence. A node needs the word of f + 1 validators, on their state ports or through a peer. After a start or a pause it now needs [a quorum's](attacking-freshness.md).

## What we got wrong on the way

- An attestation used to be dropped if the head that came with it was forged. Once polls are the only evidence, peers that forge heads, of which we allow any number, would then keep
  everyone from being current. Now the word is kept, and counts once its height is proved.
- Only one piece of evidence could wait for the tip. A follower that is always one poll behind would never have been current.
- The first plan let a relay's reply end the poll. A relay could then have held its caller for good with one word for a height that never comes. A poll now ends only when it gives evidence.
