# Connecting the validators' mesh

**Two validators take turns to dial each other, and neither ever stops.** A blank validator's first vote came in 1.6 s, against 6.3 s
when both dial all the time. A validator that cannot be dialed gets all its links without a restart: in a median of 3.5 s if its port
refuses connections, and of 21 s if a firewall drops them.

Code: `crates/consensus/src/transport/dialing.rs`, `members.rs`, `links.rs`, `keepalive.rs`.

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
peer that is new or was just lost. After that the side with the lower key goes on about once a
second, and the other a third as often ([at first it stopped](#a-validator-that-cannot-be-dialed)). So a starting validator dials everyone at once and finds them idle.

`first_vote_of_a_blank_validator` in `tests/cluster/figures.rs`: 1 blank of 16, empty blocks, 150 ms round
trip, a busy shared machine, 20 joins each. Time from start to first vote:

| | Least | Median | Most |
|---|---|---|---|
| Everyone dials, 250 ms cooldown | 3.11 s | 6.26 s | 9.16 s |
| Taking turns | 1.41 s | **1.60 s** | 2.08 s |

Letting only the lower key dial, ever, also avoids collisions (reasoned). But then a joiner waits for
half of its peers to try again, and making that quick means hammering every absent validator.

## When both sides start together

**How we knew.** A fault run found a newcomer that led at 4.2 s of age. Its record showed why: it and one older validator each saw
the other's proposal only with the certificate, so four seconds after a restart they still had no connection. We had measured
only the first vote, which needs two thirds of the links, and never the last link. So we did.

**The cause** was in the transport's debug log. A dials B, which admits it, and within that round trip dials A. A finishes the handshake, and
B cannot take the connection. To A that was a peer just lost, to be dialed at once, which spoiled B's call in the same way. Pairs did
this to each other for up to 22 s. And within one turn the transport dialed again after each refusal, so collisions repeated.

`time_to_a_full_mesh` in `tests/cluster/figures.rs`: 14 of 22 validators restarted together, on a busy shared machine. Median and most, until the last link:

| | 100 ms round trip | 150 ms |
|---|---|---|
| Before, 6 restarts each | 9.1, 19.1 s | 4.9, 5.8 s |
| A turn ends with its handshake, and attempts are forgotten only after 5 s of connection. 12 restarts | 3.6, 3.9 s | 4.3, 4.3 s |
| **And in a collision the higher key holds the incoming call until its own is refused** | **0.70, 1.56 s** | **1.12, 1.31 s** |

With 40 validators at 100 ms it went from 6.1 to 1.25 s (4 restarts). A lone joiner's first vote did not suffer (median 1.56 s before, 1.45 s after),
nor did one after a short halt (2.95, 2.94 s). To cancel our own call when the other's arrives would save half a round trip. But that call is not yet
authenticated, so a stranger could then cancel any call. Holding it costs only a place in the lobby.

Among 300 on separate machines, the slowest of 99 joiners was then on duty in 4.8, 4.4 and 4.0 s, and of 100 wiped in 8 s. Before, it was 4.3, 17, 28 and 4.5 s, and 23 s.
The machines were others, and the newcomers' longer rest came between, so this is not the dialing's gain alone. Three seconds after the start, more than a dozen joiners still
saw a proposal only with its certificate; a second later, two did. So 99 together take some 4 s to connect to all, and not the second or two that we wanted.

**Read as an attacker**, by someone else. A caller's name is not yet proven when its call is held. But holding changes nothing for the real peer,
a false name keeps us from dialing for at most a second after a connection ends, and attempts are counted for each peer alone.
The weak spot is the lobby, which has no limit for one key. A faulty validator can fill it by replaying its own signed greeting, and
a held call, which is not yet vouched for, is then the first to be pushed out. That should cost attempts and no more, since
the lower key's later calls are not held (reasoned). We tried it on four validators over loopback, where calls hardly ever collide: with 2,000 such
connections at each of two, one of them restarted and had its links within 0.3 s, six times of six. It was not tried at a distance.

## A validator that cannot be dialed

At first the side with the higher key stopped after its three quick attempts. So a validator behind a firewall, or at a wrong
address, lacked its link to any peer of a lower key that started later, until one of them restarted.

**Why the tests missed it.** They did not. One test has such a node, and it hung in 3 of 260 runs. We told ourselves that validators must be
reachable, and had the test restart the node until it was connected. That was the wrong side to mend, and the loop is gone.
`a_validator_that_cannot_be_dialed_connects_to_all_who_start_later` waited 90 s in vain on the old rule.

Now the higher key goes on too, with three times the pause. An equal pause would connect such a node sooner. But a dial to a machine that is
off lasts a second, during which the transport refuses that peer, so a joiner would find all of its peers busy and not half (reasoned).
To stop dialing a peer whose call has just been refused would also be quicker, but that call's name is not proven, so a stranger could keep any two apart.

`all_links_of_a_validator_that_cannot_be_dialed` in `tests/cluster/figures.rs`: the highest key of four, on loopback, 8 runs each at a load average
of 12 to 20. From the start of the other three to its last link:

| Its port | Least | Median | Most |
|---|--:|--:|--:|
| Refuses connections | 2.4 s | 3.5 s | 6.2 s |
| Drops them, as a firewall does | 2.6 s | 20.5 s | 26.2 s |

The second is slow because the peers spend most of their time in dials that hang, and refuse its calls meanwhile.

## Noticing a dead connection

A peer cannot reconnect until its dead connection is noticed, by default after 60 s. We first had the transport ping
every 2 s and give up after 5 s. Among 300 that is 600 packets a second with the acknowledgements, several times all
that [collectors](collectors.md) leave. And the transport pings a busy link as often as an idle one.

So we wrap its handshake, and see each connection open, speak and close. Only a link that has been quiet is asked:
for 2 s in a set of up to 80, rising to 7.5 s at 300. It is dropped 3 s later. A peer that comes back from a power cut
need not wait for that: its handshake has us ask on the old connection at once, which its machine resets. We have not
staged that case. The price is that among 300 a silent peer counts as connected for up to 11 s. Leaders are skipped,
and collectors drawn, by their signatures and not by that.

The same wrapper ended our polling for who is connected, 20 times a second. With many absent each is dialed less often,
up to every 4 s, and a starting node's first turn is longer, so that a busy core gets through its queue (both reasoned).

## Other settings that matter (reasoned)

- Blocks are fetched only from connected validators. The library picks among all, so with a third
  absent every third fetch would wait out a timeout, and a joiner's first fetch is on its path to duty.
