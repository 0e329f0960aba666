# The model of 300 validators, with halves

- **Decision.** All of the model's scenarios now run with 300 validators, in 108 GB.
- **Main figure.** A burst drains at 22,600 transfers a second, and at 34,800 with the costs of today's state layer. The rows for joining and for the crash were missed.
- **Status.** Measured at `97748413`, before leaders read ahead, and before they knew a crashed leader at once.

**Every figure here is modelled,** and is from one run, on a machine of 32 cores and 128 GiB, with the seeds `halves1` to `halves4`. No node logged an error.
[The earlier runs](model-of-300-after-streaming.md) have the method, and [another entry](../mempool/halves.md) has the changes to forwarding.

| | Aim | Before | Now | The host added |
|---|--:|--:|--:|--:|
| 201 up, steady: blocks a second | 0.99 | 1.003, 0.988 | 0.999 | 1.3% |
| Final, p50; p99, ms | 1,500; 2,200 | 1,255; 1,826 | 1,202; 1,864 | |
| Copies | | 1.7 | 1.22 | |
| `burst`: drained a second; gone after, s | 21,000; 25 | 20,040, 19,597; 22, 24 | 22,631; 15.1 | 3.8% |
| Copies, over 25 s | 3 | 4.0 | 1.74 | |
| `burst-quick`: drained a second; gone after, s | 30,000; 12 | | 34,761; 5.0 | 7.2% |
| Copies, over 16 s | 3 | | 1.12 | |
| `crash`: 99 on duty, p50; last, s | 5 for the last | 3.4; 13.4 among 211 | 2.9; **6.5** | **12.6%** |
| Drained meanwhile; copies | | | 20,580; 2.80 | |
| Then 99 crash: largest gap, s | 5 | 3.57 among 211 | 3.63 | 1.0% |
| Final from 20 s later, p50; p99, ms | 3,000 at p99 | 2,349; 3,864 among 211 | 3,031; **not final when the run ended** | 2.2% |

Both windows for copies include steady seconds after the backlog. While it lasted, `burst` forwarded about 2.1 copies. `burst-quick` drained in full blocks of 32,000, which came early to make up lost time.

A fourth run, of `backlog.toml`, **was spoilt:** the machine's cores waited 2,354 s for their host, which added 61%. It drained 11,879 a second with 5.14 copies, and was interrupted.

## Causes of the misses

- **A block's size follows its leader's vote on the parent.** After 100 ms it had about 32,000 transfers, after 300 about 14,000, and after 450 or more about 5,000. A large block makes the next leader late, so sizes swing.
- **Making up time costs throughput.** The crash found 71,000 still waiting. Views then lasted 0.8 to 0.9 s, the cut came after 0.7, joiners had to lead, and the median block had 13,568. That is 15,657 a second.
  Once views lasted a second again, it was 21,273.
- **The slowest joiner** first voted after 3.4 s. Joiners' votes took 1,635 ms at p99 in that window.

## Memory

We sampled a hollow node's live allocations behind a backlog. Of 375 MB, 80 were the shards of eight recent blocks, which only their root is needed of. Real nodes kept those too.

| Change | MB a node |
|---|--:|
| The shards are dropped | 80, measured |
| A hollow node's queues of the mesh are sized for its own set, not for 1,024 | 24, calculated |
| The mempool hashes the accounts that recent blocks touched, and frees a past turn's index | 10, calculated |
| The filter of spent nonces is half as large | 4 |

So 201 nodes take 73 GB in place of 92, and 300 take 108. The largest parts left are twelve recent blocks, which the chain keeps both decoded and encoded (80 MB), the engine's own copy of ten (33), and the mempool's history (34).

## Why filling validators led on the real machines

The checker broke `settles` 33 times in [that run](separate-machines.md#300-validators-the-second-time). Eight starved full nodes were 30 to 90 blocks behind, and told their peers that they were filling, while their statuses said complete.
So 258 nodes counted 193 complete validators, under the 198 from which filling ones rest. Such a node now rests, and still counts.
