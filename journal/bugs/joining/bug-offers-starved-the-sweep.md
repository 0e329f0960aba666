# Offers that brought nothing kept the sweep from a part of the state

While the fill has had no supply for 3 s, a scan of the sweep now drops the queued offers first.

## How we knew

A test of mending from a rotten peer failed once in the whole test run, with 96.2% of the state held where it demands 98%. Repeated, the two tests of that kind failed 4 times in 120.
Our first guess was that the flipped bits had sometimes cost the peer a whole file. A list of every fetch showed otherwise: a thirty-second of the keys was never asked for, in most of those runs not even in two more minutes.

The sweep passes over a chunk that is queued as an offer. The scan for offers took the keys that the sweep had yet to reach, those offers were not fetched, and they were dropped as stale. That repeated in every lap.
We saw the sweep's scans list those chunks and queue none. That it was the offers which held them is inferred from the code, and from the fix. Why they were not fetched, and what differs between runs, we did not find.
On a real node a roll begins when the fill stands still, so this should cost only time.

## The options

| Option | Outcome |
|---|---|
| The sweep goes back to offers that went stale | By reasoning, holes that nobody can fill would pull it back for ever |
| The sweep ignores queued offers | By reasoning, a herd would ask its full peers for what neighbours offer |
| **Drop the offers only while nothing is supplied** | Chosen. The two tests passed 150 times each |

## Why the offers were not fetched

A later reading of the code gave a cause. Only the first chunk of a queue is ever assigned, and one that fails goes back to the front. A peer with a rotten cell
in that chunk fails it each time, and rests for up to 2 s. After 3 s the whole queue is stale and is dropped. The next lap queues the same chunks in the same order,
so those behind the rotten one are never asked for. We did not confirm that in the runs that had failed.

To put a failed offer last would not do, by the same reading: with rests of 2 s, at most two offers of a scan are tried before it is stale.

## The test

`a_sweep_takes_over_the_offers_once_they_bring_nothing`, which the planted bug `offers-starve-the-sweep` fails.
