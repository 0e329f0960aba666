# One key in two processes, and failover

- **Decision.** A process signs only while it holds so many of its key's connections that no other can have a quorum. Processes with one key also find each other, warn, and all but one leave the mesh. A standby is such a process that waits to be promoted.
- **Main figure.** A primary and its standby signed against each other in 8 views within a minute. Fifty failovers among kills, pauses and returning primaries now had no conflicting vote, and a promotion took 0.2 to 4.2 s.
- **Status.** Current. [Liars and some partitions](#what-is-left) can still make two such processes conflict.

Code: `crates/safety/src/tenure.rs` is the rule, and `crates/node/src/standby.rs` the rest.

## The problem

[The fence](double-signing.md) keeps a process from contradicting what was signed before its start. It assumed that no other process with the key, a *twin*, runs after that.
But an operator who has a fast join tries it for failover. A standby with a copy of the key looked harmless, since peers keep one connection to a key, and it got none. Then the primary crashed, the standby
took over, and the service manager brought the primary back. Each peer that restarted went to whichever twin called it first, and both had an open fence. Nothing in any log named the key.

A plain takeover was wrong too, in 6 of 32 trials: the standby's fence spoke of its own start, long before.

## The rule: tenure

That a peer keeps one connection to a key is nearly a lock already. It lacked three things.

1. **A threshold.** A process gains *tenure* with a quorum of connections, itself counted, and keeps it while it hears from f + 1 others. A quorum leaves only f others, so two never have it at once.
2. **A fence that starts with the tenure.** Each answer to the fence says whether an earlier connection with that key has ended since the moment asked about. Such a peer does not count towards tenure.
   If it is needed, the process forgets all claims and asks about the present. After an ordinary restart the old connections ended before the start, so that costs no round trip.
3. **Knowing that a connection has ended.** A peer hangs up only after a question has gone unanswered for 3 s, and a process stops counting a connection that has been silent for 3 s. After a pause of its own of 1 s
   it counts none, until the peer has answered a new question. That is checked at each signature, since the sockets hold messages from before the hang-up.

Liars cannot keep a validator from signing. The honest are a quorum, and a process begins again at most once in 3 s. After that it needs no peer's word that it was alone, since its connections are older than the moment that it asks about.

## Finding the twin

Tenure alone is silent, and twins can split the peers so that neither signs. So each process leaves [a signed note](../network/state-sockets.md#the-messages-of-the-small-services-at-fae65c84) with four other validators every second. One that learns of a twin which is
signing, or was until the chain halted, leaves the mesh. Only the key's signature on a nonce of the last 3 s counts.

`promote` is then no more than an ordinary start of consensus that falls back to the standby if it meets such a twin. The request is a file in `data/`, so the file system decides who may make it.

## Options

We only reasoned about these, unless a row has a figure.

| Option | Why not |
|---|---|
| Listen for some blocks before the first vote | It slows every join, and does nothing for a primary that wakes from a pause |
| Stop on finding the own key in a certificate | It comes after the double vote. A certificate leaves out a third, and a process with no connections has no fence to compare with |
| Believe peers that say that the key is in use | f liars, or one honest peer with a dead connection, would keep a validator out |
| Always ask about the moment of gaining a quorum | Simpler, but asking about the present [cost 0.6 s of a join](double-signing.md#measured) |
| Keep tenure only with a whole quorum | It would bear f - 1 liars. But with 201 of 300 up, any one of 20,100 connections that broke would halt the chain |
| Call the address that the set has for the key | Twins advertise the same address, and each takes it for its own |
| Promote through the API, with a signature | One more route that strangers can reach, for a command that runs on the same machine |

## Measured

Four validators on loopback, on three cores that another network shared, at 100 transfers a second. In each failover one other validator is killed and restarted as the primary returns. The time is from the fault until `promote` has returned, and the node votes.

    KESTREL_FAILOVERS=50 cargo test -p kestrel-cli --all-features --test cli twins::failovers -- --nocapture

| The primary | Failovers | Promotion |
|---|--:|---|
| is killed, and returns | 10 | 0.2 to 0.8 s |
| is stopped, and returns wiped | 10 | 0.2 to 0.8 s |
| is paused, and resumes | 10 | 3.4 to 4.2 s |
| is killed or paused, and returns during the promotion | 20 | either may win |

The key signed 206 votes in 145 blocks, and none against another. The case from the top of this page now has no view in which both signed, and the second process warned 1.5 s after its start.

Six more failovers, by hand, dropped what the primary of five validators sent: three times all of it, and three times all but its calls to one peer's mesh port. Each promotion took 3.5 to 4.6 s. The primary
stood aside within 2 s of the healing, and no view had votes of both.

The rule does not slow a start that we could measure. One validator of seven on loopback was killed and started 70 times, beside a network of `385e602`. These are the medians of the time to its first `notarize`.
Single starts range from 0.3 to 2.1 s with the phase of the block, and we did not repeat this over a slow link.

| | `385e602` | With tenure |
|---|--:|--:|
| Restarted, 35 times | 1.47 s | 1.38 s |
| Wiped, 35 times | 1.54 s | 1.31 s |
| A first run, 12 times each | 1.29 and 1.19 s | 1.26 and 1.41 s |

## The model check, and what we got wrong

`crates/safety/tests/twins.rs` drives the real tenure and fence of two processes and three peers. With up to three hang-ups, pauses and restarts in four views, none of 32 million states has a conflict. That takes two minutes, so the tests
run three faults in two views, and two in four. It finds a conflict without the second or the third part of the rule.

It also found one in our first version. A primary resumed from a pause, regained tenure from two peers, and then counted a third connection again, which that peer had ended during the pause. Now each connection must answer for itself.

At first a process without tenure signed nothing at all. So when two validators of four were left, neither timed its view out, which two tests of damaged votes noticed. It may now sign a `nullify` in the view in which it lost
tenure, since no successor can sign a `finalize` there. The search of 32 million states came before that change, and the two smaller ones after it.

Three more runs of the fifty failovers, on a crowded machine, had no conflict either, but showed two faults:

- One promotion after a pause took 18.7 s. The likely cause is that a peer refused the standby while its own call to the hung primary waited for an answer. It now gives up such a call after a second.
  Five promotions 7 to 11 s after a pause took 0.7 to 5.3 s before that change, and 0.7 to 1.3 s after it. One that followed a pause at once has still taken 7.3 s since.
- A promoted standby lost its quorum for a moment, just as the primary resumed. Both had been signing, and chance decided for the primary.
  Ranking them by the view in which each last *could* sign failed too, probably since a resumed process believes that for a moment. Now the one that did sign in the later view stays.

With both changes, fifty more failovers had no conflict among 284 votes, and their promotions took 0.3 to 4.1 s.

A peer used to hold a new call for 1 s while it tried the old connection. By our arithmetic a standby's three quick calls could then all end just before the 3 s were up, and the next could come five seconds later. It now holds a call for 2 s.

That change left a fault. A peer dials no key whose call it holds, but it kept to that for only 1 s. So on hanging up it could dial the paused primary, and its transport then refused the standby's call and the next.
It now waits for as long as it holds the call, and a second more. We paused the primary of four idle validators on three busy cores, and promoted 0 to 3 s later. The builds ran one after the other:

| | Promotions | Over 4.2 s | Over 5 s | Worst |
|---|--:|--:|--:|--:|
| Before | 36 | 9 | 3 | 6.6 s |
| After | 36 | 0 | 0 | 4.2 s |

By reading, a later promotion can still be slow, if all three of its quick calls come in the first second of a peer's own dial.

Two more errors showed only on real processes, and both took a standby for the validator.

- A standby that had started before its key was added attested like a validator that knows its own votes. Three validators of five then passed for a quorum. Its attestations are now always provisional.
- An old primary that came back as a standby answered calls in the validator's name. So the margin was 1 and `safe-to-stop` passed, and after that stop two of the three validators left refused all queries. The state port now counts as closed until the address leads to the process that signs.

## What is left

Twins count as one faulty validator, so none of these forks the chain within the assumptions. The model shows the first two.
Later fixes closed [most of the first](../bugs/consensus/bug-liars-gave-leases-to-both-twins.md), [the second](../bugs/consensus/bug-twin-passed-for-a-restart.md) and [the third](../bugs/consensus/bug-restarted-peer-forgot-its-lease.md).

- **Liars** can keep a connection to each twin, or hide an earlier one.
- **A reset that only the peers see,** just as a second process starts. Other cuts are covered by [leases](../bugs/consensus/bug-one-way-cut-between-twins.md), which have replaced the third part of the rule.
- **A peer that has restarted** does not know whom it was connected to. That makes a process begin again, but not in its first 10 s, or 99 validators that join together would all ask twice. A conflict then needs a twin that was signing through such peers alone.
- A twin that takes over has forgotten votes, so [the fence's exception](double-signing.md#the-rule) applies to it.

## The rule in detail, at `fae65c84`

A validator keeps one connection to each key. A process begins to sign only once it is connected to a quorum, and goes on while it
has a *lease* from f + 1 others, or from 2f once it has heard of a twin: an answer to a question of the last 4 s. Until a little after that, they answer no other process with that key.
So of two processes with one key, [only one signs](one-key-twice.md). If its peers may have been
connected to another process, as during a pause, it asks anew what has been signed.

A restart in the same home waits for no lease. But a validator forgets those that it gave, so for its first 5.25 s it
[helps nobody to begin signing](../bugs/consensus/bug-restarted-peer-forgot-its-lease.md). A halted chain that needs it waits for that long.
Until an epoch after the switch to protocol 3, that is 12.1 s among 300, since `728ee5cb` [counts on longer leases](leases-of-one-length.md).

Such processes also [find each other](../network/state-sockets.md#the-messages-of-the-small-services-at-fae65c84), and both then raise `key_in_use_elsewhere`. The one that was not signing leaves the mesh. It comes
back 3 s after the other has ended, unless it is [a standby](../../docs/runbook.md#keep-a-standby) or has a lower [term](../../docs/consensus.md#terms). One that has been unable to sign for 8 s gives way too, unless it is on the mesh and the chain has halted. If enough others are signing, it then does so after half a minute.

Once a second, each process with a validator's key leaves a note with the next four members of the set, and gets those of
other processes with that key. A note is JSON: the `key`, a `beat` (the process's random name and its age), its `stance`, and the
beats that it last `heard`. The mesh key signs the chain id and the note, under `kestrel/twin/v1`. A process believes a note only if it
repeats one of its own beats of the last 3 s. So the four can hide a twin, but cannot invent one. Beside the note goes its sender's signed [`term`](../../docs/consensus.md#terms), in hex.
