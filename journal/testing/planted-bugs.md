# Planted bugs

- **Decision.** For every promise we keep at least one *planted bug*, a small edit that breaks it. Each bug names one
  check, and `cargo xtask mutants` fails unless that check catches it.
- **Main figure.** In the first full run of 74 bugs, four were not caught, although each named a test that passes and
  looks right. One of those tests had stopped testing anything.
- **Status.** Current. The bugs are in [`mutants/`](../../mutants), and the latest results are
  [below](#after-recovery-streaming-and-the-mempool-were-replaced).

## The problem

An audit of `db2b322` planted nine bugs by hand, and four of them passed every test. One made a joiner sign roots that
it had never computed. A test that cannot fail looks the same as one that works. And patches that are applied by hand go
out of date within days.

## Options

| Option | Assessment |
|---|---|
| Run the whole suite for each bug | About 20 minutes for each. Any flaky test would also count as a catch. Not tried |
| Mechanical mutants alone | They change one operator, and cannot write "vote before the sync" or "answer without a poll". Kept for the code that safety rests on |
| **A text edit, and the one check that must fail** | Chosen. A scenario counts only if the checker finds that very promise broken. The 74 took an hour on a busy machine, mostly to compile |

`cargo xtask test` plants no bugs. It only checks that each edit still applies, and that each named test still exists.
We added the second check after a renamed test had left a bug with no test. Within the next hour it found another such
rename.

## What the first full run found

That run was at `52f6a3d`. Of 74 bugs, 69 were caught. The run of one more was spoilt, because its scenario was replaced
while it ran. These are the other four:

| Bug | Why it was not caught | Now |
|---|---|---|
| `uncertified-parent`: others execute on a parent that only a leader stands behind | The test's cheating leader ran the honest proposer. Since [a vote needs evidence of its root](../../crates/ledger/src/block/transition.rs) (`df32631`), that proposer refused the cheat, so nothing was ever sent | The cheat is now a mode of the adversary, and the test waits until others have seen such a block (`4ac0c95`) |
| `stream-skips-events`: a slow reader's stream drops events and goes on | The test's reader never read again, so a timeout ended its stream either way | A test lets a reader miss one event, and then read |
| `once-overwrites`: `--once` replaces a file that holds a payment | Two commands must both find no file, a moment that the test of whole processes never hit | A test makes the file twice |
| `serving-is-free`: a request is charged only its deposit | The test looped for ever, which counts as an error | The loop has a bound |

Of the bugs that we added next, `mended-without-hash` survived the simulation, because the store compares the hash a
second time. The first comparison now has a test of its own. `swallowed-transfer` survived its first test too, and is
now caught by one that offers a payment to nodes of every rank. All 110 bugs were then caught at `54b5459`, in a run
that was shared among 17 machines with `--share`.

The first row has the main lesson. A change that made the product safer also disabled the attacker in a test, and the
test went on passing. Only running the planted bugs shows that, so they must be run again after each large change.

## After recovery, streaming and the mempool were replaced

All 346 bugs ran at `6fd42fcf`. **336 were caught, 8 survived, and 2 hung their tests,** which counts as an error. Nine
of those ten are now caught, each in a run of its own, and one was dropped. None showed a bug in the node.

| Bug | Why it was not caught | Now |
|---|---|---|
| `roll-adds-a-block-twice` | All 300 seeds of the repair recovered in spite of it. We suspect that they seldom need pieces of two heights in one chunk, and did not check | A unit test of the sum |
| `no-late-vote` | A validator that is 200 ms slower was not overtaken on a starved machine. A first new test missed it too, since the engine could still vote after another node had the block as final | A test holds the execution until that validator's own consensus has delivered the block |
| `history-before-state` | The test slept for a second and saw nothing fetched, as it does on any starved machine | A test whose clock is a later joiner |
| `leap-to-a-tip-in-memory` | With the whole archive stuck, an earlier step waits for good, and the planted line is never reached | A test in which only block 1 is stuck |
| `jump-refetches` | The fill of `joiner-jumps` stayed within the checker's bound: 37.9 MB of 43.6 | An existing test of the time for mending catches it |
| `half-a-frame-applied` | The edit had become another bug, which 48 tests of damage and recovery all missed | Planted anew. The old edit is `lost-frames-numbered-again`, with a new test |
| `lost-blocks-never-replayed` | After 8 s the node now treats those blocks like any lag | Planted anew, without that way out |
| `unread-blocks-count-as-whole` (hung) | The edit also reached the loop that checks the archive | Planted anew, where the count is made |
| `fork-ignored` (hung) | The test's wait for a halt had no end | It fails after 90 s |
| `size-guessed-while-opening` | It did no harm that we could measure. With it a repair received 1.18 MB at 1 million accounts and 1.20 MB at 2.5 million, and without it 1.30 and 1.32 MB | **Dropped.** The guard stays, untested, since we did not try the real size |

The machine's load average was mostly over 100, and once over 1,000. To save time, six crates were built without optimization, and the scenarios
used a lab without the bug. A test that only timed out could thus pass for a catch. So we ran the tests that had taken over 20 s to fail
again, in the same build with no bug: 18 of `chain`, 8 of `consensus`, 3 of `store` and 22 of `cli` had ended when this was written, and all of those passed. About 11 slow ones of other crates
were not run again.

The run does not cover the changes after `6fd42fcf`, nor `unread-record-is-confirmed`, which came later.

## After the fixes since `441817a2`

All 349 were planted at `c8a741eb`, in three streams at low priority on a busy machine. 342 were caught. We did not read why each test had failed, so load may have failed a few.

| Bug | Outcome | Cause, and what we did |
|---|---|---|
| `answer-before-catching-up`, `stale-after-partition` | Did not compile | An import had left their file. They now name the type in full, and are caught |
| `block-one-is-enough` | Survived | The test's gap of 8 blocks lay within the newest 12, which we think peers give whatever their history. With a gap of 24 it is caught |
| `liars-take-turns` | Survived | The test's liars offered no old blocks, and so were asked last anyway. They now offer all, and it is caught |
| `lost-handovers-blank-the-disk` | Survived | A node now starts from its own checkpoint, so losing the handovers no longer reached that code. The test deletes the checkpoint too, and it is caught |
| `rot-passes-for-a-torn-write` | Survived | The mark of the vote log's end now shows the same damage. The bug removes both guards, and is caught |
| `first-vote-never-waits` | Survived | Probably the test's fill ends before any first vote could come. A unit test now has the bound, and catches it |

## Mechanical mutants

`cargo-mutants` 27.1 ran on `52f6a3d`, with [these commands](../../mutants/README.md#mechanical-mutants). An *unviable*
mutant does not compile.

| Code | Mutants | Unviable | Caught | Survived | Of those, now caught by a new test |
|---|--:|--:|--:|--:|--:|
| The crate `safety` | 155 | 12 | 139 | 4 | 1 |
| The signing guard, with its own unit tests | 86 | 28 | 46 | 12 | 6 |
| The trie's decoding, hashing and verification | 108 | 20 | 81 | 7 | 0 |

No survivor lets a node sign or believe anything false.

| Survivor | Why |
|---|---|
| `Fence::time_out` counts its highest timeout, and not the present one | It differs only if the engine goes back a view, and then the node signs less. That could prolong a halt, so it now has a test |
| `Freshness::floor` and `grant`: `<` for `<=`, twice | They differ in the one nanosecond in which an old lease is dropped |
| `Freshness::grant`: `>=` for `>` | A second lease with the very same end changes no time |
| `Guard::admit`: `>=` for `>` | The round that was forgotten last is entered, and dropped again in the same call as the oldest |
| Six wrong bounds on a certificate's size | These only pass on the library's values, and a wrong one makes a node refuse certificates. Three of them halt a test cluster. A unit test now encodes and decodes a certificate within those bounds |
| `is_batchable` and `is_attributable`, both ways | They pass on the library's constants too. They choose whether the engine checks signatures in batches, and what it reports about a signer |
| `Decoder::branch`: `^` for `\|` | The same, since the bit is 0 after the shift |
| Three in the choice of `has_wide_vectors` | Both ways to hash give the same hashes |
| `Verifier::with_capacity`: `+` for `*` | It only reserves memory |
| Three `Debug` and `Display` texts | These tests print nothing, and no check rests on such a text |
