# Peers that lure

- **Decision.** A joiner treats a peer's claim to be idle as no better than the median claim. It splits a large
  *witness* (the state that one block needs) among at least three peers. If the witness is slow, it asks a fresh peer
  for one part at a time, and compares.
- **Main figure.** Among 15 busy servers, one peer that sent only correct data slowed the median witness of 30,000 keys
  from 227 to 1,116 ms. It now takes 227 ms, and 312 ms if the five nearest peers all try it (simulated).
- **Status.** Current. [Many such peers can still make votes late](#what-remains).

## How it came about

Two rules were each sound among honest peers. To spread the load of many joiners, every reply says how much its server
is sending, and a joiner counts a peer as 20 ms farther away for each MB a second. And a late request is *hedged*, which
means repeated to another peer. It is late after two round trips, plus 50 ms, plus 30 µs for each key of the whole
witness, since all parts (*stripes*) of a witness share one link.

With honest servers at 30 MB a second, a peer that claims to send nothing looks 600 ms nearer than any other, and gets
the whole witness. There is a second rule for hedging, *the rule of the half*: a stripe is late once half of the others
have arrived. With only one peer, it never applies. At 30,000 keys the first rule waits 950 ms plus two round trips, so
the peer can reply just before that. It is never late, and never blamed. The audit that found this measured 1,202 ms,
with a peer that waited a little longer than ours.

**Why the tests missed it.** Every lying server in the tests spoiled its data or was plainly late. None lied in the
fields beside the data. Their blocks had 800 keys, for which the wait before hedging is short.

## The options

We ran the real syncer and server on a simulated network. It had 15 honest servers 50, 100 and 150 ms away, a link of 1
Gbit/s, 2 million leaves, and 20 blocks of 30,000 keys. Each cell has the median and the longest time in ms from the
proposal until the witness is complete. Of that, 150 ms are the delivery of the block itself. Without liars, every
column is 227. The three remedies are explained below the table.

| | One liar, 100 ms away | One, 1 ms away, with no herd | Five, 100 ms away | Five, 1 ms away |
|---|--:|--:|--:|--:|
| `487d791` | 1,116; 1,118 | 227; 1,067 | 1,116; 1,118 | 1,067; 1,069 |
| The median | 227; 227 | 227; 1,067 | 227; 227 | 1,067; 1,069 |
| The median, and three peers | 227; 227 | 227; 1,067 | 227; 227 | 1,067; 1,069 |
| Three peers, and the race | 227; 553 | 227; 553 | 409; 553 | 309; 553 |
| The median, and the race | 227; 227 | 227; 553 | 227; 227 | 312; 553 |
| **All three** | 227; 227 | 227; 553 | 227; 227 | 312; 553 |

    cargo test --release -p kestrel-sync --test sim lure -- --ignored --nocapture

**The median** cancels the lie, but a peer that really is the nearest needs no lie. The median is taken separately for
complete and incomplete peers, since joiners really do serve less. A claim above the median still counts. That is all
that is needed to spread the load, because it steers requests away from busy servers.

**Hedging by the vote's deadline** was the obvious remedy, and we rejected it by reasoning. On a link of 100 Mbit/s, the
same witness takes 692 ms from honest peers. Asking for all of it again halfway would make it late. A joiner cannot see
a reply's progress, so it cannot tell a full link from a peer that is waiting.

**The race** tells them apart, for a sixteenth of the bytes. The joiner asks a second peer for one stripe. If that call
takes less time than the first call has already had, the link has room, and all calls of that age are hedged at once. On
the slow link the witness still takes 692 ms. The first form raced only the last stripe, once. A liar could have
delivered just that one, so the stripe is now drawn at random, and the race is repeated every 125 ms. The table's middle
rows are from the first form, and the last row is the same with both forms.

**Using three peers** adds nothing in this table, which surprised us. A joiner assumes that its first block has 6,000
keys, and that is the only block in which a single nearby liar gets everything. We kept the rule against a liar that
spaces out its replies to win the races. With at most a third of the stripes, it is caught by the rule of the half. That
is reasoned, and not tested.

Witnesses of up to 8,192 keys are requested as before. They are hedged after at most 300 ms plus two round trips.

## On real processes

    cargo build --release --features adversary
    target/release/kestrel-lab run scenarios/attacks/lure.toml --out out/lure

The scenario has five validators, and blocks of about 30,000 keys. The liar is 1 ms from the joiner, and three honest
servers are 50 ms away. A flood of requests imitates other joiners, and makes the honest servers report that they are
busy. The nodes were not pinned, and the shared machine of 32 cores was overloaded in all runs but the last. Two runs
used a variant of the liar, which sets its delay by the number of keys that it was itself asked for. We did not keep
that variant, because five such liars do no harm even under the old rule.

| Rule | Liar | Load average | Duty | Votes on time | Median vote |
|---|---|--:|--:|--:|--:|
| Old | variant | 14 to 36 | never | 20% of 99 | 1,421 ms |
| New | as committed | 36 to 55 | 2.16 s | 98 of 98 | 366 ms |
| New | variant | 47 to 55 | **12.03 s, a miss** | 90 of 90 from then on | 304 ms |
| New, at `1016c8a`, with the new store | as committed | 16 to 26 | 2.03 s | 98 of 98 | 213 ms |

In the third run one vote, ten seconds in, took 1,224 ms. An honest full validator took 1,061 ms for the same block, so
the machine's load is the likely cause, but we have not shown that. We did not run the variant again, so its miss is
unexplained. One more run with the new rule was cut short when the machine ran out of memory, and 2 of its 5 votes were
late. We also did not run the old rule against the liar as committed, so only the simulation shows that this liar
defeats it.

**A wrong guess.** The scenario first had one or two joiners and no flood. The old rule passed it too, with 100% of
votes on time in four runs. Two joiners do not make servers busy, so the lie seems to win too few requests. And a liar
that has only a part of the witness is caught by the rule of the half.

## What remains

- **Many liars made votes late.** Twenty that are 1 ms away, beside 15 honest peers, get every stripe and every
  race, and each witness takes 1.03 s. With twelve the slowest took 537 ms. [Racing against a peer drawn at random](../bugs/joining/bug-many-near-peers-won-every-race.md)
  has since cured all but the first few.
- **So do a few on a slow link.** At 100 Mbit/s five liars made 4 witnesses of 12 take over a second, against 0.54 s
  without them. There half of the vote's second goes to the bytes alone, so little is left for finding a liar out and
  asking again. Both figures are [simulated](../clients/attacking-the-mends.md#what-remains), and the promise now names these
  limits.
- A race on a full link costs a sixteenth more bytes every 125 ms. The simulated link is first in, first out, so it
  hides what that costs under TCP.
- A liar can still slow each witness by half, which is just within the rule of the half.
