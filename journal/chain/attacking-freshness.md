# Attacking freshness, the mesh's rates and the mempool's sample

- **Decision.** After a start or a pause, a node needs signatures from a quorum of validators before it answers, where
  f + 1 had been enough. The same hostile review made validators agree on who collects votes, and gave each forwarding
  peer an equal share of a full leader's mempool.
- **Main figure.** One validator with an old disk, cut off with f validators that had been down, gave 152 out-of-date
  answers in one run. It now gives none. 33 joiners among 100 validators may answer as soon as before, after 0.34 s.
- **Status.** Partly replaced. Letting f + 1 suffice for renewals was a mistake, and [every poll now needs a
  quorum](quorum-polls.md). The two weaknesses of aggregators at the end of this entry are [fixed
  too](polls-without-seats.md).

The review attacked [polls](current-without-a-clock.md), [timestamps](../consensus/timestamps.md), [the limits on validators'
messages](../network/mesh-rates.md) and [the mempool's sampling](../mempool/mempool-junk.md). In a *poll*, validators sign a node's nonce to
say that they know of no newer final block. That makes the node *current*, so that it may answer queries, for a *lease*
of 3.5 s. A few *aggregators* poll on behalf of the rest. Up to f validators, just under a third, may be faulty.

Unless the text says otherwise, a run had real processes and the seed `r2`, and was made once. The machine was shared,
with 32 cores and a load average of 20 to 94.

## What worked

### One old disk beside f validators that were down

A random fault run found this. Up to f honest validators may be down and miss any final block. Those f and one more with
an old disk make f + 1, although none of them lies and none has an empty disk. When they were cut off together, they
assured each other and a follower that an old block was the newest. Votes were safe, because a restarted validator asks
a quorum before it votes.

Our argument for f + 1 had been that one of them is honest. But an honest validator can be out of date. No scenario had
combined an old disk, validators that were down, and a partition.

| Signatures that a poll needs | Stale answers in `old-disk-alone` | In `old-disk-paused` |
|---|---|---|
| f + 1 always | **152 stale answers** | Not run |
| A quorum in a process's first poll | None | **440**, from 13 or 14 blocks ago |
| **A quorum, unless the lease ended under 1 s ago** | None | None |

The second row was our first fix. But a process that wakes from `SIGSTOP` has been current before, and is as far behind
as one that has just started. Our first scenario for that case passed by mistake: partitions in the lab add up, and an
earlier one still kept the old disk apart from the other f.

A quorum in every poll would also close the last gap, which is a node that is cut off while it is current. We rejected
that here, because it would double the signatures that every node checks, and a halted chain would answer nothing. We
allowed one second of grace after a lease, since otherwise one late poll among many nodes would make the next polls more
expensive. The lease and that second add up to 4.5 s, within the 5.5 s that the check `catch-up` allows. The quorum also
replaced an older rule, by which a validator counted itself only once it had been current.

Starting nodes must not all ask a quorum themselves, because 100 of 300 would open 30,000 connections. So a node tells
the peer that relays its poll that it needs a quorum. The aggregator then asks the whole set. It waits at most 0.8 s, so
that its own lease never depends on a quorum. We measured this with 100 validators in one process on loopback
(`time_for_a_herd_to_be_current`, two runs each, load average 21):

| Median and slowest time until current | f + 1 | A quorum |
|---|---|---|
| 33 blank validators | 0.35 s, 0.52 s | 0.34 s, 0.53 s |
| 100 followers | 0.50 s, 0.66 s | 0.46 s, 0.65 s |

The table has the worse of the two runs. In `join-1m`, with 10 versions of the state kept and a load average of 94, the
joiner was on duty after 2.85 s before the change and 2.52 s after it. We measured nothing with 300 validators. The rule
has three costs:

- A node that starts or wakes while less than a quorum is up refuses all queries except those with `stale=true`.
  Meanwhile it asks every validator about once a second.
- Any stranger can claim to need a quorum. An aggregator then asks all members twice a second, where it asked a third of
  them, and its callers check twice as many signatures.
- A poll can still miss a block that at most f validators know to be final. To prevent that, validators could report the
  highest block that they have voted to finalize, but polls would then wait for undecided blocks. We did not build it.

### Three blocks behind can be six seconds old

A node could answer from a state up to three blocks behind its newest block, as long as that state had reached the
height at which the node first became current. In a random run (`--seed early2 random-19`), a node was catching up after
its disk had been stuck, just after the chain had stood still for 5 s. It gave 7 answers from a height that had been
superseded 6.1 s before. The bound was in blocks, and the promise is in seconds.

Now the state must have reached the height of some poll from the last 4.5 s, which replaces the earlier condition. A
scenario that blocked a disk and then halted the chain did not show the defect, because the node went on executing. So
the regression test is a unit test, `the_floor_rises_with_time_though_the_chain_has_halted`.

### Nine of 22 missed a nullification

Another random run, with no liar, stood still for 3.5 s after staggered restarts. In a large set, votes go to a few
[collectors](../consensus/collectors.md). Validators that have just started are passed over for that job, so each validator must know
the others' *age*, the time since their start. We found two causes in the record and the code.

First, a validator learnt ages only from the questions that others ask when they start, and nobody asks those after its
first epoch. So a validator that started later took all earlier starters for old, and chose other collectors than they
did. The validators that got its votes did not consider themselves collectors, and passed the certificate to only two
peers. Now the answers to those questions carry the age too. The test
`a_validator_learns_the_ages_of_those_that_started_before_it` fails without that, but only if the epochs are short: our
first form of it passed. An alternative was for whoever assembles a certificate to send it to all. But when votes fall
back to being sent to everyone, everyone would do that.

Once ages were known, a newly started validator led while the others were between 60 and 64.5 s old. One limit had
decided both who is new and who is old enough to do the work instead. Now it is always enough that a third of the set is
a minute old.

Second, nobody answered a repeated timeout vote (`nullify`) for a view that it had already left, so validators that were
left behind waited for the others' next timeout. That can still happen, since choices of collectors can differ through
lost connections or lies. Such a vote is now answered with the newest certificate. Only the choice of that certificate
has a test, and we did not reproduce the stall itself.

### One unit of money passes the sample

The mempool checks a sample of each batch, which exposes senders without funds. But a key with one unit of money can
sign any number of transfers whose nonces never come due, and each looks funded. Behind the sample, the original defect
was still there: each flooding address takes half of the room that is left, and a second copy of a transfer renews its
place. The test had used only one flooding address.

| `junk-funded`: 1,000 honest transfers a second through one follower | Median finality | 99th percentile |
|---|--:|--:|
| 16 addresses, 3 MB a second to the leaders | 2.1 s | 7.3 s |
| **The same, with an equal share for each address** | 1.1 s | 2.4 s |
| One address, 0.5 MB a second to the follower's API. **Not fixed** | 6.4 s | 15.0 s |

A peer may now always hold an equal share, and the newest entry of the largest holder is evicted to make room. The
scenario `junk-peers` is unchanged, at 1.2 s. More attacking addresses still leave an honest peer a smaller share.

At the API, the junk is queued ahead of honest transfers until the mempool reviews it and sets it aside. Any earlier
nonce then brings all of it back. Setting a transfer aside as soon as its nonce has a gap would delay honest payers who
use two nodes. The attacker would also just change to consecutive nonces that overdraw the account. Without fees, we saw
no fix that removes the cause.

## What held

| Attack | Outcome |
|---|---|
| One of four founders, with a clock 40 s fast, is paused before the set grows. The other three are wiped, get clocks 32 s slow, and start cut off with it as it wakes | No stale answer, and no second vote |
| Two wiped validators and three followers are paused 0.12 to 0.3 s after their start, to catch polls under way. They wake 22 blocks later, cut off, with clocks set back to that moment | The same |
| A validator that lies about heads, claims and stamps is cut off with f that wake from a pause, and a follower | The same |
| Seven of 22 withhold pieces and certificates, propose two blocks and lie about their age, at 3,000 transfers a second. Two honest ones are wiped | No validator ever exceeded its rate at another. The chain made 0.68 blocks a second, with a longest gap of 6.4 s |

By reading the code, we found no timestamp that leaves a notarized block without a verdict, and no way to pass the
sample with no money. Nor did we find a way for one validator to use up another's rate limit at a third. We found three
things that cost time, and did not run them:

- Among 300 validators, fetching a block of 1.4 MB uses up a validator's whole burst allowance at the peer that sent it.
  A second fetch right after it pauses that link for 2 s, votes included.
- A stranger can take all 256 places for nonces in each aggregator's poll. Followers then fall back to other peers, and
  to asking validators directly.
- The choice of aggregators follows from the order of the keys, so 16 faulty validators could hold all of those roles,
  with the same effect.
