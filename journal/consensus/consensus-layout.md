# Consensus, laid out by job

- **Decision.** `consensus` has one folder for each job, and each imports only those below it. The whole signing rule is
  in `safety`, which does no I/O. Each crate keeps its timing in `params.rs`. A new validator still does not lead in its
  first minute.
- **Main figure.** An import cycle through 15 of the crate's 33 modules is gone. The code did not get smaller: the
  redesign added about 240 lines to 13,050.
- **Status.** Current.

Code: the maps in `crates/consensus/src/lib.rs` and `crates/safety/src/lib.rs`. The commits are `46202dc`, `8a30a33`,
`57e96cc` and `1b21d6b`.

## The problem

`consensus` was a flat list of modules, and half of them imported each other in a circle. To learn when a vote is signed,
one had to read the guard in `consensus`, the fence in `safety`, and a closure in the code that starts the engine. The
honest code imported the Byzantine validator that the tests use. Timeouts were literals beside their uses, and nothing
said which of them depended on which.

## What made the cycle

Moving files would not have ended it. Four imports pointed upwards, and each was a small mistake of design.

| Import | Why it was there | Now |
|---|---|---|
| The list of an epoch's validators used the signing scheme | It borrowed the scheme's list of keys. So every module that named a validator could reach the vote key | It has its own list. Only the engine, its store of blocks and the review that sends a late vote are handed a scheme |
| The current view used the signing scheme | It kept the certificate that opened the view, whose type names the scheme | It keeps the encoded bytes, since it only ever sends them |
| The guard used the store of blocks, and the store used the guard | The store made the evidence that a block is synced | The evidence's only constructor does the storing itself, in `signing/evidence.rs` |
| The configuration and the channels used the adversary | It was an option of an honest validator | `adversary::spawn` starts an honest validator, and wraps its connections and its application |

Voting measures each block, and proposing needs those measurements. We kept that from becoming a new cycle by giving
the rules for a block's time and size a folder below both, `pacing/`.

## The signing rule

The guard's decision needs no I/O, so it moved to `safety`, beside the fence, the tally of attestations and freshness.
The crate's first page states the four rules and lists every input that they trust, with the file that supplies it. It
has about 750 lines without tests. A refusal is now a typed reason, and is logged.

The model check still drives only the fence, the tally and freshness. The guard is covered by unit tests and planted
bugs. One rule remains outside the crate: `chain/undecided.rs` decides when an attestation is only provisional.

## Timing

There were 70 named durations, of which 64 were literals. Now there are 53, and 29 are literals. The others follow from
the block time, the lease, or a round trip of 150 ms. Constants that meant the same became one, and their relations are
asserted at compile time. No duration changed but for two housekeeping ticks, which went from 250 to 200 ms.

**The round trip is a stated bound, and is not measured.** A view's timeouts must be the same on every validator. The
other waits could follow each peer's measured round trip. But a peer can make that as long as it likes, so it would need
the same bound as a cap. The gain would be at most a few hundred milliseconds on a retry among near peers. We reasoned
this, and did not build it.

## Which heuristics are still needed

**A new validator's minute without leading stays.** We read the records of earlier runs on separate machines in which
joiners did lead. A set of 16 has no such rest, and in the run with 60 the chain was too young for it to apply at first.
The table counts blocks by their leader and by the time since the join. A vote is late 1 s after the leader sent the
block.

| Runs | Time since the join | Led by a joiner | Led by an older validator |
|---|---|---|---|
| Five of 16 validators, 2 to 4 joiners, 15,000 transfers a second: blocks with a late vote | first minute | **3 of 42** | 0 of 138 |
| | later | 0 of 87 | 0 of 249 |
| Four of 16 validators, one joiner, 3,000 a second: blocks over 1.2 s after their parent | first minute | **3 of 13** | 9 of 167 |
| One of 60 validators, 18 joiners, 15,000 a second: the same | first minute | 1 of 3 | 3 of 57 |
| | later | 2 of 20 | 3 of 43 |

The counts are small, and the runs are of builds from before [flow control](flow-control.md). They all point the same
way, and one late vote restarts a joiner's count towards duty. An absent leader costs almost nothing, so we kept the rest.
It has since been [extended to the whole fill](../joining/resting-while-filling.md).

**Two rules of the polls looked needless, and are not.** [That entry](../chain/polls-without-seats.md#aggregators-came-in-waves)
has the figures.

We did not try to remove the rules for dialing, relaying and collecting. Each was added for a fault among 100 to 300
machines, and no smaller run can show that it is needless.

## Size

We meant to shrink these crates, and did not. These are lines without tests, of the three crates together:

| Step | Lines |
|---|--:|
| Before | 13,050 |
| Folders, with a module comment and longer imports | +209 |
| The guard in `safety`, and typed reasons | +77 |
| `params.rs`, with its assertions | +69 |
| One trait for the application in place of two, and one wrapper for a handshake in place of two | -99 |
| One loop for every channel, less state in a review, and the first change to the polls | -19 |

At `487d791` they had 8,951 lines. What came since is features and defences: hints, flow control, the index of transfers,
polls that no third can deny, the trusting period, and more kinds of Byzantine behaviour. We found none of them needless.
