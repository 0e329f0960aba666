# Votes to collectors, blocks through relays

- **Decision.** In a set of over 20 validators, each vote goes to three *collectors*, who send the certificate to
  everyone. A block is erasure-coded, and reaches each validator as 25 pieces through randomly chosen *relays*.
- **Main figure.** Among 120 validators, each sends 131 packets for a block where it sent about 825, and uses 26 ms of
  CPU where it used about 50.
- **Status.** Current. Votes [now widen by steps](widening-votes.md). A large block [now goes through more relays](three-hundred-at-full-load.md), and a new validator
  [now rests until it is complete](../joining/resting-while-filling.md).

Code: `crates/consensus/src/voting/outbox.rs`, `transport/routes.rs`, `voting/liveness.rs`, and
`blocks/{pieces,relay,assembly}.rs`.

## The problem

Every validator sent three messages to every other for each block: its shard of the block, its `notarize` vote and its
`finalize` vote. Among 300 that is some 900 messages out and 900 in. On the slow one-core machines that we test with, a
prototype with dummy blocks spent 40 to 48% of the core on that, mostly in the kernel's handling of packets. Each
validator also decoded 400 signatures, to make the same two certificates as everyone else.

## Votes

A vote goes to three collectors. If no certificate has come after 0.5 s it goes to ten, and after 1.25 s to everyone, as
it did before. Sets of up to 20 still send votes directly, since collectors add two hops.

**Who collects.** When no validator can be spared, a certificate needs everyone to pick the same collector. Each
validator walks the epoch's shuffled order from a position that the view fixes. It skips validators that it is not
connected to, and prefers the signers of the last eight certificates, which keeps the work away from joiners. We
rejected four other options by reasoning:

| Option | Why not |
|---|---|
| The next leader collects, and saves a hop | 600 packets land on it just while it builds its block. It does get each `nullify` |
| A fixed draw, whoever is up | With a third absent, one vote in 27 would find no collector |
| A tree that aggregates on the way | More hops, and the engine takes only single votes and whole certificates |
| Send at once to all if no certificate comes in a round trip | A slow block would then bring back the full cost when it hurts most |

**Skipping absent leaders** ([since replaced](absent-leaders.md)). The consensus engine skips a leader only if it has lately heard from a quorum, but not from
that leader. With collectors it hears from few validators. So we present the signers of each new certificate to it as
votes in view 0, which it notes as activity and then drops. This depends on the order of checks in the engine's pinned
release. If that order changed, each absent leader would cost 1.5 s, and nothing else would break.

A certificate omits the slowest third, so a validator that is within three views of its turn also sends a real vote to
everyone. Both signs of life depend on signing, so a node that is frozen or not yet allowed to vote still looks silent.
The engine of a new epoch is shown the last epoch's signers, and so it skips an absent first leader too, in sets of any
size.

**[The rule against signing twice](double-signing.md)** is unchanged. A repeated timeout vote (`nullify`) goes to
everyone every 2 s. The certificate that opened the view still goes to random peers (now two) with each repeat.

## Blocks

Any 100 of a block's 300 shards rebuild it. Sending a node only 125 shards would still take 125 packets. So the leader
bundles five shards into a *piece*, gives the 60 pieces to 60 relays, and tells each relay whom to send its piece to.
Every validator gets 25 pieces and needs 20. That is the same two hops as before, and since the leader decides alone,
nobody has to agree. A validator that is short of pieces after 0.2 s asks the other relays, and then everyone, once
each.

The library's component for shards accepts a shard only from its owner, so we had to replace it. The erasure coding and
the store of blocks are still the library's. We rejected two designs by reasoning. A grid needs a third hop, and a timer
for bundling. Sending whole blocks down a tree would make the leader send 17 copies.

The price is that one validator in five sends 125 pieces. At 3,000 transfers a block that is 2.8 MB, where every
validator used to send 1.35 MB. Each receives 0.56 MB and not 1.35 MB. Relays are not chosen by distance, so a block
arrives with the 20th fastest of 25 routes, where it used to arrive with the fastest third.

**Only a validator that was drawn as a relay passes a piece on.** Letting the leader decide alone had a price that we
missed. A faulty leader could give every validator a piece, and tell each to send it to everyone. Among 300, each would
upload 15 blocks' worth, which is 86 MB with full blocks. Now a validator relays only if it is among the first 75 in its
own computation of the random order, and to no more than the usual 42% of the set. It leaves all new or slow validators
out of that count, so that it does not refuse a leader who disagrees about those. In a test of 300 views, a node then
relays in a quarter of them. A relay still answers all who ask for its piece, so its own bound is unchanged.

**The next leader gets the block whole.** At 1 Gbit/s, a relay among 300 needs 216 ms to pass on its piece of a block of
30,000 transfers. The next leader has to execute that block and build on it within the second. So the leader sends it a
whole copy after the pieces, which adds a third to the leader's upload. The receiver encodes the copy again and compares
the commitment. If that fails, it goes on waiting for pieces. We did not measure this gain by itself.

## Newcomers

A *newcomer* is a validator that has just started. On 100 separate machines, with 33 validators starting together on
empty disks, the chain's worst moments were the newcomers' turns to lead. One proposed 0.7 s late, and one after the
timeout. Each time, 11 to 22 validators had skipped a leader that the rest waited for.

