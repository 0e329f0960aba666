# Polls without seats

**Decision.** Each validator decides by a private lottery whether it polls for others. A node that is running out of lease asks more relays, and never the whole set. A poll's places are shared by origin.
**Figure.** Three attacks made honest nodes refuse 3%, 63% and 18% of queries on real processes, and now none. In a simulation of 300 validators and 700 followers, 7,998 of 8,000 runs met the limits, and the other two missed one by 0.04 s at most.
Code: `crates/chain/src/poll/`. The protocol is in [network.md](../docs/network.md#being-current).

## The problem

Every answer rests on a *poll*: the signed word of [a quorum](quorum-polls.md) that nothing newer is final. It gives a *lease* of 3.5 s. Were 1,000 nodes to ask 300 validators themselves, that would be
240,000 calls a second. So a few *aggregators* ask, on the hash of many nonces, and other nodes get the signatures through *relays*.

At `db2b322` the aggregators were 16 fixed places in the order of the keys, and a node judged them by counting its misses. An audit showed that 16 validators, far fewer than f = 99, could hold all the places and hang.
Worse, they could answer truly but just as the lease ended, which reset the count. And one stranger could take all 256 places for callers at a follower's only peer.

## Options

Only the last was built. The others were turned down by reasoning.

| Option | Why not |
|---|---|
| Ignore late answers, and fall back to asking directly | It cured the audit's test. But 16 validators could still make every node ask the whole set |
| One ranking for all, drawn from a recent block | Its leader can grind it, a joiner does not know it yet, and a halted chain never changes it. Whoever sees it hangs its first 99, and callers that search that far make a hundred aggregators |
| Seats that rotate with the wall clock | Known ahead, so keys can be ground for a chosen hour |
| Every node asks validators at random, and any of them aggregates | Nobody can deny that, but all 300 would aggregate |
| One aggregator collects all nonces and sends everyone the result | No search is needed, but it uploads 8 MB for each poll |
| **A private lottery. An aggregator becomes known by asking for words** | |

The usual way to make a draw fair is to make it provable. Here it need not be. A liar that claims to aggregate displaces nobody, so there is nothing to grind for, and about 8 honest aggregators exist whatever the liars do.
The cost is that a validator may know of 107 aggregators, of which 99 lie. So when its lease runs short it asks a *third* of them in each step, and not a fixed number. Three steps cover them all.
A call to a liar is cheap, and the liars can cause no more of them than they make themselves.

Followers hear from no aggregator. They ask the validators that they are connected to anyway, which spreads their 700 replies over the whole set, and adds a hop.

## The simulation

`poll/simulation/` runs the real schedule, lottery and queue for 300 validators and 700 followers. Round trips are up to 150 ms, uplinks have 100 Mbit/s, and a new connection costs a round trip. It has no CPU time, signatures or blocks.
The colluders are the 99 validators that were asked most, every aggregator among them. They give no word, so each quorum needs every honest validator. The figures cover 20 s, from 5 s after the fault.
Halfway through, an honest validator is wiped. A query counts as refused if the node has no lease within 750 ms.

These are the figures of `b68a02a`, each as median and worst. The last four rows are beyond what is promised, and have 100 seeds each. The others have 1,000.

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

The limits are 0.1% refused, and a first lease within 3 s, which leaves two views for duty within 5 s. The hunts go on through the measured time, so they are harsher than one fault.
A late network makes 2.5 times the calls of a healthy one at the median. Two seeds of each attack run with the tests.

## On real processes

One machine with 32 cores, at a load average of 60 to 140. The old node had one gauge added, so that the lab could find its aggregators. It ran once, with the seed `audit`, which gives the liars all 16 seats.
The figures for the new node are of one run each at `a3487d3`, on a separate machine of 8 cores, with another seed.

| `scenarios/attacks/` | Refused, `db2b322` | Now | Slowest time to duty, `db2b322` | Now |
|---|--:|--:|--:|--:|
| `polls-hung`: 16 of 49 hang, every aggregator among them | 3.4% | 0 | 89 s | 2.9 s |
| `polls-late`: 16 of 49 answer one poll in three, after 3.3 s | 63% | 0 | never | 3.0 s |
| `polls-one-peer`: a stranger takes the places | 18%, all at the one follower | 0 | 56 s | 1.7 s |

The old node's slowest were followers. Its wiped validator reached duty in 3.0 to 3.2 s in these runs, though in the audit's runs of the first attack it never did.

**A joiner's first poll.** `time_for_a_herd_to_be_current` has 100 validators in one process. These are the slowest times until current in three runs each, at a load average of 70 to 80:

| | `db2b322` | Now |
|---|---|---|
| 33 blank validators | 0.54, 0.55, 0.63 s | 0.44, 0.48, 0.50 s |
| 100 followers | 0.61, 0.70, 2.00 s | 0.67, 0.73, 1.10 s |

A joiner knows no aggregator, so its first poll passes two relays, and each may wait 500 ms for its next step. Asking 4 peers took 0.60 s at the median in the simulation, and asking all 16 that it dials anyway takes 0.3 s. Followers are probably about 0.1 s slower than before.

**At full size, polls alone.** We ran 300 validators and some followers on real sockets, 16 to 50 nodes to a process, with no consensus. The machine's load average was 60 to 250, so these runs show behaviour under overload more than cost. Each was made once.

| | Share of the time that nodes were not current, in the last 15 s |
|---|---|
| 300 followers, and everyone is paused for 8 s. `db2b322` | 100%. It never recovered, and held 350,000 sockets |
| The same at `f693b19`; at `3614cd6` | 0.1%; 1 to 3%. Up to 170,000 sockets |
| No pause, at `f693b19`: 300 followers; 100; 700, twice | 0; **69 to 99%**; **100%** |
| No pause, at `3614cd6`: 700 followers | **21 to 56%** |

So a machine that is short of CPU can still keep such a network from being current, and these runs cannot separate the design from the machine. While all was well a validator spent 8 to 12 ms of CPU a second, aggregators included, and a follower 4 to 6.
The audit measured 7 ms for the old design with 100 followers, and 30 for its aggregators.

## What we got wrong on the way

- **Liars emptied the office by crowding it.** Aggregators gave up early when they saw too many others, and losers did not draw any sooner. So 99 false claims left no honest aggregator. A crowd now shortens every term alike.
- **One guess cost a second.** A validator with no relay that had been on time asked one at random, a liar nine times in ten, and its followers' leases ran out meanwhile. With both faults, 4 of 10 seeds missed the limit under late answers, and 2.4% of queries had to wait.
  Preferring relays that had been on time did not help by itself (3 of 30). Now a node that would have to guess hedges at once.
- **A true answer can be useless to the next node.** A liar could pad it with levels up to the limit, or leave out the caller's own word, so that it served the caller and none of that node's followers. We found both by reading. A relay now
  counts only the words in the answer, and goes on asking until it has one that it can pass on.
- **An aggregator without a lease drew again after 2 s.** On a starved machine that was less than it needed to dial the set, so it threw its connections away as they became useful. That is our reading of the runs that collapsed above, which the simulation could not show.
  Now only losers draw sooner, and less often as the lapse goes on. On a halted network that cut new connections from 1,170 a second to about 480, and raised calls from 11,000 to about 16,000.

## A late block

Leases once ran from a block's timestamp, so one late block made many nodes refuse together. The schedule knows nothing of blocks. In `polls-hung` the chain stood still for 3 s and no query was refused.
On separate machines, gaps of 3.3 s (16 validators, `b68a02a`) and 4.9 s (60 validators, `12bd006`) had 0.00% of queries refused. One of 7.9 s in `rough` had 0.52%.
A node that cannot *fetch* a block which the validators call final still refuses after 2 to 3.5 s, as the promise of freshness requires.

## What remains

- An attacker that can hang any validator within 200 ms of its first poll, faster than it can serve anyone, causes refusals until it has used up its f.
- Callers keep to the relay that answered first, so the load is uneven. The busiest aggregator sends about 1.3 MB a second, where an equal share is 0.6, and 2.3 MB after a third has hung.
- A stranger with 256 addresses can still take every place at one relay, and false replies cost signature checks. [SECURITY.md](../SECURITY.md#known-limits) has both.
- Liars that are prompt at first and stall later are in the simulation only.
