# Polls without seats

- **Decision.** Each validator decides by a private lottery whether it checks the newest block on behalf of other nodes.
  There are no fixed roles for an attacker to take. A node whose evidence is running out asks more peers, but never the
  whole set.
- **Main figure.** Three attacks made honest nodes refuse 3%, 63% and 18% of queries on real processes, and now they
  refuse none. In a simulation of 1,000 nodes, 7,998 of 8,000 runs met the limits. [The cause of the other
  two](#aggregators-came-in-waves) has since been removed.
- **Status.** Current. It replaced the 16 fixed aggregators of [the first design](current-without-a-clock.md).

Code: `crates/chain/src/poll/`. The protocol is in [network.md](../../docs/network.md#being-current).

## The problem

Every answer depends on a *poll*, in which [a quorum](quorum-polls.md) of validators sign the node's nonce to say that
nothing newer is final. We call each such signed statement a *word*. A poll gives the node a *lease* of 3.5 s, during
which it is *current* and may answer. If 1,000 nodes asked 300 validators themselves, that would take 240,000 calls a
second. So a few *aggregators* ask with the hash of many nonces, and other nodes get the signatures through peers that
act as *relays*.

At `db2b322`, the aggregators were 16 fixed positions in the order of the keys, and a node judged them by counting its
failed polls. An audit showed that 16 validators, far fewer than the f = 99 that may be faulty, could hold all those
positions and hang. Worse, they could answer correctly but just as the lease ended, which reset the count. And one
stranger could take all 256 places for callers at a follower's only peer. Those places are now shared by address.

## Options

Only the last was built. The others were turned down by reasoning.

| Option | Why not |
|---|---|
| Ignore late answers, and fall back to asking directly | It cured the audit's test. But 16 validators could still make every node ask the whole set |
| One ranking for all, drawn from a recent block | Its leader can grind it, a joiner does not know it yet, and a halted chain never changes it. Whoever sees it hangs its first 99, and callers that search that far make a hundred aggregators |
| Seats that rotate with the wall clock | Known ahead, so keys can be ground for a chosen hour |
| Every node asks validators at random, and any of them aggregates | Nobody can deny that, but all 300 would aggregate |
| One aggregator collects all nonces and sends everyone the result | No search is needed, but it uploads 8 MB for each poll |
| **A private lottery. An aggregator becomes known when it asks validators to sign** | Chosen |

The usual way to make a lottery fair is to make its result provable. Here that is not needed. A liar that claims to be
an aggregator displaces nobody, so it gains nothing by cheating. About 8 honest aggregators exist whatever the liars do.

The cost is that a validator may know of 107 aggregators, of which 99 lie. So when its lease runs short, it asks a
*third* of them in each step, and not a fixed number. Three steps cover them all. A call to a liar is cheap, and the
liars cannot cause more calls than they make themselves.

No aggregator calls a follower, so followers do not learn who the aggregators are. They ask the validators that they are
connected to anyway. That spreads their 700 replies over the whole set, and adds a hop.

## The simulation

`poll/simulation/` runs the real schedule, lottery and queue for 300 validators and 700 followers. Round trips are up to
150 ms, uplinks have 100 Mbit/s, and a new connection costs a round trip. It has no CPU time, signatures or blocks.

The colluding attackers are the 99 validators that were asked most, including every aggregator. They sign nothing, so
each quorum needs every honest validator. The figures cover 20 s, starting 5 s after the attack begins. Halfway through,
an honest validator is wiped. A query counts as refused if the node has no lease within 750 ms.

These are the figures of `b68a02a`, each as median and worst. The last four rows are beyond what is promised, and have
100 seeds each. The others have 1,000.

| Attack | Seeds that miss a limit | Refused, % | First lease of the wiped validator, s | Calls a second |
|---|--:|--:|--:|--:|
| None | 0 | 0, 0 | 0.30, 0.61 | 8,100, 14,600 |
| The colluders hang | 0 | 0, 0 | 0.44, 0.87 | 5,000, 7,600 |
| They answer late | 0 | 0, 0.082 | 0.46, 0.94 | 8,600, 11,100 |
| They lure callers | 0 | 0, 0 | 0.17, 0.23 | 6,600, 10,400 |
| They answer and stall by turns | 0 | 0, 0.001 | 0.47, 1.02 | 8,700, 11,600 |
| They pad their answers | 0 | 0, 0 | 0.17, 0.22 | 8,500, 11,600 |
| A stranger floods the one peer of 50 followers | 0 | 0, 0 | 0.31, 0.57 | 8,200, 14,600 |
| A hunt: each aggregator hangs 1 s after its first poll | **2** (seeds 571 and 753) | 0, 0.067 | 0.54, **3.04** | 8,500, 9,400 |
| The same after 200 ms | **14** | 0.010, **3.3** | 1.47, none in one run, where the hunt hung that validator itself | 8,900, 9,200 |
| Round trips take 4 times as long | 0 | 0, 0 | 0.90, 1.29 | 11,100, 16,400 |
| Round trips take 10 times as long | 0 | 0, 0 | 1.72, 2.30 | 20,200, 26,400 |
| 100 validators hang, so that no poll can succeed | 100 | 100, 100 | none | 16,500, 20,000 |

The limits are 0.1% of queries refused, and a first lease within 3 s. That leaves two views for the validator to be on
duty within 5 s. The hunts continue through the measured time, so they are harsher than a single fault. A slow network
makes 2.5 times the calls of a healthy one at the median. The test suite runs two seeds of each attack.

## On real processes

The old build ran once, on one machine with 32 cores, at a load average of 60 to 140. We added one metric to it, so that
the lab could find its aggregators. It used the seed `audit`, which gives the liars all 16 positions. The new build
(`a3487d3`) ran once for each row, on a separate machine of 8 cores, with another seed.

| `scenarios/attacks/` | Refused, `db2b322` | Now | Slowest time to duty, `db2b322` | Now |
|---|--:|--:|--:|--:|
| `polls-hung`: 16 of 49 hang, every aggregator among them | 3.4% | 0 | 89 s | 2.9 s |
| `polls-late`: 16 of 49 answer one poll in three, after 3.3 s | 63% | 0 | never | 3.0 s |
| `polls-one-peer`: a stranger takes the places | 18%, all at the one follower | 0 | 56 s | 1.7 s |

With the old build, the slowest nodes were followers. Its wiped validator reached duty in 3.0 to 3.2 s in these runs,
although it never did in the audit's runs of the first attack.

**A joiner's first poll.** `time_for_a_herd_to_be_current` has 100 validators in one process. These are the slowest
times until current in three runs each, at a load average of 70 to 80:

| | `db2b322` | Now |
|---|---|---|
| 33 blank validators | 0.54, 0.55, 0.63 s | 0.44, 0.48, 0.50 s |
| 100 followers | 0.61, 0.70, 2.00 s | 0.67, 0.73, 1.10 s |

A joiner knows no aggregator, so its first poll passes through two relays, and each may wait 500 ms for its next step.
In the simulation, asking 4 peers took 0.60 s at the median. Asking all 16 peers that it dials anyway takes 0.3 s.
Followers are probably about 0.1 s slower than before.

**At full size, polls alone.** We ran 300 validators and some followers on real sockets, 16 to 50 nodes to a process,
with no consensus. The machine's load average was 60 to 250, so these runs show behaviour under overload more than cost.
Each was made once.

| | Share of the time that nodes were not current, in the last 15 s |
|---|---|
| 300 followers, and everyone is paused for 8 s. `db2b322` | 100%. It never recovered, and held 350,000 sockets |
| The same at `f693b19`; at `3614cd6` | 0.1%; 1 to 3%. Up to 170,000 sockets |
| No pause, at `f693b19`: 300 followers; 100; 700, twice | 0; **69 to 99%**; **100%** |
| No pause, at `3614cd6`: 700 followers | **21 to 56%** |

So a machine that is short of CPU can still keep such a network from being current, and these runs cannot separate the
design from the machine. While all was well, a validator spent 8 to 12 ms of CPU a second, aggregators included, and a
follower spent 4 to 6 ms. For the old design with 100 followers, the audit had measured 7 ms, and 30 ms on its
aggregators.

## What we got wrong on the way

- **Liars could drive out the honest aggregators by posing as many.** An aggregator gave up its role early when it saw
  too many others, but those who had lost the lottery did not draw again any sooner. So 99 false claims left no honest
  aggregator. Too many aggregators now shorten the time until the next draw for winners and losers alike.
- **One guess cost a second.** A validator that knew no punctual relay asked one at random, which was a liar nine times
  in ten. Its followers' leases ran out meanwhile. With both of these faults, 4 of 10 seeds missed the limit under late
  answers, and 2.4% of queries had to wait. Preferring punctual relays did not help by itself (3 of 30 seeds missed).
  Now a node that would have to guess asks several relays at once.
- **A true answer can be useless to the next node.** A liar could pad an answer with levels of hashed nonces up to the
  limit, or leave out the caller's own signature. The answer then served the caller, but none of the caller's followers.
  We found both by reading. A relay now counts only the signatures in the answer, and goes on asking until it has an
  answer that it can pass on.
- **An aggregator without a lease drew again after 2 s.** On a starved machine it needed longer than that to dial the
  set, so it threw its connections away just as they became useful. We think that this caused the collapsed runs above,
  which the simulation could not show. Now only the lottery's losers draw sooner, and less often the longer they have
  had no lease. On a halted network, that cut new connections from 1,170 a second to about 480, and raised calls from
  11,000 to about 16,000.

## A late block

Leases once ran from a block's timestamp, so one late block made many nodes refuse queries at once. Polls now take no
account of blocks. In `polls-hung`, the chain stood still for 3 s and no query was refused. On separate machines, 0.00%
of queries were refused across gaps between blocks of 3.3 s (16 validators, `b68a02a`) and 4.9 s (60 validators,
`12bd006`). Across a gap of 7.9 s in the scenario `rough`, 0.52% were refused.

A node that cannot *fetch* a block that the validators call final still refuses after 2 to 3.5 s, as the promise of
fresh answers requires.

## Aggregators came in waves

The two seeds that missed a limit had one cause. A validator drew again only when its own lease ran short. All leases
come from the same few polls, so all validators drew within half a second. The hunt hung that wave a second later, and
then nobody drew for over 2 s, although every validator's calls were going unanswered. In both seeds the wiped validator
started just as a wave ended. The slowest tenth of all seeds took 2.7 s or more, so those two were no freak.

Now a validator also draws again when its polls have had no success for 1.5 s, whatever its lease.

| A validator draws again | First lease under the hunt, s: median, worst | Calls a second when round trips take 10 times as long, median |
|---|--:|--:|
| when its lease is short (before; 180 and 12 seeds) | 0.54, 2.95 | 18,700 |
| also when any call has been open for 1.5 s (the same seeds) | 0.59, 2.13 | 27,100 |
| the same after 1 s | 0.64, 1.90 | 33,700 |
| **also when no call has succeeded for 1.5 s** (1,000 and 100 seeds) | 0.62, 2.18 | 21,700 |

On a slow network every call is late but calls keep succeeding, so only the last rule leaves it alone.

**That was not enough.** Seed 717 then refused 0.29% of queries, because one draw had no winner at all, and the next
came 2 s later. That happens about once in 8,000 draws. A loser whose polls stall now draws again after 1 s while it
still has a lease. It keeps to 2 s once the lease has ended, as at a start, when more aggregators would only add to the
load. With that, none of seeds 0 to 1,999 misses a limit under the hunt. The worst refuses 0.021% of queries, and the
worst first lease takes 2.14 s. The other seven attacks missed no limit with 1,000 seeds before this last change, and
with 200 to 400 after it.

**A rule that we removed and put back.** A loser also draws sooner when it knows of fewer than 6 aggregators. With 120
seeds, refusals and first leases were the same without that rule. With 1,000, the busiest aggregator sent up to 6.4 MB a
second in place of 3.8. The hunt at 200 ms also missed a limit in 21 seeds of 100 in place of 12. Shorter terms in a
crowd are needed too: without them a halted network made 24,900 calls a second in place of 16,700.

## What remains

- An attacker may be able to hang any validator within 200 ms of its first poll, before it can serve anyone. That causes
  refusals until the attacker has used up its f validators.
- Callers stay with the relay that answered first, so the load is uneven. The busiest aggregator sends about 1.3 MB a
  second, where an equal share is 0.6 MB. After a third of the validators have hung, it sends 2.3 MB.
- A stranger with [about 1,800 addresses](../bugs/chain/bug-256-addresses-took-all-places-for-polls.md) can still take every place at one relay, and false replies cost signature checks.
  [SECURITY.md](../../SECURITY.md#known-limits) lists both.
- Only the simulation has liars that are prompt at first and stall later.
