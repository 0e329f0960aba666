# Votes to collectors, blocks through relays

Code: `crates/consensus/src/outbox.rs`, `routes.rs`, `presence.rs`, and `blocks/{pieces,relay,assembly}.rs`.

## The problem

Every validator sent its shard, its `notarize` and its `finalize` to every other: at 300, some 900 messages out and
900 in for each block. On the slow one-core machines that we aim at, a prototype with dummy blocks spent 40 to 48% of
the core on that, most of it outside the process, per packet. Each validator also decoded 400 signatures to make the
same two certificates as everyone else.

## Votes

A vote goes to three collectors, who send the certificate to all. Without a certificate after 0.5 s it goes to ten,
and after 1.25 s to everyone, which is where we were. Sets of up to 20 still send directly, since collectors add two hops.

**Who collects.** With no validator to spare, a certificate needs everyone to pick the same collector. Each walks the
epoch's shuffled order from a place fixed by the view, skips whom it is not connected to, and prefers the signers of
the last eight certificates. That keeps the work off joiners. The options that we dropped were only reasoned:

| Option | Why not |
|---|---|
| The next leader collects, and saves a hop | 600 packets land on it just while it builds its block. It does get each `nullify` |
| A fixed draw, whoever is up | With a third absent, one vote in 27 would find no collector |
| A tree that aggregates on the way | More hops, and the engine takes only single votes and whole certificates |
| Send at once to all if no certificate comes in a round trip | A slow block would then bring back the full cost when it hurts most |

**Skipping.** The engine skips a leader only if it has lately heard a quorum, and not that leader. Now it hears few.
So each new certificate's signers are shown to it as votes in view 0, which it notes as activity and drops. This leans
on the pinned release's order of checks; were that to change, absent leaders would cost 1.5 s each, and nothing else.
A certificate omits the slowest third, so a validator within three views of its turn sends a real vote to everyone.
Both rest on signing, so a fenced or frozen node still looks silent. A new engine is shown the last epoch's signers,
and so skips an absent first leader too, in sets of any size.

**The fence** is untouched. A `nullify` that is being repeated goes to everyone every 2 s, and the certificate that opened
the view still goes to random peers (now two) with each repeat.

## Blocks

A node needs 100 of 300 shards. Sending it only 125 would still be 125 packets. So the leader bundles five shards into
a piece, gives the 60 pieces to as many relays, and names each one's audience. Everyone gets 25 and needs 20. It is the
same two hops as before, and the leader decides alone, so nobody has to agree. A validator that is short after 0.2 s asks
the other relays, and then everyone, each once.

The library's shard engine takes a shard only from its owner, so it had to go; the coding and the store of blocks are still
the library's. Reasoned and dropped: a grid (a third hop, and a timer to bundle by), and whole blocks down a tree (the
leader would send 17 copies).

The price: one validator in five sends 125 pieces, 2.8 MB at 3,000 transfers a block, where each sent 1.35 MB. Everyone
receives 0.56 MB and not 1.35. Relays are not chosen by distance, so a block comes with the 20th of 25 paths and not
with the fastest third.

**Only a drawn relay passes a piece on.** "Nobody has to agree" had a price that we missed: a faulty leader could give every validator a piece and name everyone as its audience. Among 300 each would upload
15 blocks' worth, which is 86 MB with full blocks. Now a validator relays only if its own draw has it among the first 75, and to no more than the usual 42% of the set. It leaves out of that count all who are new or slow,
so that a leader that disagrees about those is not refused. In a test of 300 views a node then relays in a quarter of them. A drawn relay still answers all who ask, so its own bound is unchanged.

**The next leader gets the block whole.** A relay among 300 needs 216 ms at 1 Gbit/s to pass on its piece of 30,000 transfers, and the next leader has to execute that block and build on it within the second.
So the leader sends it one more copy, after the pieces. That adds a third to the leader's upload. The receiver codes it again and compares the commitment, and goes on waiting for pieces if that fails. The gain was not measured alone.

## Newcomers

On 100 separate machines, with 33 blank validators starting together, the chain's worst moments were their turns. One
proposed 0.7 s late and one after the timeout, and each time 11 to 22 validators had skipped a leader that the rest waited for.

So for 8 s a validator gives no notice of its turns, passes them, and tells the mempools that it is absent. The others know
its age from the fence's questions. They leave it out of the signs while its turn is near, draft as if it were absent, and
draw it last: as a collector for 12.5 s, and as a relay for 150 s, while the fill has its link. None of this applies unless
a third of the set is older. We chose age over "three prompt votes" because everyone can tell it without a new message,
and it ends by itself (`newcomers.rs`). Its gain was reasoned from that run's trace, and has not been measured alone.
With it, `herd` (31 validators on six shared cores, 50,000 accounts, 500 transfers a second, one run) had a largest gap of
1.08 s during the join and 1.42 s before it, and `herd-halted` a block 1.7 s after the start.