So we gave a newcomer a rest of 8 s. In that time it does not announce its turns, gives them up, and tells the mempools
that it is absent. The others know its age from the questions that it asks at its start. They do not count it as active
while its turn is near, and build as if it were absent. They choose it last as a collector for 12.5 s, and last as a
relay for 150 s, while its link is busy with the download. None of this applies unless a third of the set is older.

We chose age over "three prompt votes", because everyone can tell it without a new message, and it ends by itself
(`newcomers.rs`). We reasoned the gain from that run's trace, and have not measured it by itself. With it, the scenario
`herd` had a longest gap between blocks of 1.08 s during the join, and 1.42 s before it. That was one run, with 31
validators on six shared cores, 50,000 accounts and 500 transfers a second. `herd-halted` made a block 1.7 s after the
start.

**Eight seconds were too few.** Among 300 validators on separate machines, two runs of three had a joiner or two with
one vote that took 1.01 to 1.14 s. Being on duty takes 30 on-time votes in a row, so those joiners were on duty after 17
and 28 s, where the other 97 took under 5 s. In one trace, joiners led 42 of 118 blocks, but four of the five blocks
that had a late vote. Their blocks came 100 ms later, and the slowest vote on them took 70 ms longer. An absent leader
costs almost nothing, so a newcomer now rests for a minute, and is not a collector for 64.5 s. In the one run after that
change, the slowest joiner was on duty in 4.5 s.

**A wrong guess.** The late voters had first seen the proposal together with its certificate. So we meant to let relayed
pieces start the execution of a block too. That would have needed the leader's signature on each piece, or twenty liars
could make everyone execute a block of theirs. But with older leaders, only 1 of the 15 slowest votes had seen the
proposal late. The fault was in the joiners' [connections](../network/dialing.md#when-both-sides-start-together), and we fixed it
there.

With only f + 1 older validators, one missing connection also made a newcomer think that it was needed, and so it led.
Now a validator that signs certificates counts whether or not it is connected, and an announcement that was made by
mistake does not end the rest (`scenarios/faults/elders.toml`).

## Measured

The test is `cost_of_a_block` in `tests/cluster/figures.rs`. Its validators run in one process on six cores, with blocks
of
3,000 transfers whose execution is a sleep of 100 ms. The limit on open files allows about 130 validators. Figures are
for
each validator and block, and the
packets include TCP's acknowledgements. Other work kept the machine's load average between 30 and 300, so **trust the
packets and bytes, and take the times as rough**. The old design (`f27c626`, measured just before leaders began to build
early) saturated the six cores with 120 validators.

| Validators up, and round trip | Design | Packets sent | CPU, ms | Proposal to final, median |
|---|---|---|---|---|
| 120 of 120, none | all to all | 827, 820, 829 | 51, 47, 52 | 1,140, 1,050, 1,190 ms |
| | collectors alone | 382 | 30 | 490 ms |
| | and relays, and quiet links not pinged | 131, 131, 131 | 26, 26, 25 | 427, 418, 410 ms |
| 81 of 120, none | all to all | 723, 686 | 65, 58 | 1,200, 620 ms |
| | collectors alone | 321 | 40 | 398 ms |
| | and relays, and quiet links not pinged | 168 | 34 | 355 ms |
| 31 of 46, 100 ms | all to all | 262, 264 | 40, 46 | 499, 543 ms |
| | collectors and relays | 126, 127 | 34, 34 | 506, 526 ms |

With 120 validators, the bytes that each sent fell from 1,425 to 569 kB. With 31 of 46 up and epochs of ten blocks, both
designs made a block a second.

We imitated faulty collectors with a patch that drops votes on their way. Each row is one run, with 15 of 22 validators
up and a round trip of 100 ms.

| Dropped | 15 blocks took | Proposal to final, median |
|---|---|---|
| Everything for the first three | 16.6 s | 1.43 s |
| Everything but what goes to all | 30.7 s | 2.87 s |

The test `the_chain_goes_on_while_a_third_is_connected_but_neither_votes_nor_relays` hangs if nobody asks for missing
pieces. `scenarios/faults/collectors.toml` has 22 validators. The other fault scenarios have seven, and so would not use
collectors. We ran those that concern leaders, partitions, loss and wiped disks once more, with `direct_up_to` set to 0.
All passed in the end. One found [an inconsistent status](../testing/faults.md). Four missed the limit on time to duty, three of
them twice, while other work made their nodes' threads wait a total of 5 to 9 s for cores within one second. Nothing
else was broken in those runs, and they passed on a quieter machine.

## What did not help

After a short halt, returning validators may not vote for the proposal of one view. Its leader still proposes, and the
view runs to its timeout. A leader can tell who has just started, so we made it give up its turn (commit `b575381`). We
measured the time to the first vote with `first_vote_after_a_short_halt`, as the mean of 20 restarts, in two runs on a
very busy machine. It was 2.58 and 3.17 s with the change, and 2.66 and 2.67 s without, so we took the change out. Our
guess is that most of the wait is for the view in which the validators died, which no leader can shorten.

## Limits

- A leader can tell a relay to send its piece to everyone, and so make it send 2.4 times its share, once in each turn.
- Collectors and relays are known an epoch ahead. An attacker who can flood each in turn slows the chain to the figures
  of the second table.
- Only collectors see most votes, so only their engines can report conflicting votes.
