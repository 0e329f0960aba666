# Paying for the disk

- **Decision.** A caller that is not a validator is charged for the time that the disk takes to read its paths. All such
  callers together may keep the disk busy for a quarter of the time. Their paths are read 256 at a time, so that a
  request can be stopped.
- **Main figure.** A stranger that asked four validators with slow disks for random paths slowed the chain to 0.86
  blocks a second. It now makes 0.995.
- **Status.** Current. It closes a gap that [charging for work](paying-for-work.md) left open.

Code: `Bill::step` in `crates/sync/src/serve.rs`, and `crates/sync/src/serve/answer.rs`.

## The problem

Serving was charged for CPU time and for bytes. A random read takes little of either, so one request for 4,096 paths
could fill a disk's queue for most of a second at almost no charge. A vote must sync its block and its signature to the
same disk, and waited behind those reads.

We knew of the gap, and [had measured it](../joining/attacking-the-pipeline.md) as harmless. It showed when we ran that scenario
again to check [the new limiters](two-limiters.md), and it failed both with them and without them. We did not find out
why the earlier run had passed.

    target/release/kestrel-lab run scenarios/attacks/cold-paths.toml --seed 7 --out out/cold

Four validators hold 2 million accounts on disks that do 6,000 operations a second, and take 1,000 transfers a second.
One run each, not pinned, on a shared machine of 32 cores.

| Under attack | Load average | Blocks a second | Finality, p99 | A vote, median |
|---|--:|--:|--:|--:|
| `c2969bb` | 91 to 114 | **0.860** | **4.1 s** | |
| `68c893c`, with the new limiters | 91 to 114 | **0.856** | **4.4 s** | 613 ms, of which 267 ms to sync its signature |
| `47827b4`, with the disk charged | 228 | 0.995 | 2.0 s | 132 ms, of which 48 ms |
| The scenario's limits | | 0.95 | 3.0 s | |

## The options

Only the last was built. The others were rejected by reasoning.

| | |
|---|---|
| A price for each key | The same key costs nothing in the page cache, 10 µs on a good disk and 170 µs on this one. No price suits all three |
| Charge every caller for its waits | A herd of validators that fills from a cold disk would be slowed, and so would the witnesses that votes wait for |
| Charge strangers for every wait | A thread also sleeps for the store's lock. Followers that serve each other while they fill would pay for their own writes |
| **Charge strangers for the waits of paths that are not in memory** | The time is measured and not estimated, so it suits any disk. A follower's witness for a new block comes from memory, and is served as before |

The wait is the thread's elapsed time, less its CPU time and the time for which it had no core. Linux reports the last,
so a busy machine does not raise the charge.

## What remains

- Validators, subtrees and searches by hash were not charged. [They are now](../bugs/network/bug-validator-took-the-disks.md).
- It was measured on an emulated disk with one queue, and not on a real one at 1.5 billion accounts.
