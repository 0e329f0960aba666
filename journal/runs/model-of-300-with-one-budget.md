# The model of 300, after the changes for large sets

- **Decision.** None. This is the check before the next run on 300 machines.
- **Main figure.** Exactly a quorum with one starved validator made 0.93 blocks a second, against an aim of 0.8. The join of 99 missed its 5 s, in a window that overloaded the host.
- **Status.** Measured with [narrower votes](../consensus/widening-votes.md), [short leases](../consensus/leases-of-one-length.md), [one budget](../network/one-budget-for-the-mesh.md) and [cut slices](../consensus/several-slices-at-once.md), under protocol 2.

**Every figure is modelled,** and is from one run of `scenarios/model/{starved,crash}.toml`, with the seed `scale1`, on 32 cores and 128 GiB. The costs are the model's defaults. The build before these changes was not run, so nothing here shows what they gain.
**Both runs failed** the limit of 10% on what the host adds. No node logged an error.

| | Aim | Result | The host added |
|---|--:|--:|--:|
| `starved`, time slowed 3.5 times: blocks a second | 0.8 | 0.934 | **14%** |
| Transfers a second, of 15,000 offered; the largest gap, s | | 9,271; 1.6 | |
| `crash`, slowed 7 times: 99 join behind a burst. Duty, p50; last, s | 5 | **6.4; 7.8, and one never** | **49%** |
| Blocks and transfers a second meanwhile; the largest gap, s | 0.98 | **0.58**; 15,460; 4.1 | |
| 99 others crash: the largest gap, s | 5 | 2.0 | 3.5% |
| Blocks and transfers a second | | 0.85; 18,847 | |
| From 20 s later: final, p50; p99, ms | 3,000 at p99 | 2,855; **4,648** | 3.5% |

The backlog was still there at the end, falling by about 5,000 a second.

**The join is slower than [in the last model](model-of-300-with-halves.md),** where the last took 6.5 s and the median 2.9, and the host added 13%. We do not know how much of that is the host's. While the 99 connected, the nodes' real work came to 237 modelled cores,
where the host has 224 at that slowdown, and one view failed. The shorter leases add some of that work, since each node asks 100 questions a second where it asked 40. Run this window again with time slowed 12 times, beside a build with the old rate.

The run took 124 GB, where that one took 108. It will soon not fit such a machine.

## The join again, with time slowed 12 times

**The median's miss was the host's.** One run of `join.toml` at `fae65c84`, with the same seed and the short leases, had half of the joiners on duty after 2.3 s, and 89 within 5.5 s. So we did not run the old rate.
**It still failed:** ten had no eight votes in a row on time within its 16 s. The three of those that we saw took 0.56 to 0.85 s for a typical vote, where full nodes took 0.24, so we take them for the slowest modelled machines on full blocks.
[Real machines](outages-on-300-machines.md#duty) then showed such a tail. The run took 119 GB. We lost the rest of its report, and with it the figure for what the host added. The burst and the crash were not run again.
