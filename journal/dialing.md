# Connecting the validators' mesh

Code: `crates/consensus/src/mesh/dialing.rs`, `members.rs`.

## The problem

The transport's recommended settings take minutes to connect a newcomer. The obvious cure is to dial
fast and cut the cooldown between attempts to 250 ms, and on loopback that is enough.

Reading the transport showed why it would not be at a distance. It refuses a peer's connection while it
is itself dialing that peer, or cooling down from it. The others have been dialing the absent validator
all along. An attempt takes two round trips, so at 150 ms both sides are nearly always dialing, and
refuse each other.

## What we do

The transport dials its *primary* peers and only accepts *secondary* ones. We keep everyone secondary,
and make an absent peer primary for a moment when its turn comes. Both sides make three quick attempts at a
peer that is new or was just lost. After that only the side with the lower key goes on, about once a
second. So a starting validator dials everyone at once and finds them idle.

`first_vote_of_a_blank_validator` in `tests/cluster/figures.rs`: 1 blank of 16, empty blocks, 150 ms round
trip, a busy shared machine, 20 joins each. Time from start to first vote:

| | Least | Median | Most |
|---|---|---|---|
| Everyone dials, 250 ms cooldown | 3.11 s | 6.26 s | 9.16 s |
| Taking turns | 1.41 s | **1.60 s** | 2.08 s |

Letting only the lower key dial, ever, also avoids collisions (reasoned). But then a joiner waits for
half of its peers to try again, and making that quick means hammering every absent validator.

## Other settings that matter (reasoned)

- A peer cannot reconnect until its dead connection is noticed, by default after 60 s. We ping every
  2 s and give up after 5 s.
- Blocks are fetched only from connected validators. The library picks among all, so with a third
  absent every third fetch would wait out a timeout, and a joiner's first fetch is on its path to duty.
- Certificates go to 4 random peers, since everyone assembles them from the votes anyway.
