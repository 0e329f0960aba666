# A Byzantine validator

The `adversary` build runs the honest node behind a filter that holds its vote key and is driven by a seed. With a third of 7 and
of 22 validators misbehaving, no run forked or halted. It found one defect, by which attackers cost honest leaders
7 of 257 turns; with the mend they cost 0 of 250.

Code: `crates/consensus/src/adversary/`, `crates/chain/src/adversary.rs` and `crates/node/src/adversary.rs`.

## The problem

All 80 fault runs passed while [one validator could halt the chain](timestamps.md). Their liars served false state, false heads
and wrong roots, but each followed the rules of consensus to the letter: one message, to everyone, on time.

## Options

1. **Branches in the honest code**, as `bad_root` had. Each behaviour is easy, but thirteen of them would be spread over the very
   files that a reader must be able to trust.
2. **A second implementation** that speaks the protocol. It could do anything, but must follow the chain, execute blocks and
   serve state, and would fall behind every change.
3. **One key in two honest processes.** A test does this, and gets two blocks in a view. It cannot choose timestamps or timing.
4. **A filter around the honest node.** Chosen; the others were reasoned only.

The filter sits between consensus and the mesh, where it sees each message with its recipients, and between consensus and the
application, where it sees each block as it is built. The honest code of consensus has one call for it, and one type in the
mesh's port. `bad_root` moved into it, and left the node's `Validator`.

What it does in a view is a function of the seed and the view. A run is therefore not repeatable, since timing decides which
views come to what, but the same seed plans the same attacks. `--misbehave byzantine` draws a new mix every three views, with
each behaviour in one mix of five, and lies in half of its replies about the head. Each behaviour is also a mode of its own.

## What it does

The counts are lines of `misbehaved` in the logs of `cargo xtask faults --seed b2 byzantine byzantine-collectors`, before the mend
below. A line is written once for each behaviour and view (for heads, each height), and only if something was really changed.
The last column is `views_lost_to_each_behaviour`: 7 of 22 validators in one process keep up that one behaviour for 44 blocks,
at two empty blocks a second. One run each, on a shared machine of 32 cores at load averages of 20 to 50.

| Mode | What it does | 2 of 7 | 7 of 22 | Turns lost: its own; honest |
|---|---|--:|--:|---|
| `selective` | Sends to only some validators | 57 | 339 | 11 of 17; 0 of 38 |
| `delay` | Holds messages back by up to three block times, differently for each recipient | 65 | 319 | 5 of 15; 0 of 34 |
| `withhold_votes` | Sends no vote of one kind | 30 | 186 | 5 of 15; 0 of 34 |
| `withhold_pieces` | Gives its block to only some relays, and answers no request for a block or a certificate | 8 | 41 | 7 of 16; 0 of 35 |
| `bad_root` | Proposes a wrong root | 13 | 19 | 21 of 21; 0 of 44 |
| `two_blocks` | Proposes and votes for two blocks, each to a part of the set | 17 | 17 | 5 of 15; 0 of 34 |
| `conflicting_votes` | Sends a part of the set a vote that contradicts the one for the rest | 77 | 322 | 10 of 17; 0 of 37 |
| `edge_stamp` | Splits the voters by a timestamp at the bound, and then keeps silent | 17 | 8 | 5 of 15; 0 of 34 |
| `false_stamp` | Stamps a block 4 s to an hour ahead, or with 0 or the largest number | 10 | 14 | 3 of 15; 0 of 32 |
| `false_claims` | Tells a restarted validator that it has signed nothing or everything, and has timed out | 11 | 89 | 0 of 14; 0 of 30 |
| `false_age` | Claims to be new to some validators, and old to others | 79 | 320 | 0 of 14; 0 of 30 |
| `bad_collector` | Gives certificates to at most f validators, or spoils their signatures | 69 | 350 | 0 of 14; 0 of 30 |
| `bad_relay` | Passes on no piece, or one under a wrong index | 59 | 279 | 0 of 14; 0 of 30 |
| `stale_head` | Offers an old head, and signs in polls that nothing is newer than the asker's | 96 | 561 | |
| `forge_head` | Offers a head that no quorum signed, and signs for it | 88 | 597 | |

The checker passed both scenarios with both seeds that were tried. The attackers do slow the chain, by wasting their own turns and
by making votes take the long way round: it made 0.60 to 1.13 blocks a second in the runs' measured windows, and the longest gap
was 9.3 s. With eight of the modes at every chance on 7 of 22, it made 0.50 to 0.66 blocks a second.

## What it found

**Attackers could cost the next honest leader its turn.** No promise forbids that, so the checker passed the run. It showed when
each lost view was traced to its leader: 27 of 28 honest ones had just been restarted or cut off, and one had not.

By the times of the recorded votes, a leader had sent an invalid block to four of the five honest validators, who voted to time out the view. The second attacker
added the fifth vote, and kept the certificate to itself for 2 s. It then gave it to a few, who each passed it to two random peers. The fifth
honest validator got it and moved on, and the engine does not vote in a view that is over. So the next leader, which the gossip had
missed, had four votes of the five that it needed, and never learnt that its turn had begun.

In `views_lost_to_hidden_timeouts`, 2 of 7 validators try for this in every turn. One run each, at load averages of 30 to 45:

| | Honest turns lost |
|---|--:|
| Before | 7 of 257 |
| Whoever learns of a timeout that it has not voted for sends the certificate to the next leader | 1 of 251 |
| **Whoever gets a `nullify` for a view that it has left answers with the certificate that let it leave** | **0 of 250** |

The second rule was added at the same time for another reason, validators that miss a certificate in a large set
(`Outbox::help_straggler`). It helps any straggler and not only the next leader, so the first was dropped.

**A vote for an attacker's block can be late.** With eight modes at every chance, the checker's `duty` failed 20 times. In the case
that was traced, the leader had sent two blocks and spread its announcements over 1.4 s, and four honest validators first heard of the
block that won from its certificate. No voter can help that, and `duty` no longer counts the blocks of Byzantine leaders.
It still counts those of one that lies only to the fence or about its age. A record does not show when a block's pieces reached a voter, so it cannot tell which of the others were shown in time.

## What it does not do

- The attackers do not plan together. Each has its own seed, and none votes for both of another's two blocks on purpose.
- It alters only what the honest code sends, and sees nothing that comes in. It does not flood: `kestrel-lab attack` does.
- Lies to the fence can only hurt a validator that has lost its disk. With f liars the promises allow no such loss, so these two
  scenarios have none, and only the random ones combine the two.
- A forged certificate or a conflicting vote can get its sender blocked for 10 s, during which it can do that peer no harm. So only
  one view in eight of `bad_collector` has forgeries.