**Eight seconds were too few.** Among 300 on separate machines, two runs of three had a joiner or two with one vote 1.01 to 1.14 s late,
which began its count of 30 again: duty after 17 and 28 s, where the other 97 took under 5. In one trace, four of the five blocks with a late vote
had a joiner for their leader, and joiners led 42 of 118. Their blocks came 100 ms later, and their slowest voter was 70 ms slower. An absent leader costs almost nothing,
so a newcomer now rests for a minute (and is no collector for 64.5 s). The one run since had its slowest on duty in 4.5 s.

**A wrong guess.** The late voters had first seen the proposal with its certificate, so we meant to open a review from relayed pieces too. That
would have needed the leader's signature on each piece, or twenty liars could have everyone execute a block of theirs. But with older leaders, only 1 of the
15 slowest votes had seen the proposal late. The fault was in the joiners' [connections](dialing.md#when-both-sides-start-together), and we mended it there.

With just f + 1 older validators, one missing connection also made a newcomer think that it was needed, and lead. Now a validator that signs
certificates counts whether or not it is connected, and a notice given by mistake does not end the rest (`scenarios/faults/elders.toml`).

## Measured

`cost_of_a_block` in `tests/cluster/figures.rs`: validators in one process on six cores, blocks of 3,000 transfers whose
execution is a sleep of 100 ms. The limit on open files allows about 130. Figures are for each validator and block, and
packets include TCP's acknowledgements. Other work kept the machine's load between 30 and 300, so **trust the packets and
bytes, and take the times as rough**. The old design (`f27c626`, measured just before the drafter came) saturated the six cores at 120.

| Up, round trip | Design | Packets sent | CPU, ms | Proposal to final, median |
|---|---|---|---|---|
| 120 of 120, none | all to all | 827, 820, 829 | 51, 47, 52 | 1,140, 1,050, 1,190 ms |
| | collectors alone | 382 | 30 | 490 ms |
| | and relays, and quiet links not pinged | 131, 131, 131 | 26, 26, 25 | 427, 418, 410 ms |
| 81 of 120, none | all to all | 723, 686 | 65, 58 | 1,200, 620 ms |
| | collectors alone | 321 | 40 | 398 ms |
| | and relays, and quiet links not pinged | 168 | 34 | 355 ms |
| 31 of 46, 100 ms | all to all | 262, 264 | 40, 46 | 499, 543 ms |
| | collectors and relays | 126, 127 | 34, 34 | 506, 526 ms |

At 120, bytes sent fell from 1,425 to 569 kB. With 31 of 46 and epochs of ten blocks, both designs made a block a second.

Bad collectors, by a patch that drops votes on their way (15 of 22 up, 100 ms round trip, one run each):

| Dropped | 15 blocks took | Proposal to final, median |
|---|---|---|
| Everything for the first three | 16.6 s | 1.43 s |
| Everything but what goes to all | 30.7 s | 2.87 s |

`the_chain_goes_on_while_a_third_is_connected_but_neither_votes_nor_relays` hangs if nobody asks for missing pieces.
`scenarios/faults/collectors.toml` has 22 validators. The other fault scenarios have seven, and we ran those on leaders,
partitions, loss and wiped disks once more with `direct_up_to` set to 0. All passed in the end. One found a
[torn status](faults.md). Four missed the limit on duty, three of them twice, while other work had their nodes wait 5 to 9 s
for cores within a second; nothing else was broken in those runs, and they passed on a quieter machine.

## What did not help

After a short halt, the leader of the one view that returning validators must sit out still proposes, and that view runs
to its timeout. A leader can tell from the fence's questions who has just started, so we had it pass
(commit `b575381`). Time to the first vote in `first_vote_after_a_short_halt`, mean of 20 restarts, two runs on a very
busy machine: 2.58 and 3.17 s with it, 2.66 and 2.67 s without. We took it out. Our guess is that most of the wait is for
the view in which they died, which no leader can help.

## Limits

- A leader can name everyone as a piece's audience, and so make a relay send 2.4 times its share, once a turn.
- Collectors and relays are known an epoch ahead. Whoever can flood them in turn slows the chain to the second table.
- Only collectors see most votes, so the engine's own reports of conflicting votes come from them alone.
