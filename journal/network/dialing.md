# Connecting the validators' mesh

- **Decision.** In the *mesh*, which connects every pair of validators, the two sides of a pair take turns to dial.
  Neither ever stops trying.
- **Main figure.** A validator with an empty disk cast its first vote after 1.6 s, against 6.3 s when both sides dial
  all the time. One that cannot be dialed gets all its links in a median of 3.5 s if its port refuses connections, and
  21 s if a firewall drops them.
- **Status.** Current.

Code: `crates/consensus/src/transport/dialing.rs`, `members.rs`, `links.rs`, `keepalive.rs`.

## The problem

With the recommended settings of the transport library, a new validator takes minutes to connect. The obvious cure is to
dial often, with only 250 ms between attempts, and on loopback that is enough.

The library's source showed why it would not be enough at a distance. The library refuses a peer's connection while it
is itself dialing that peer, or pausing after an attempt. The other validators have been dialing the absent one all
along. An attempt takes two round trips, so at 150 ms both sides are nearly always dialing, and they refuse each other.

## What we do

The library dials its *primary* peers, and only accepts calls from *secondary* ones. We keep every peer secondary, and
make an absent peer primary for a moment when its turn comes. Both sides make three quick attempts at a peer that is new
or was just lost. After that, the side with the lower key tries about once a second, and the other side a third as often
([at first it stopped](#a-validator-that-cannot-be-dialed)). So a starting validator dials everyone at once, and finds
them idle.

The test is `first_vote_of_a_blank_validator` in `tests/cluster/figures.rs`. One validator of 16 starts with an empty
disk, with empty blocks and a round trip of 150 ms, on a busy shared machine. The table has the time from its start to
its first vote, over 20 joins for each design.

| | Least | Median | Most |
|---|---|---|---|
| Everyone dials, 250 ms cooldown | 3.11 s | 6.26 s | 9.16 s |
| Taking turns | 1.41 s | **1.60 s** | 2.08 s |

Letting only the lower key ever dial would also avoid collisions (reasoned). But a joiner would then wait for half of
its peers to try again. To make that quick, they would have to dial every absent validator constantly.

## When both sides start together

**How we knew.** A fault run found a validator that led only 4.2 s after its start, when it should still have been
resting. Its record showed why. It and one older validator each saw the other's proposal only with the certificate, so
four seconds after a restart they still had no connection. We had measured only the time to the first vote, which needs
two thirds of the links, and never the time to the last link.

**The cause** was in the library's debug log. A dials B. B admits the call, and within that round trip also dials A. A
finishes the handshake, but B can no longer accept the connection. To A that looks like a peer just lost, so A dials
again at once, and spoils B's call in the same way. Pairs did this to each other for up to 22 s. The library also dialed
again after each refusal within one turn, so collisions repeated.

The test is `time_to_a_full_mesh` in `tests/cluster/figures.rs`. It restarts 14 of 22 validators together, on a busy
shared machine. Each cell has the median and the longest time until the last link.

| | 100 ms round trip | 150 ms |
|---|---|---|
| Before, 6 restarts each | 9.1, 19.1 s | 4.9, 5.8 s |
| A turn ends with its handshake, and attempts are forgotten only after 5 s of connection. 12 restarts | 3.6, 3.9 s | 4.3, 4.3 s |
| **And in a collision the higher key holds the incoming call until its own is refused** | **0.70, 1.56 s** | **1.12, 1.31 s** |

With 40 validators at 100 ms, the time went from 6.1 to 1.25 s (4 restarts). A lone joiner's first vote did not suffer:
its median was 1.56 s before and 1.45 s after. Nor did the first vote after a short halt (2.95 and 2.94 s). Cancelling
our own call when the other side's arrives would save half a round trip. But that call is not yet authenticated, so a
stranger could then cancel any call. Holding it costs only a place in the table of pending handshakes.

Among 300 validators on separate machines, the slowest of 99 joiners was then on duty in 4.8, 4.4 and 4.0 s in three
runs. The slowest of 100 wiped validators took 8 s. Before, those figures were 4.3, 17, 28 and 4.5 s, and 23 s. The
machines were different, and [newcomers' rest](../consensus/collectors.md#newcomers) had been lengthened in between, so not all of
that gain is from dialing. Three seconds after the start, more than a dozen joiners still saw a proposal only with its
certificate. A second later, two did. So 99 validators that start together take some 4 s to connect to all, and not the
second or two that we wanted.

**A hostile review.** Someone else read this as an attacker would. A caller's identity is not yet proven when its call
is held. But holding it changes nothing for the real peer. A false identity keeps us from dialing for at most a second
after a connection ends, and attempts are counted for each peer separately.

The weak spot is the table of pending handshakes, which has no limit for one key. A faulty validator can fill it by
replaying its own signed greeting. A held call is not yet authenticated, and so is the first to be evicted. That should
cost only further attempts, since the lower key's later calls are not held (reasoned). We tried it with four validators
on loopback, where calls hardly ever collide. Two of them each had 2,000 such connections. One of the two restarted, and
had its links within 0.3 s, six times of six. We did not try it at a distance.

## A validator that cannot be dialed

At first, the side with the higher key stopped after its three quick attempts. A validator behind a firewall, or listed
at a wrong address, then had no link to any peer with a lower key that started later, until one of them restarted.

**Why the tests missed it.** They did not. One test has such a node, and it hung in 3 of 260 runs. We told ourselves
that validators must be reachable, and made the test restart the node until it was connected. We should have fixed the
node and not the test, and that loop is now gone. With the old rule,
`a_validator_that_cannot_be_dialed_connects_to_all_who_start_later` waited 90 s in vain.

Now the higher key goes on dialing too, with three times the pause. An equal pause would connect such a node sooner. But
dialing a machine that is off takes a second, during which the library refuses that peer. So a joiner would find all of
its peers busy, and not just half (reasoned). It would also be quicker to stop dialing a peer whose call has just been
refused. But that call's identity is not proven, so a stranger could then keep any two validators apart.

The test is `all_links_of_a_validator_that_cannot_be_dialed` in `tests/cluster/figures.rs`. The unreachable validator
has the highest key of four, on loopback. Each row has 8 runs at a load average of 12 to 20, timed from the start of the
other three to its last link.

| Its port | Least | Median | Most |
|---|--:|--:|--:|
| Refuses connections | 2.4 s | 3.5 s | 6.2 s |
| Drops them, as a firewall does | 2.6 s | 20.5 s | 26.2 s |

The second is slow because the peers spend most of their time in dials that hang, and refuse its calls meanwhile. They [now hold those calls](../bugs/network/bug-port-that-drops-calls.md).

## Noticing a dead connection

A peer cannot reconnect until its dead connection is noticed, which by default takes 60 s. We first had the library ping
every 2 s and give up after 5 s. Among 300 validators that is 600 packets a second with the acknowledgements, several
times all the traffic that [collectors](../consensus/collectors.md) leave. The library also pings a busy link as often as an idle
one.

So we wrap its handshake, and see each connection open, carry data and close. We ping only a link that has been quiet:
for 2 s in a set of up to 80, rising to 7.5 s at 300. Without an answer it is dropped 3 s later. A peer that comes back
from a power cut need not wait for that. Its new handshake makes us ping the old connection at once, and its machine
resets that connection. We have not staged that case. The price is that, among 300, a silent peer counts as connected
for up to 11 s. That does not affect the skipping of leaders or the choice of collectors, which go by signatures.

The same wrapper ended our polling of who is connected, which had run 20 times a second. When many validators are
absent, each is dialed less often, down to once in 4 s. A starting node's first turn is longer, so that a busy core can
get through its queue. Both settings are reasoned.

## Other settings that matter (reasoned)

Blocks are fetched only from connected validators. The library would pick among all of them. With a third absent, every
third fetch would then wait for a timeout, and a joiner's first vote waits for its first fetch.
