# A Byzantine validator

- **Decision.** To test against malicious validators, the `adversary` build runs the honest node behind a filter. The
  filter holds the node's vote key, and alters, delays or drops its messages as a seed dictates.
- **Main figure.** With a third of 7 and of 22 validators misbehaving, no run forked or halted. The runs found one
  defect, by which attackers cost honest leaders 7 of 257 turns. With the fix they cost 0 of 250.
- **Status.** Current. Attackers [can now collude](faults-on-partial-state.md#colluders) too.

Code: `crates/consensus/src/adversary/`, `crates/chain/src/adversary.rs` and `crates/node/src/adversary.rs`.

## The problem

All 80 fault runs had passed while [one validator could halt the chain](../consensus/timestamps.md). The liars in those runs served
false state, false newest blocks and wrong roots. But each followed the rules of consensus to the letter: it sent one
message, to everyone, on time.

## Options

1. **Branches in the honest code**, as `bad_root` had. Each behaviour is easy, but thirteen of them would be spread over
   the very files that a reader must be able to trust.
2. **A second implementation** that speaks the protocol. It could do anything, but must follow the chain, execute blocks
   and serve state, and would fall behind every change.
3. **One key in two honest processes.** A test does this, and gets two blocks in a view. It cannot choose timestamps or
   timing.
4. **A filter around the honest node.** Chosen; the others were reasoned only.

The filter sits in two places. Between consensus and the network, it sees each message with its recipients. Between
consensus and the application, it sees each block as it is built. The honest consensus code has one call for it, and one
type in its interface to the network. The mode `bad_root` moved out of the node's `Validator` and into the filter.

What the filter does in a view is a function of the seed and the view. The same seed therefore plans the same attacks. A
run is still not repeatable, since timing decides what happens in each view. `--misbehave byzantine` picks a new mix of
behaviours every three views, with each behaviour in one mix of five, and lies in half of its replies about the newest
block. Each behaviour is also a mode of its own.

## What it does

The two columns of counts are the `misbehaved` lines in the logs of
`cargo xtask faults --seed b2 byzantine byzantine-collectors`, before the fix below. A line is written once for each
behaviour and view (for false newest blocks, once for each height), and only if a message was really changed. The last
column is from the test `views_lost_to_each_behaviour`. In it, 7 of 22 validators in one process keep up that one
behaviour for 44 blocks, at two empty blocks a second. Each is one run, on a shared machine of 32 cores at load averages
of 20 to 50. [Collectors and relays](../consensus/collectors.md) pass on votes and pieces of blocks in a large set.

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

The checker passed both scenarios with both seeds that we tried. The attackers do slow the chain, by wasting their own
turns and by forcing votes onto the slower fallback routes. It made 0.60 to 1.13 blocks a second in the measured parts
of the runs, and the longest gap between blocks was 9.3 s. When 7 of 22 validators used eight of the modes at every
chance, it made 0.50 to 0.66 blocks a second.

## What it found

**Attackers could cost the next honest leader its turn.** No promise forbids that, so the checker passed the run. We saw
it when we traced each lost view to its leader. Of 28 honest leaders that lost a view, 27 had just been restarted or cut
off, and one had not.

The times of the recorded votes showed what happened. A faulty leader sent an invalid block to four of the five honest
validators, who voted to time the view out. The second attacker added the fifth vote, and kept the resulting certificate
to itself for 2 s. It then gave the certificate to a few validators, who each passed it to two random peers. The fifth
honest validator got it and moved on without voting, since the engine does not vote in a view that is over. The gossip
missed the next leader. That leader had four of the five votes that it needed, and never learnt that its turn had begun.

In `views_lost_to_hidden_timeouts`, 2 of 7 validators try for this in every turn. One run each, at load averages of 30
to 45:

| | Honest turns lost |
|---|--:|
| Before | 7 of 257 |
| Whoever learns of a timeout that it has not voted for sends the certificate to the next leader | 1 of 251 |
| **Whoever gets a `nullify` for a view that it has left answers with the certificate that let it leave** | **0 of 250** |

We added the second rule at the same time for another reason, which was validators that miss a certificate in a large
set (`Outbox::help_straggler`). It helps any validator that is left behind, and not only the next leader, so we dropped
the first.

**A vote for an attacker's block can be late.** With eight modes at every chance, the check `duty`, which requires 30
on-time votes in a row, failed 20 times. In the case that we traced, the leader had sent two blocks and spread its
announcements over 1.4 s. Four honest validators first heard of the winning block from its certificate. No voter can
prevent that, so `duty` no longer counts the blocks of Byzantine leaders. It still counts those of a leader that lies
only to restarting validators or about its age. A record does not show when a block's pieces reached a voter, so the
checker cannot tell which of the other blocks were sent in time.

## What it does not do

- When this was written, the attackers did not plan together. Each had its own seed, and none voted for both of
  another's two blocks on purpose.
- The filter alters only what the honest code sends, and sees nothing that comes in. It does not flood.
  `kestrel-lab attack` does that.
- Lies to a restarting validator can only hurt one that has lost its disk. With f liars the promises allow no such loss,
  so these two scenarios have none. Only the random scenarios combine the two.
- A forged certificate or a conflicting vote can get its sender blocked for 10 s, during which it can do that peer no
  harm. So only one view in eight of `bad_collector` has forgeries.
