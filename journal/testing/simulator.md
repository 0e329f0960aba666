# Simulating the kernel, so that the node needs no seams

The simulator runs the unchanged `kestrel` program and answers its system calls, in place of replacing clocks, threads,
sockets and files in the source. No line of the node changed for it. Four validators cost about 0.2 s of CPU for each
simulated second, about three times as much as with seams, and a seed repeats every byte.

## The problem

The only test of whole networks was 84 runs on real processes. Their seed fixed the plan and not the timing, so a failure
could not be repeated, and a busy machine could cause one: `last-complete-node-returns` missed its 90 s under load, and
passed alone in 45 s.

## The options

| | Cost | Why or why not |
|---|---|---|
| Commonware's deterministic runtime | Not built | Only the engine is generic over it. Every other timer and task would be rewritten |
| Seams in the source, all nodes on one thread | A trial took 7 to 9 s for 120 simulated seconds of four validators | The node had 128 uses of clocks and randomness, 41 of threads, 11 of sockets and 280 of files. Each would need a seam, and each later use would have to remember it. Blocking work runs inline, so a slow sync blocks nobody. A kill runs destructors. The panic hook, signals, exit codes and the restart by `exec` stay outside |
| `ptrace` | Not built | It takes at least four calls of the simulator for each one of the node's, where notifications take two |
| **Seccomp notifications** | 3.2 µs for an empty call. Three seeds of four validators, 75 simulated seconds in all, took 16.4 s | It runs the very program that is shipped, and older builds too. Threads are real, so they block and overtake each other. The simulator depends on no crate of the node |

The figures are from a machine whose other cores were all busy, and the two designs were not timed side by side.

A slower seed was the better price. A simulator that the code must cooperate with stops being deterministic with the first
`spawn_blocking` that somebody forgets, and says nothing. Here an unknown call fails the run with its number.

## What it took to repeat a run

- **Clocks are read without a call,** in the vDSO. Turning that off would make every `Instant::now` a round trip. The
  simulator writes 23 bytes of code into each process's own copy, which read a table.
- **Addresses are a source of chance,** since `foldhash` seeds itself with them. So their randomization is off, and the
  program always has the same name and environment.
- **A new thread runs beside its parent** until its first call. In glibc that comes before it touches anything shared.
- **A thread's end is not a moment.** The kernel clears its id later, and glibc reuses its stack only then. The simulator
  waits for that word.

## Where the time goes

One node made 56,000 calls in 29 simulated seconds, a fifth of them `epoll_wait` and a quarter `futex`, and started over 400 threads. In a
profile the node's own code took 44%, the kernel 40%, the simulator 9% and the C library 7%.

| Tried | Result |
|---|---|
| Keeping a run on one core | Without that, three runs left three cores idle for a fifth of the time. Kept |
| Rounding timers up to 10 ms, so that threads wake together | 17.4 s for 61 blocks, against 16.4 s for 52. Not kept |
| A release build of the node | 18.1 s for 72 blocks. Not needed |

The wrong guess was that signatures would dominate. BLS took 6%.

## What it showed

Seeds 100 to 199 were each run twice, and every pair had the same hash of all traffic.

| Found | By | |
|---|---|---|
| After a bad sector in the last page of the archive, every append failed, and the validator left its duty | 3 of 200 seeds | Fixed, and kept as a test |
| After a power cut, a node whose state had outlasted its block did not say `complete` while it was alone | The audit, with slow syncs | It says `opening` until a peer shows that block. The audit now allows exactly that |

The three seeds stopped finding the first bug as soon as the simulator drew its faults differently, so the test has another
that was seen to fail. **A kept seed keeps its plan, and may lose its timing.** Each fault now has a seed of its own, so that its strength at least stays.

The simulator itself broke once: tokio asks whether a socket that it did not make blocks, and was told that it does.

## A switch of protocol is forced

The test of seed 2 asks for a final bundle on a chain that began with protocol 2. It passed at `fae65c84`, and had no bundle at `ff1869b5`.
The product was not at fault. The first try of the switch went to a node that was wiped 4 s later and stayed down, and the run ended at 35 s,
before the second try. A release build of `fae65c84` had no bundle with that seed either: its switch was set for height 40, and the run ended at 33.

Now such a run repeats its last storm, less the changes of the set, until a bundle is final. It breaks `switches` if that takes over 600 s.
Waiting in a calm would have been simpler, but the switch would then meet no fault. Seed 2 repeats its storm once, and the switch is accepted with one
validator wiped and another syncing slowly. All 16 such seeds below 64 pass with four validators, each with 1 to 118 bundles.

## Planted bugs

Twelve of [the planted bugs](../../mutants/README.md) were built into one program, each behind a switch. Each was given seeds
from 0 upwards with four validators, for 200 s, which was 10 to 12 seeds. [A later trial](../runs/simulated-seeds.md) had 178, added `--one-copy`, and made the audit catch the last of these.

| Bugs | Outcome |
|---|---|
| `voted-block-not-kept`, `no-folder-sync` | `synced-first`, by seed 0 |
| `stuck-view`, `poll-needs-nobody` | `recovers`, by seed 0 |
| `no-backfill` | `saved`, by seed 0 |
| `no-fees-at-opening`; `fill-stops-short` | `no-crash`; `completes`, both by seed 2 |
| `lease-without-end` | `fresh`, by seed 10 |
| `blank-words-count`, `fence-without-poll` | **Missed.** By their descriptions they need a quorum with lost disks, and a storm takes at most f |
| `guard-ignores-fence` | **Missed.** It needs a wipe between a `finalize` and that view's timeout, which is rare |
| `history-unsynced` | **Missed.** The audit's power cut comes after it has read the blocks, and it allows a node that has lost its block to say `opening` |

## The rule in detail, at `fae65c84`

A network has 4 to 30 validators, mostly 7 or fewer, up to 20,000 accounts, and about 10 transfers a second, some in bundles. One in four begins with protocol 2, and tries to switch. Its faults are:

- stops, kills, power cuts, pauses, and threads that wait for a core;
- wiped and old disks, rot, bad sectors, read errors, failed and slow syncs, and full disks;
- partitions, and thin and lossy links;
- steps of the wall clock, lies about state, changes of the set, and bursts of transfers.

The simulator uses none of Kestrel's crates, and replays the ledger from [protocol.md](../../docs/protocol.md). It holds all that clients
saw to [the promises](../../docs/promises.md#safety-by-the-checkers-names), and checks at each vote that the block would survive a power cut. After a storm, every node must be ready and voting
within 15 s, and complete within two minutes. In the end each must serve every block. Alone after a power cut, it must still answer, and serve all but the last three.

A node whose disk has rotted is not held to `synced-first`, `keeps-state` or `true-complete`. No signature is verified, no
validator lies in its votes, and no stream of payments is read. The [runs on real processes](../../docs/testing.md) cover those.
