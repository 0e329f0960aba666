# Two limiters for every port

- **Decision.** One rate limiter and one concurrency limiter, in the crate `limit`, guard all three ports. Both let one
  caller use everything, and make the heaviest caller give way when the limit is reached. They replaced twelve hand-made
  mechanisms.
- **Main figure.** Under each of 20 attacks every vote is still on time. In a simulated flood of large requests from 128
  addresses, an honest caller is served 46 times in 60 s, against 2 before. The code did not become shorter: it is about
  150 lines longer.
- **Status.** Current. It rebuilds the limiters of [the first bounds](bounds.md) and of [the state
  server](paying-for-work.md), and keeps their numbers.

Code: `crates/limit/`. The earlier mechanisms are at `c2969bb`, and were replaced in `bcdcfbf`.

## The problem

Each attack had been answered by a mechanism of its own. Four of them kept a rate as "the time at which all is paid
for". Four found "the caller that holds most", each with another rule for ties, and three of those by looking at every
entry. Two shared a rate fairly by rules that differed in many details, and a fix to one [had failed in the
other](dearest-requests.md). None had a test against a definition of fairness.

## What there was, and what it became

| Was | It bounded | Is now |
|---|---|---|
| `net::Ration` | Reads and calls on the state port; blocks served; the API's CPU time; searches of old blocks | `RateLimiter` |
| The accounts of `sync`'s `Budget` | CPU time and bytes for serving state | `FairShare`, which is the logic of `RateLimiter` without the waiting |
| Its counts of open requests | 512 for each purpose | `ConcurrencyLimiter` |
| `net::Admission` | Connections on the state port, and their buffers | Two of `ConcurrencyLimiter` |
| The API's `Seats` | Connections, and streams of events | `ConcurrencyLimiter` |
| The table in `Downloads` | Blocks that clients have not read yet | `ConcurrencyLimiter` |
| A semaphore for request bodies | 16 MiB, which 29 addresses could keep | `ConcurrencyLimiter`, so that they no longer can |
| The mesh's `Lobby` | Unfinished handshakes | `ConcurrencyLimiter` |
| The search in a poll's `Queue` | Strangers that wait for a poll | `ConcurrencyLimiter` |
| `work::Debt` and `RateLimit` | Cold queries, and background work | `LeakyBucket`, the part of `FairShare` that is left with one user |
| The debt in `net::Allowance` | Bytes for a crowd of followers | `LeakyBucket`, in `FollowerLimit` |
| The debt in the mesh's `Backlog` | One validator's messages | `LeakyBucket` |

These stay as they were:

| | Why |
|---|---|
| Tokio's semaphore, for threads that read blocks, check signatures or look up names | A permit is held briefly, and a rate limiter in front already takes the callers in turn. The API's 256 waiting queries are the exception, and still go to whoever comes first |
| The address book's 1,024 entries | It evicts from the source that filled most of it, but its entries change their source and their state |
| The mempool's 1,024 useless transfers a block | It is one counter, and its clock is the count of blocks |
| The mempool's shares of a block, the hints' quota, the slots for new blocks | They are rules of a protocol, and say what a peer may send or expect |
| The fill's congestion control, the schedule of blocks, the server's meter of demand | They pace or measure the node's own work, and guard no port |

## Why no library

This is reasoned from their interfaces. We built none of these.

| | |
|---|---|
| `governor` | It gives each key a fixed quota. That must be large enough for 1,000 honest nodes behind one address, and then 16 addresses take 16 times as much. It also checks a cost before the work, and ours is known only afterwards |
| `tower`'s limits | They count requests for all callers together, in order of arrival. That is what left an honest client [0 answers of 11](dearest-requests.md) |
| Tokio's semaphore | It is first come, first served, and cannot take a permit back. We use it where that is enough |

## The rate limiter

Each caller has a backlog of work, and all backlogs drain together at the rate, in equal parts. That is the model behind
fair queueing, and a virtual clock keeps it in logarithmic time. One inequality decides who may go on. A caller with no
backlog is admitted until the total reaches a ceiling, and the more it has, the lower its threshold is. Greedy callers
therefore stop at the burst and leave room above it. The old limiters approached this with a multiplier for each
caller's costs, and needed corrections for it: a spare part, and forgiving old debts.

A property test compares random mixes of callers with the max-min fair shares. Each gets its share to within 1% of the
rate.

We ran the old limiter and two versions of the new one on a simulated clock for 60 s, with a throwaway harness like that
of `crates/limit/src/rate/tests.rs`. Greedy callers have four connections each. An honest caller asks for 1 ms of the
rate, and rests for a second. The table gives how often it was served, and its longest wait.

