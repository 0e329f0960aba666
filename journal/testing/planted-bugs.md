# Planted bugs

- **Decision.** For every promise we keep at least one *planted bug*, a small edit that breaks it. Each bug names one
  check, and `cargo xtask mutants` fails unless that check catches it.
- **Main figure.** In the first full run of 74 bugs, four were not caught, although each named a test that passes and
  looks right. One of those tests had stopped testing anything.
- **Status.** Current. The bugs are in [`mutants/`](../../mutants), and the latest results are
  [below](#all-513-in-one-build).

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

## All 513 in one build

All 414 bugs ran at `fae65c84`, with 99 new ones for what was built since `728ee5cb`. **None was left out. 479 were caught
at once, 31 survived, 2 hung their tests, and 1 did not compile. All 34 are now caught,** and none showed a bug in the node.

| | Run | Caught | Survived | Hung | Did not compile | Closed |
|---|--:|--:|--:|--:|--:|--:|
| Earlier bugs | 414 | 406 | 7 | 0 | 1 | 8 |
| New bugs | 99 | 73 | 24 | 2 | 0 | 26 |

Each of the 454 checks also ran in the same build with no bug, and all passed. 18 bugs last ran on commits of up to an hour
later. The others were not run again there. `fill-ignores-paths` came meanwhile, and is caught too.

### How it took minutes

We had six cores. A build of all tests took about 10 minutes there, and one change in `net` and `consensus` about 7, so a build for
each bug was out of reach. Instead **a copy of the tree held all bugs at once, each behind a switch.** A script of 70 lines found the
function around each edit with `tree-sitter`, and made its body `if is_on("name") { edited body } else { body }`.

- The switch was a file, in a folder that each run had to itself in a mount namespace. A variable would not do, since the tests clear their nodes' environment.
- A bug that was on left a mark when its function ran. Two survivors had none, which at once showed tests that did not reach their code.
- Sixteen edits were in constants, macros, the runbook, or functions that return `impl Trait`. We wrote their switches by hand. One attribute of `serde` has no
  switch, and was compiled into the later builds. Three bugs add a method, which was added for all.
- Up to about 25 checks ran at once, each in a network namespace, and the next began whenever the cores were a fifth idle.

Half of the bugs took under 0.7 s, and 59 took over 85 s, mostly waiting for a test's patience to end. The tests of the 414 were done 18 minutes after the first began,
and the 26 scenarios after 33, while two more builds took the same cores. The optimization stayed as in `cargo xtask test`, so no timing changed.

The script is not in `cargo xtask mutants`. It needs a parser and those sixteen exceptions, which every later edit would have to keep up. It also shows
less in one way: that a bug compiles beside its original, and not alone. We gave scenarios 300 s at first, which cut `pieces-are-not-served` short of its verdict. It was caught with no such limit.

### Earlier bugs that got through

| Bug | Why | Now |
|---|---|---|
| `lost-handovers-blank-the-disk`, `regained-tip-ends-any-blankness` | **Both tests had stopped testing anything, for the second time.** The checkpoint had got a third copy, which they did not delete | They delete it, and assert that the node starts without its tip |
| `block-one-is-enough` | The test hid blocks by `history_blocks`. But peers get all blocks above the oldest piece, which in so short a chain is that of genesis. The bug was caught only by a race, in 1 of 3 runs. We first blamed the ten seconds of hiding, and moving those changed nothing | The test takes the blocks out of the validators' files. Caught in 4 of 4. The test of replacing a disk hid nothing either, and now does |
| `nearest-peer-is-raced` | Twenty liars no longer need the draw, probably because overdue calls are now hedged: at most 1 of 8 witnesses is late either way. Among 45 the draw leaves 2 or 3 late, and the bug 6 or 7 | A test with 45 |
| `voted-blocks-not-handed-back` | A notarization in the journal now has the block read too. Five likely tests passed with the bug | The bug removes both ways. **No test that we tried needs `hold_voted_above` alone** |
| `any-error-is-damage` | Caught in 1 of 2 runs. We think that the test can kill the node before it has settled | It names a unit test |
| `junk-read-in-every-turn` | We think that a starved machine reads too little of a flood to pass the bound | It names a unit test of the debt |
| `answer-before-final` | Did not compile, since a field had got a name | Rewritten |

### New bugs that got through

The new ones are in the four lanes, deadlines, references, shared accounts, trailers, receipts, statements, encrypted keys, `--signer`, private networks,
archives, terms, marks in memory, refounding, flat paths, the log of paths, shared reads, the mempool's order, the size of blocks and the gates. For 22 of them we ran all
tests of the module, and named one that failed. For the rest we tried only the test that looked right, so another may have caught a survivor.

| Bugs | What no test showed | Now |
|---|---|---|
| `only-the-first-signer-is-checked`, `deadline-one-block-late`, `reference-with-control-bytes`, `statement-takes-an-older-row` | The committed vectors of protocol 3 let these pass, although they caught the other 14 that named them. **With the first, one key could spend from a shared account** | Four tests of those edges. The vectors are as they were, so clients in other languages are not held to them |
| `paths-not-compared`, `misplaced-leaf-in-paths`, `paths-too-deep` | The test of flipped bits allows a false reply to pass, as long as no false path follows | A test of each refusal |
| `shown-key-needs-no-proof` | No test showed a key in TLS without holding it | One does, at both ends |
| `open-follower-is-admitted` | An open follower never speaks TLS, so it is refused earlier. Our first new test missed that too | A test with an open validator that leaves the set |
| `term-of-another-key-shown`, `stale-mark-stays` | A true term of the wrong key, and a vote that could not be counted | A unit test each |
| `receipt-for-another-place`, `sum-of-fees-for-another-height`, `row-without-a-receipt` | A true answer to another question. The one lie without receipts had a row with a reference, which gave it away | A test, and one more lie |
| `archived-block-believed`, `one-keeper-counts-twice` | A well-formed false block in an archive, and one keeper at two addresses | A forged object, and a unit test |
| `passphrase-is-cheap-to-guess`, `one-salt-for-all-keys`, `signers-failure-ignored`, `signers-line-is-quoted` | The cost and the salt of an encrypted key, and a signer that prints a key and then fails | OpenSSL reads both from the file, and a test has such a signer |
| `opening-is-not-synced`, `empty-block-ends-a-run` | A power cut right after an opening, and empty blocks between failed ones | One assertion, and a unit test |
| `keepers-blocks-unchecked`, `blocks-taken-back-unasked` | Our mistakes: the first edit changed next to nothing, and the second named the wrong test | Planted and named anew |
| `ended-chain-runs-again`, `folded-paths-folded-again` (hung) | One test waited for a node to end, and one for folding to end | Both waits have a bound |

`receipt-of-retired-validators` counts as caught at once, but by a test that we wrote with it, having found none. After private validators learnt to close
themselves, `private-node-dials-in-the-clear` met a second guard and overflowed the stack. It now removes both.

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
