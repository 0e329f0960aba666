# Joins after the fixes, against `441817a2`

**Ten joins of `b58fc4c0` at the real size were all on duty within 2.1 s, where one of three of `441817a2` took 9.7 s.** Each build ran in turn on an otherwise idle machine of 32 cores.

## Ten joins with new seeds

A blank validator joined three others with 1.5 billion accounts, mostly computed, at 15,000 transfers a second. Links had a gigabit and round trips of 50 to 150 ms.
Each join was watched for 45 s, and nodes kept 20 states. The build has [the fix for the late vote](../bugs/joining/bug-fill-made-a-vote-late.md), but not its later mend for lossy links.

| Build | Seed | Duty, s | Slowest vote, ms | Fill, MB/s | Finality at p99, ms |
|---|--:|--:|--:|--:|--:|
| `441817a2` | 267181564 | 2.13 | 906 | 85 | 1,504 |
| | 2338928982 | 9.69 | 551 | 89 | 2,150 |
| | 1047631088 | 2.03 | 660 | 95 | 1,463 |
| `b58fc4c0` | 70464062 | 2.08 | 346 | 96 | 1,793 |
| | 1748331490 | 1.93 | 541 | 95 | 1,445 |
| | 2669924474 | 2.01 | 688 | 90 | 1,444 |
| | 2159324221 | 1.94 | 367 | 92 | 1,414 |
| | 1628624887 | 1.96 | 346 | 95 | 1,455 |
| | 2554619189 | 2.02 | 764 | 95 | 1,432 |
| | 1578429098 | 1.92 | 336 | 96 | 1,447 |
| | 256578982 | 1.98 | 627 | 95 | 1,446 |
| | 3222926237 | 2.01 | 285 | 95 | 1,507 |
| | 1847510907 | 1.98 | 404 | 95 | 1,418 |

Four of the ten still had a vote of over 0.5 s, where the median is 0.17. We did not trace those, and three runs of the old build are too few to give its rate of late votes.

Two runs of the old build and three of the new failed the limit of 98% for transfers that became final in the window, with 97.6 to 97.9%. That limit was set for 120 s, and one block is 2.2% of 45.
One of each also missed 1,600 ms at p99.

## With the mend for lossy links

The same join, three times each, with new seeds.

| | `441817a2` | `ff385ec5` |
|---|---|---|
| Clean links, duty in s | | 1.99, 1.93, 2.00 |
| With 1% of packets lost, duty in s | 2.18, 1.91, 2.13 | 1.95, 2.02, 2.13 |
| There, the fill in MB/s | 85, 84, 86 | 83, 86, 85 |
| There, finality at p99 in ms | 1,562, 1,493, 1,499 | 1,484, 1,468, 1,476 |

Three of the six runs of `ff385ec5` failed that limit of 98%, and none of the other three did.

## Before and after the limits on QUIC

These had five million accounts, and compare `441817a2` with the build that [judges a path by what it delivers](../bugs/network/bug-no-way-back-from-bad-udp.md) and limits datagrams, near `3244eefa`.

| | `441817a2` | After |
|---|---|---|
| `scenarios/join.toml`, duty in s | 1.87, 1.90 | 1.91, 1.90 |
| With 1% of packets lost, duty in s | 2.15, 2.01, 1.97 | 1.83, 1.91, 1.49 |

The first run of `join.toml` timed out on each build. With lost packets, both filled at 95 to 98 MB a second, finality at p99 was about 1.5 s, and no joiner was complete when its run ended.
