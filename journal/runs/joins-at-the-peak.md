# Joins at the peak, before and after the new joiner

- **Decision.** Keep the new joiner and no holding of blocks, although a joiner at the peak now casts a few late votes, since the chain carries a quarter more.
- **Main figure.** Offered 50,000 transfers a second, six cores carry 47,800 where `728ee5cb` carries 38,300 (medians of three). The joiner was on duty in 2.5 and 2.6 s, and in the third run never.
  [At `69ff37e8`](#with-shared-reads-and-protocol-3) they carry all 50,000, and duty took 2.5, 23.3 and 2.3 s.
- **Status.** Current. `peak.toml` and `join-after-a-halt.toml` still fail, and `slow-joiner.toml` passes.

## Conditions

Four validators with 1.5 billion computed accounts ran on an otherwise idle virtual machine of 32 cores, with the scenarios of `scenarios/targets/`. Each section below had a new machine, and one seed.
The last two had no AVX-512, and we did not record that for the others. **`peak.toml` was shortened:** the load rises from height 25, the window `peak` has 50 s and `needed` 12. So a few late votes weigh more than in the full scenario.

## The 24 s did not come back

An independent reviewer (a model) had seen a joiner take 24 s at the peak in two of three runs of `728ee5cb`, on a busy host. On a quiet one it took 2.8, 2.1 and 1.9 s, and `e7d7796b` 2.4, 2.1 and 2.9.
They paid for that with blocks held at 20,000 to 37,000, and carried 31,300 to 38,800 a second. All six runs had a gap of 4.3 to 4.9 s, each [at an epoch's start](../bugs/consensus/bug-slices-dropped-before-their-epoch.md).

## Halfway: `c71380b4`

This had flat paths, the log of paths and no holding. One run each: at the peak it carried 40,300 on six cores, with duty after 4.3 s while the host was busy, and 29,800 on four, with 2.3 s.
Behind a halt it drained 31,100, with duty after 1.3 s. **We had expected flat paths to make full nodes cheaper, and they still took 88 to 110 µs a transfer.** That led to [a profile](a-full-node-at-the-peak.md).
The changes between this commit and the next were not timed singly at the peak.

## In turn with `728ee5cb`

| The peak, three runs each | `728ee5cb` | `bdf3111e` | Limit |
|---|---|---|--:|
| Carried a second, in thousands | 36.1, 40.1, 38.3 | 48.1, 47.8, 42.5 | 49 |
| The same with one node killed | 32.6, 34.9, 33.6 | 35.4, 35.9, 34.1 | 47.5 |
| A payment at p50, s | 12.0, 8.2, 9.9 | 2.2, 2.7, 6.0 | |
| At p99 | 24, 21, 23 | 11, 14, 16 | 4 |
| Duty, s | 3.5, 2.1, 2.4 | 2.5, 2.6, **none** | 3 |
| The joiner's votes on time, % | 100, 100, 100 | **98, 97, 94** | 99 |
| Its fill, MB a second | 68, 73, 73 | **50, 52, 50** | 20 |
| Its CPU time a transfer with the fill, µs | 119, 100, 98 | 71, 71, 79 | |
| Its heap; a full node's, GB | 4.5 to 5.3; 8.3 to 9.6 | 2.7 to 2.8; 8.5 to 9.0 | |
| The largest gap, also while the backlog drained, s | 1.6, 5.0, 4.5 | 1.9, 1.9, 1.6 | 5 |

In the last run of `bdf3111e` the cores waited 32 s for their host, and in the others under 2. Its joiner was on time from 1.8 s, but one vote of 1,053 ms at 29 s and another at 50 s left no 30 in a row.
The new build's runs drained sooner and may have ended before the epoch did, so these gaps do not by themselves show that fix.

| One run each | Duty, s | Carried a second | Else |
|---|--:|--:|---|
| `slow-joiner`, `728ee5cb` | 2.2 | 13,700 | Fails: 98% of votes on time, and a fill of 1.5 MB a second |
| `slow-joiner`, `bdf3111e` | 2.1 | 16,000 | Passes. A fill of 20 MB a second, 55 µs a transfer, 0.9 GB |
| The same with the fill off, for 35 s | 2.2 | 16,000 | **49 µs** against an aim of 35, and **0.8 GB** against 0.45 |
| `join-after-a-halt`, with a last window of 10 s | **7.7** | **34,100** while it drains, of 52,000 | One vote of 1,031 ms at 6.5 s, on a block of 38,000 |
| `real`, for 60 s and with 30 old versions | 1.9 | 15,000 | Payments 0.85 and 1.41 s. **A fill of 94.5** of 95 MB a second. Full nodes 85 to 103 µs, and 6.0 GB |

Not run: ten new seeds, `lossy`, `fast-fill`, `surge`, the halt of 60 s against a run with no joiner, and the peak without the rule for a block's size.

## With shared reads and protocol 3

`69ff37e8` also has signatures in four lanes, requests for paths shared by pace, and [the next leader fed earlier](../consensus/feeding-the-next-leader.md). It ran in turn with `728ee5cb`, with a new seed and one lab for both.
Every node was built with the filler. The lab's clients now ask before they send again, so the figures cannot be held against those above. Each build ran its own newest protocol.

| The peak, three runs each | `728ee5cb` | `69ff37e8` | Limit |
|---|---|---|--:|
| Carried a second, in thousands | **35.6, 38.0, 37.3** | 49.9, 49.9, 50.8 | 49 |
| A payment at p50, s | 13.9, 10.9, 12.0 | 1.4, 1.4, 1.5 | |
| At p99 | **29, 26, 29** | 2.7, 2.4, 2.6 | 4 |
| Carried with one node killed | **32.9, 35.1, 34.5** | **33.7, 40.5, 37.4** | 47.5 |
| A payment then at p99, s | 33, 28, 31 | 7.7, 6.0, 5.5 | |
| Duty, s | **3.6, 23.8,** 2.3 | 2.5, **23.3,** 2.3 | 3 |
| The joiner's late or missing votes from its third second on | 3 of 88, 2 of 84, 1 of 86 | 6 of 64, 1 of 63, 2 of 62 | |
| Its fill, MB a second | 58, 67, 68 | 48, 50, 48 | 20 |
| Its CPU time a transfer with the fill, µs | 123, 96, 100 | 66, 63, 61 | |
| A full node's, without the filler | not reported | 64 to 80 | |
| The joiner's heap; a full node's, GB | 4.5 to 4.8; 8.3 to 9.4 | 3.0 to 3.2; 9.1 to 9.3 | |
| The largest gap, s | 4.1, 3.9, 4.0 | 1.8, 1.7, 1.4 | 5 |

**All six runs failed the scenario.** The new build carries the peak, but not with the joiner's vote needed. Its 23.3 s are one vote of 1,167 ms at 22 s, of which 745 were for paths. All nine of its late votes spent longest on paths.

| One run each, `69ff37e8` | Duty, s | Result |
|---|--:|---|
| `join-after-a-halt`, with a last window of 10 s | **11.7** | **36,900** drained a second, of 52,000. Two votes of 1.7 and 1.5 s at 9 and 10 s, for paths. Afterwards payments took 0.93 and 1.51 s, and full nodes 79 to 94 µs |
| `fast-fill` | 2.0 | **Complete after 128 s,** of 75, at 420 MB a second. `11ea8831` took 112 s on another machine. Payments took 0.88 and 1.44 s |

That drain is far below the 52,400 of a run with 187 million accounts. The joiner's first twelve large blocks held 14,000 to 42,000. We did not trace the difference.
Not run: `real`, `slow-joiner`, `peak-on-four-cores`, `lossy`, and `surge` since full blocks come early again.

## With the fill off

At `fae65c84`, without AVX-512, the shortened `peak.toml` ran with the joiner's fill off and on in turn, with one seed.

| The fill | Runs | The joiner's late votes | Duty, s |
|---|--:|--:|--:|
| Off | 3 | 0 of 157 | **4.87,** 2.47, 2.22 |
| On, at 42 to 46 MB a second | 2 | **4 of 104,** whose paths took 600 to 800 ms | **none, none** |

With the fill on, the chain carried 48,900 to 50,700 a second, and payments took 2.1 to 2.8 s at p99. So the fill made those votes late. [It now leaves the link to the paths](../joining/one-window.md).

## What stood in the way at `bdf3111e`

- **Every late vote of the new joiner spent longest waiting for paths:** 500 to 710 ms of 1,015 to 1,190. Its usual vote at the peak takes 300 to 660 ms, so it has little slack.
  We suspect that the nearest server gets nearly all requests, which is not measured. Spreading them, and asking another peer early, comes first.
- **A full node is hardly cheaper:** 79 to 104 µs at the peak. Reading and hashing cells takes about 28, and signatures 17 to 32. Only shared reads and faster signatures lower those.
- **With one of three full nodes dead the chain carries 35,000,** and we did not trace that. The joiner then leads too, and among 22 its blocks were small.
