# A join takes as long with sealed pieces as without

A blank validator was on duty after 1.9 s at the test size, and after 1.8 to 2.3 s at the real size, as it was at `385e602`.
At the real size neither build met the scenario's limit on the slowest payments, and the new one was the worse in two runs of three.

## The method

`385e602` and `950ffb5a` ran in turn, three times each, on an idle machine with 32 cores. The second has the seals, the header files and the waiting vote. It lacks the log of
votes, the last changes of the timeouts, and the second hashing of what the scrub has passed. Both were release builds with the feature `filler`, the joiner's too.

Each turn ran `scenarios/join.toml` unchanged, with a new seed. It then ran `scenarios/kestrel-scale.toml` with four validators, an MTU of 1,500, a ramp of 15 s, a join of
50 blocks and one fixed seed.

## The runs

| | `385e602` | `950ffb5a` |
|---|---|---|
| Test size: time to duty, s | 1.91, 1.88, 1.86 | 1.91, 1.87, 1.91 |
| First answer, s | 0.29, 0.27, 0.28 | 0.38, 0.37, 0.28 |
| All limits held | in 3 of 3 | in 3 of 3 |
| Real size: time to duty, s | 2.12, 1.71, 1.98 | 2.32, 1.81, 1.94 |
| Payments final at p99, s, against a limit of 2.5 | 4.87, 2.89, 2.71 | 2.81, 4.13, 3.92 |
| Votes at p99, ms, against a limit of 700 | within it, 703, 929 | within it, 828, within it |
| All limits held | in 0 of 3 | in 0 of 3 |
| CPU time of the whole turn, s | 3,113, 1,774, 1,889 | 3,071, 1,894, 1,960 |

The first turn of each also hashed the computed state. In that of `385e602` the host withheld cores for 166 s in all, and the run also missed the limits on the fill and on the median payment.
No joiner at the real size had time to become complete.

## What it leaves open

The later turns took 4 and 7% more CPU. Three runs cannot tell whether sealing causes the longer tail of payments, and it was not profiled.
