# The targets on one machine, at `ff1869b5`

- **Decision.** We report duty at the peak as met in 15 joins of 16, and the throughput as missed. We took back [a leader's reads before its turn](../consensus/reading-before-the-turn.md), which this build has.
- **Main figure.** At 50,000 transfers a second, ten joins were on duty in 2.1 to 2.7 s, and no vote was late until a full node was killed. But all ten runs failed, since the chain then carried 39,000 to 44,000 of 47,500.
- **Status.** Current.

## The runs

They ran one after another on an idle virtual machine of 32 cores, an AMD EPYC without AVX-512. Every node had the feature `filler`. The lab judged each run, and the checker none.
All had the first state of the seed `5e4a`, since hashing another takes 110 s. A patch of one line in the lab gave nine runs a new seed for their load. No older build ran beside them.

**The timeline starts each joiner at about the same point of a view.** At the worst point, just before a proposal, [an earlier build took 4.0 to 5.7 s](../joining/one-window.md#the-first-blocks), and that was not run again.

## The peak

The first run is `peak.toml` as it is. The others rise from height 20, and have windows of 50 and 12 s in place of 120 and 40. *Wait* is the time for which the machine's cores waited for their host.

| Load's seed | Wait, s | Duty, s | Carried a second | A payment, s: p50; p99 | Carried once the joiner is needed | Its late votes then | Its fill, MB a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| Limit | | 3 | 49,000 | p99: 4 | 47,500 | 1% of all | 20 |
| `5e4a`, whole | 6 | 2.67 | **48,800** | 2.7; **8.3** | **44,000** | 0 of 26 | 61 |
| `35912abf` | 38 | 2.37 | **47,300** | 2.7; **10.8** | **43,700** | **1** of 9 | 53 |
| `50f1ee66` | 16 | 2.15 | 49,800 | 2.1; **4.3** | **39,500** | 0 of 8 | 55 |
| `8d961756` | 16 | 2.28 | 49,600 | 2.6; **4.7** | **39,000** | **2** of 7 | 52 |
| `4edb2742` | 26 | 2.27 | 49,800 | 2.3; **4.5** | **40,700** | 0 of 8 | 54 |
| `d40570bc` | 11 | 2.37 | 49,300 | 2.1; **5.6** | **41,700** | **1** of 8 | 54 |
| `d87ef812` | 10 | 2.22 | 49,300 | 1.9; 3.8 | **41,200** | **1** of 9 | 53 |
| `6be1c559` | 46 | 2.14 | **47,400** | 2.1; **9.0** | **43,000** | **1** of 8 | 57 |
| `cfd8dbc3` | 2 | 2.09 | 49,100 | 1.6; 3.4 | **39,100** | 0 of 8 | 57 |
| `f1f389bf` | 2 | 2.20 | 50,900 | 1.5; 2.4 | **40,800** | 0 of 8 | 54 |

None of the joiners' 558 votes in the window `peak` was late. All six late ones came after a server had been killed, and waited 0.6 to 1.0 s for paths.

**Payments were slower than [at `69ff37e8`](joins-at-the-peak.md#with-shared-reads-and-protocol-3),** which had 2.4 to 2.7 s at p99 on another machine. The two runs with the least wait come close to that. We cannot tell the host's part from the build's.

## The others

| Scenario | Duty, s | Transfers a second | A payment, s: p50; p99 | Fill, MB a second | Full nodes: µs a transfer; heap, GB | Verdict |
|---|--:|--:|--:|--:|--:|---|
| `real` | 1.84 | 15,000 | 0.93; 1.46 | 98.6 | 84 to 109; 6.9 | Passed |
| `lossy`, for 60 s from height 20 | 2.02 | 15,000 | 0.92; 1.49 | 74 | 71 to 94; 6.3 | Passed |
| `slow-joiner` | 2.43 | 16,000 | 7.4; 10.2 | 36 | 78 to 91; 6.4 | Passed. The joiner took 60 µs with its fill, and 1.0 GB |
| `join-after-a-halt` | 1.47 | **36,700** drained | 1.0; 11.9 | 95 | 82 to 91; 7.5 | **Failed** on 52,000 |
| The same with a halt of 60 s | 1.71 | **37,500** drained | 2.7; 32 | 60 | 78 to 89; 7.8 | **Failed** |
| That without a joiner | | **41,700** drained | 4.0; 29 | | 67 to 73; 7.9 | **Failed.** So the join cost **10%,** of an allowed 2 |
| `peak-on-four-cores`, shortened | 2.43 | **40,400,** then **32,800** | 8.9; **21** | 63 | 73 to 83; 8.6 | **Failed** |
| `surge` | | **65,100** | 10.5; **never** | | 78 to 82; 10.2 | **Failed.** The lab pinned no node |
| `fast-fill` | 1.97 | 14,900 | 0.88; 1.49 | 469 | 84 to 115; 6.8 | **Failed:** complete after **115 s,** of 75 |

## What stands in the way

**A full node takes 70 to 110 µs a transfer, where the target was 50.** At 80 µs, four cores carry 50,000 a second only if none is ever idle, and eight carry 100,000. But the work is uneven:
[a leader's cores are 95% busy in its turn](../consensus/reading-before-the-turn.md#what-stands-in-the-way), while the voters wait for its block. Six cores carry the peak with no slack, so any time that the host takes becomes a backlog.

**A joiner costs its servers CPU time.** Behind the long halt they took 8 to 16 µs more a transfer beside it, for its paths and its fill. That would explain the 10%. A fill that gives way while its servers lead has not been built.

The surge made 1.05 blocks a second of about 62,000, so full blocks hardly came early. We did not trace that.

## Without the leader's early reads

`00783a2e` takes those back, and has the fix of a skip. It ran the shortened peak in turn with `ff1869b5`, on another idle machine and with the seed `91c7`. All six runs failed.

| | `ff1869b5` | `00783a2e` | Limit |
|---|---|---|--:|
| Wait for the host, s | 61, 3, 2 | 1, 14, 1 | |
| Duty, s | 1.9, 2.1, 2.4 | **13.5,** 2.2, 2.2 | 3 |
| Carried a second, in thousands | **45.1,** 50.2, **41.7** | 49.8, **45.4,** 50.2 | 49 |
| A payment at p99, s | **14.0,** 2.8, **17.7** | 2.0, **14.5,** 3.2 | 4 |
| Carried once the joiner is needed | **47.0, 44.3, 39.3** | 48.8, **39.4, 39.6** | 47.5 |

The runs differ more than the builds. **The 13.5 s are one vote of 1.3 s,** which waited 0.8 s for the paths of a block of 56,000. So late votes at the peak have become rare, and have not ended: one of these 16 joins missed its duty.
