# Planted bugs

- **Decision.** For every promise we keep at least one *planted bug*, a small edit that breaks it. Each bug names one
  check, and `cargo xtask mutants` fails unless that check catches it.
- **Main figure.** In the first full run of 74 bugs, four were not caught, although each named a test that passes and
  looks right. One of those tests had stopped testing anything.
- **Status.** Current. The bugs are in [`mutants/`](../../mutants), and the latest results are in
  [promises.md](../runs/fault-runs.md#does-the-checker-catch-anything).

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
