# Peers that lure

A peer's claim to be idle counts as no less than the median claim. A large witness goes to at least three peers, and if it is slow,
one stripe at a time is raced against a fresh peer. Among 15 busy servers, one peer that sent only right data took the median witness
of 30,000 keys from 227 to 1,116 ms. It is now 227 ms, and 312 ms when the five nearest peers all do it (simulated).

## How it came about

Two rules were each sound among honest peers. To even out a herd, every reply says how much its server sends, and a joiner counts a
peer as 20 ms farther for each MB a second. And a call is hedged after two round trips, 50 ms and 30 µs for each key of the whole
witness, since all its stripes share one link.

With honest servers at 30 MB a second, a peer that claims nothing looks 600 ms nearer than any other, and gets the whole witness. The
second rule for hedging, that a stripe is late once half of the others are in, then never applies. At 30,000 keys the first rule
waits 950 ms and two round trips, so the peer can reply just before it. It is never late, and never blamed. The audit that found this measured
1,202 ms, with a peer that waited a little longer than ours.

**Why the tests missed it.** Every lying server spoiled its data or was plainly late, and none lied in the fields beside the data.
Their blocks had 800 keys, where the patience is short.

## The options

The real syncer and server on a simulated network: 15 honest servers 50, 100 and 150 ms away, a link of 1 Gbit/s, 2 million leaves,
and 20 blocks of 30,000 keys. Each cell is the median and the longest time from the proposal to the witness, in ms, of which 150 are the
block's own spreading. Without liars every column is 227.

| | One liar, 100 ms away | One, 1 ms away, with no herd | Five, 100 ms away | Five, 1 ms away |
|---|--:|--:|--:|--:|
| `487d791` | 1,116; 1,118 | 227; 1,067 | 1,116; 1,118 | 1,067; 1,069 |
| The median | 227; 227 | 227; 1,067 | 227; 227 | 1,067; 1,069 |
| The median, and three peers | 227; 227 | 227; 1,067 | 227; 227 | 1,067; 1,069 |
| Three peers, and the race | 227; 553 | 227; 553 | 409; 553 | 309; 553 |
| The median, and the race | 227; 227 | 227; 553 | 227; 227 | 312; 553 |
| **All three** | 227; 227 | 227; 553 | 227; 227 | 312; 553 |

    cargo test --release -p kestrel-sync --test sim lure -- --ignored --nocapture

**The median** removes the lie, but a peer that really is the nearest needs none. It is taken apart for complete and incomplete peers, since
joiners truly serve less. A claim above it still counts, which is all that a herd needs: busy servers turn requests away.

**Hedging by the vote's deadline** was the obvious remedy, and was rejected by reasoning. On a link of 100 Mbit/s the same witness takes 692 ms from honest peers. To ask for all
of it again halfway would make it late. A joiner cannot see a reply's progress, so it cannot tell a full link from a peer that waits.

**The race** finds that out for a sixteenth of the bytes. If a second call for one stripe takes less than the first one's head start, the link has room,
and all calls as old are hedged at once. On the slow link the witness still takes 692 ms. The first form raced the last stripe, once. A liar could have delivered
just that one, so the stripe is drawn at random and the race is repeated every 125 ms. The table's middle rows are from the first form; the last row is the same with both.

**Three peers** adds nothing in this table, which was a surprise. A joiner takes its first block to have 6,000 keys, and that is the one block in which
a single near liar gets everything. The rule stays for a liar that spaces out its replies to win the races: with at most a third of the stripes, it meets the rule of the half.
That is reasoned, and not tested.

Witnesses of up to 8,192 keys are asked for as before. Their patience is at most 300 ms and two round trips.

## On real processes

    cargo build --release --features adversary
    target/release/kestrel-lab run scenarios/attacks/lure.toml --out out/lure

Five validators and blocks of about 30,000 keys. The liar is 1 ms from the joiner, and three honest servers are 50 ms away. A flood of requests stands for a herd and makes those say that they are busy.
The nodes were not pinned, and the shared machine of 32 cores was overloaded in all runs but the last. Two runs used a variant of the liar, which waits by the keys that it was itself asked for.
It was not kept, because five such liars do no harm even to the old rule.

| Rule | Liar | Load average | Duty | Votes on time | Median vote |
|---|---|--:|--:|--:|--:|
| Old | variant | 14 to 36 | never | 20% of 99 | 1,421 ms |
| New | as committed | 36 to 55 | 2.16 s | 98 of 98 | 366 ms |
| New | variant | 47 to 55 | **12.03 s, a miss** | 90 of 90 from then on | 304 ms |
| New, at `1016c8a`, with the new store | as committed | 16 to 26 | 2.03 s | 98 of 98 | 213 ms |

In the third run one vote, ten seconds in, took 1,224 ms. An honest full validator took 1,061 ms for the same block, so the load is the likely cause, but that is not shown. One more run
with the new rule was cut short when the machine ran out of memory, and 2 of its 5 votes were late. The variant was not run again, so its miss is not explained. Nor was the old rule run against this scenario with the liar as committed, so only the simulation shows that that liar defeats it.

**A wrong guess.** The scenario first had one or two joiners and no flood, and the old rule passed it too: 100% of votes on time, in four runs. Two joiners are no herd, so the lie about demand seems to win too little, and
a liar with only a part of the witness is caught by the rule of the half.

## What remains

- **Many liars still make votes late.** Twenty that are 1 ms away, beside 15 honest peers, get every stripe and every race, and each witness takes 1.03 s. With twelve the slowest took 537 ms.
  Racing against a peer drawn at random might help, and was not tried.
- **So do a few on a slow link.** At 100 Mbit/s five liars made 4 witnesses of 12 take over a second, against 0.54 s without them. There half of the vote's second goes to the bytes alone, so
  little is left for finding a liar out and asking again. Both figures are [simulated](attacking-the-mends.md#what-remains), and the promise now names these limits.
- A race on a full link costs a sixteenth more bytes every 125 ms. The simulated link is first in, first out, so it hides what that costs under TCP.
- A liar can still slow each witness by half, which is just within the rule of the half.