| Greedy callers, and the cost of each request | Old | First version | Now |
|---|--:|--:|--:|
| 16 at 30 ms | 60; 0.1 s | 60; 0 s | 60; 0 s |
| 16 at 250 ms | 43; 12.3 s | **17**; 3.5 s | 55; 5.0 s |
| 16 at 1 s | 0; 60 s | | 45; 15.5 s |
| 128 at 10 ms | 57; 2.8 s | 56; 0.7 s | 59; 1.0 s |
| 128 at 100 ms | 2; 48.5 s | | 46; 14.8 s |
| 4,000 at 10 ms, with one connection each | 1; 38.5 s | 1; 38.5 s | 20; 40.7 s |

All kept the total within 4% of the rate, the burst included, but for the new one with requests of 1 s, which was 17%
over. A check and a charge take 0.4 to 1.5 µs, against 0.2 to 0.3 µs before. The work that they guard takes 30 µs or
more.

## Under attack

Two networks ran side by side, one at `c2969bb` and one with the limiters of `c2286d3`, and took the same attacks one
after another for 12 s each. Each was `scenarios/attacks/target.toml` with 1 million accounts, and the victim had one
core of a shared machine, whose load average was 43 to 99. Every vote was on time on both sides. A *bystander* used the
attacked service 11 times from another address.

| `kestrel-lab attack`, from 16 addresses | Core, old | New | Bystander served, and slowest: old | New |
|---|--:|--:|--:|--:|
| `none` | 17% | 18% | 11, 3 ms | 11, 1 ms |
| `heads` | 24% | 24% | 11, 960 ms | 11, 479 ms |
| `history` | 29% | 28% | 11, 114 ms | 11, **505 ms** |
| `by-hash`, `paths`, `chunks`, `witnesses` | 63 to 72% | 65 to 72% | 11, 116 ms | 11, 317 ms |
| `parked`, `pings`, `greetings`, `attestations` | 26 to 33% | 23 to 31% | 11, 15 ms | 11, 7 ms |
| `churn` | 65% | 63% | 11, 33 ms | 11, 8 ms |
| `frames`, `hoard`, `door` | 29 to 42% | 33 to 45% | 11, 10 ms | 11, 11 ms |
| `get` of a block, and of an account | 74% | 76 to 78% | 11, 228 ms | 11, 222 ms |
| `get` of `/v1/overview` | 78% | 77% | 11, 102 ms | **10, 1,356 ms** |
| `attestations`, `pings` and `hoard` from 4,000 addresses | 35 to 56% | 36 to 59% | 4, 5 and 2 | 7, 11 and 2 |

The heap peaked at 962 MB and 1,008 MB. **Two rows are worse.** After the second queue was added, the bystander's
slowest call took 309 ms under `heads`, 331 and 382 ms under `history`, and 272, 437 and 602 ms under `/v1/overview`,
and it was served every time. So under those two attacks it still waits about three times as long as it did, at worst.
We did not find out why.

`junk-api-share`, `junk-dearest`, `junk-funded`, `junk-joiner` and `polls-one-peer` passed both before and after.
`cold-paths` failed on both, for [another reason](paying-for-the-disk.md). So did `by-hash-validator`, at a load average
of 220, with duty after 37 s before and 12 s after: the full validators' own votes were late for lack of cores. A later
run at a load average of 70 had duty after 1.95 s. From inside the mesh, `votes`, `fetches` and `traitor` with seven
keys were run only afterwards, at `5addfbf`. They raised the victim from 8% of a core to 11, 13 and 13%, and every vote
was on time.

## What we got wrong

- **Large requests filled the room that was meant for small ones.** A caller whose backlog had just drained looked as
  modest as any. So the limiter now expects a caller's next request to cost what its last did, and stops the large ones
  at the burst. An honest caller with a rare large request then waited for a whole round of them, so callers that come
  with no backlog now have a queue of their own.
- **A flood outlasted itself.** Connecting cannot be made to wait, so 4,000 addresses ran up backlogs far beyond the cap
  on the total. Those went on taking their parts of the rate after the flood had ended, and a bystander was served 2
  times of 11 in the *next* attack of the list. What does not fit under the cap is now a penalty on its caller alone.
  Only running the old and the new node side by side showed this.
- **The virtual clock lost time.** It divided the elapsed nanoseconds by the number of callers and dropped the
  remainder, so with 10,000 callers and frequent calls it hardly moved.
- **We expected less code.** The two shared pieces are more exact than what they replaced, and say more about
  themselves, so they take as many lines as the twelve did.
