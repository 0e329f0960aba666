# Blank joins with terms and the mark in memory

**A blank validator votes as soon as it did at `728ee5cb`: after 1.66 s on average, and within 2.2 s, in 60 joins with each build.**
Four joins at a higher load had first suggested a loss of 0.3 s.

The builds ran in turn on an idle machine with 32 virtual cores. Three validators and the joiner were 50 to 150 ms apart, on 1 Gbit/s with an MTU of 1,500.

## The first try

This was `scenarios/targets/real.toml` with 100 million accounts, a join 30 s after the start, and 35 s after that.

| | `728ee5cb` | `87d76a6b` |
|---|---|---|
| Time to duty, s | 1.88, 1.19, 1.61, 1.61 | 2.13, 1.66, 1.83, 1.93 |
| Payments final at p99, s | **4.46, 1.83, 1.78,** 1.41 | 1.38, 1.40, 1.40, 1.42 |
| Fill, MB a second | 96, 98, 95, 97 | 97, 97, **94,** 97 |

Bold figures miss the scenario's limits. The first run of `728ee5cb` also missed those on the block rate and the share finalized. We did not trace the difference at p99.

The new build was slower in all four pairs. But a joiner votes on the next block, so its time depends on where in the second it starts, and a fixed wait repeats much the same moment.

## Every moment of the second

Each run had 20 networks of 200,000 accounts and 1,000 transfers a second, seven at a time. Their joiners started from 1.00 to 1.95 s after block 8, in steps of 0.05 s.

| First vote, s | `728ee5cb` | `0d167f48` |
|---|---|---|
| Mean of each run | 1.72, 1.66, 1.64 | 1.70, 1.62, 1.66 |
| Slowest of each run | 2.24, 2.14, 2.12 | 2.16, 2.15, 2.12 |

With both builds the time falls from about 2.1 s to 1.2 s as the start moves through the second, and then jumps back. So a comparison of a few joins must vary that moment.
This sweep had a small state and a light load, and was not repeated at 15,000 a second.
