# Checking the new recovery from outside

The changed fault tests were read apart from their writing, and a release build was run under faults.
Most tests are as strict as at `385e602`, or weaker only as the new fault model allows. Two that were not are strict again.
**Three of the five reproductions of lost data failed at `290e1a1f`, on overloaded cores, and two of those lost the state.**

## The problem

Replacing recovery deleted or rewrote hundreds of tests, and gave `duty` a new excuse. A test that changes together with its code can lose
its teeth unnoticed, and the round before had loosened ten judges and scenarios. So the changes to scenarios, judges, planted bugs and
integration tests from `385e602` to `88f8cd89` were compared with what they replaced. Unit tests beside the source, and the three
test files of the store that were deleted or rewritten whole, were compared only by their names and with their replacements.

## What is promised

[The list](../runs/verdicts.md) has 46 promises. The documents now add these. The outside scripts predate them.

| New promise | Checked from outside by |
|---|---|
| The state survives while each cell has a sealed copy and each later block is on some disk | `two-rotten-backups`, and the episodes `damage` and `complete_nodes_down` |
| Beyond that a node refuses, deletes nothing and names what to restore | Only the failed run with a snapshot, below |
| A first vote waits while the state is scarce | `replacing/wiped-in-turn` |
| Replacing machines by `/health/ready` loses neither state nor blocks | `replacing/wiped-in-turn-once-complete` |
| A copied `data/` counts as a lost disk, and forks nothing | Three validators of four restored with `cp -a`, and the episode `old_disk` |
| An old block is believed only if headers link it to the newest set or to a pin | Nothing |
| Of two processes with one key only one signs, and a standby can take over | Nothing |
| `durable`, `kestrel wait` and `kestrel join` are true; a wiped validator rejoins after the trusting period | Nothing |
| Keys of small order cannot pay, and a copy of a `--once` file pays once | Nothing |
| A blocked log, a slow name server or a thin link costs only time | The thin links of `replacing/*` |
| Data of `385e602` opens whole | Nothing |

Two promises of the list are no longer true, by design. A lasting read error does not stop a node (P36). This build and `385e602` do not work
together, and there is no rollback to that one (P38).

## Tests that had become weaker

| Test | What was found | Now |
|---|---|---|
| The excuse for a first vote | A gain up to 15 s *ahead* made a fill count as advancing. Made-up records passed with repeated standstills of 38 s | One of 24 s fails (`e7c56cca`) |
| `twins` in the command's tests | The module was inserted under another's `cfg`, and ran only with `next-protocol` | Fixed |
| File systems without direct reads | Three tests went with their mock. The code for that case remains | No test |
| Planted bugs | 142 of 460 were dropped with their code, and 39 added, before the vote log. Its 18 ported ones were reported as applied, and not run | Not run here |

These are weaker by design: rot in every log while the recent blocks are also gone; frames that only the page cache has; and blocks below a
lost header of a retired set, which are now refused and no longer vouched for or exposed.

The excuse for a first vote has the four stated conditions. It covers no answers, and ignores what the node says about that vote. But the
fill and the copies are read from statuses. And any break shorter than the limit is forgiven: four halts of 12 s passed, and halts of 14 s failed.

One guess was wrong. The planted bug `fetched-genesis-vouches` still applies, so it seemed to have been dropped by mistake. But with its mark
deleted by hand, the wiped founders still made no block in 40 s. Another rule covers that case now.

## The earlier loosenings

| Loosening | Verdict |
|---|---|
| The excuses of `duty` and `keeps-state` for rewinds | Undone. Any restart of a node by itself now breaks `no-crash` |
| The state and load of `short-history` and `peers-dropped`, and the patience of `forged-census` | Undone |
| A disk counted as lost until it was complete | Undone |
| 64 blocks in place of 30, and the cap of three times the load | The words are restored. The code misses both, as the known gaps say |
| A disk that was never complete does not count as having held the state | Kept. The old rule demanded answers that no disk in reach could give |
| The least margin on a halted chain | Kept. The old lower bound could exceed the upper one |
| A certificate dates finality | Kept. A verified certificate cannot precede its votes |
| The last wait of `silent-census` | Kept. `completes` has no limit in time |
| The last wait of `power-cut-and-rot` | **Neither undone nor shown wrong.** It hides a miss of P7, which the known gaps name |

## The runs

Each ran once, on a release build with the feature `adversary`. Up to four shared three cores, which at times had no idle time, on a machine whose
load average was 270 to 700. That was a mistake of the check, but a failed run stands.

| Reproduction | Commit | Seed | Result |
|---|---|---|---|
| Three validators restored with `cp -a` | `a6ea4d18` | | No fork |
| `two-rotten-backups` | `290e1a1f` | `6ec1e0f11061fe8f` | Passed. All were complete within 5 s |
| `wiped-in-turn` | `290e1a1f` | `4dab3e063511d831` | **Lost the state.** It was interrupted after minutes in which no peer could supply more than 17% |
| `wiped-in-turn-with-a-snapshot` | `290e1a1f` | `3b87bd0dbb967b6d` | **Lost the state and blocks 6 to 171,** so the snapshot of height 5 was of no use. The node named those blocks |
| `wiped-in-turn-once-complete` | `290e1a1f` | `df47545d3101c359` | **Failed before its first fault.** The chain made 74 blocks in 880 s, and the run was interrupted at height 183 of 500 |

**A few bad views end a waiting vote for good.** In `wiped-in-turn` the third validator held its vote, while the other three were up. Two views
had no proposal, and in the next one vote came 2.9 s late. That made 8 s without a block, so it voted after 11 s, and the last complete disk was wiped.
All four waits in the two runs ended because the chain seemed to need the vote. The node kept its rule, so the rule does not protect an operator who
goes by votes on a slow network. A longer limit would let one liar halt the chain for that long.

**A thin link did not recover from one missed view.** At 3 Mbit/s and 150 transfers a second, the chain made a block a second for 110 s. After
one missed view, blocks grew to as many as 2,000 transfers, and most views timed out from then on, also once the cores were 40% idle. The likely cause is the rule for a block's size, which
assumes a faster link.

At `2e88f336`, `wiped-in-turn`, `two-rotten-backups` and the copied backups passed. The other two were not repeated.

## The outside scripts

They ran unmodified, on release builds. No run had a wrong answer, a fork or a double vote. The last fixes to the store and to
the status came after them, and no independent check followed those.

| Check | Commit | Seed | Result |
|---|---|---|---|
| The promises, for 25 minutes | `290e1a1f` | `a77556ec` | All 29 held |
| The promises, with four validators and liars | `2e88f336` | `d8855390` | All 29 held |
| The promises, in the plain form | | | Not run |
| A join from outside, twice | `2e88f336` | | Passed, with duty in 2.0 and 3.7 s |

Two further rounds of independent testing found 13 bugs, which are fixed. One of them paid twice.

## The gate never passed whole

| Run of `cargo xtask test` | What failed |
|---|---|
| `4c985d4e`, on a shared machine | Nine tests of the mempool that paid from the zero address, two tests of the documents, a fuzzing seed, the pins and five tests of the command. Seven fault runs: `random-0`, `fast-clock`, `retired-voters`, `only-complete-follower-jumps`, both `stranded-vote` and `voters-away` |
| `2e88f336`, stopped early | Pieces kept garbage of eleven times the state, `db verify` wrote seals without end, and a lint in `fuzz/` |
| `a03da5cd`, stopped early | The first fix for those seals deleted a last copy in five simulated seeds. One test had a race in its setup |
| `c78d2c3e`, which ran out of time | One of 261 tests of the command, and `just-complete`. 61 of the 86 fault runs had passed by then |
| `07caa5fc` | It exited with 1 after 1,937 s |

- The test was `lost_state::a_node_gets_the_blocks_for_a_snapshot...`. The peers rolled first and pruned as configured, so
  the follower never had the old history. `07caa5fc` replaced its last wait. A review found the old assertion wrong, and the new
  one not quite as strict: it no longer checked that the follower is sealed.
- In `just-complete` the chain stood still near height 30 before any fault, while the whole batch was slow and a compiler
  ran beside it. The cause was not found.
- A separate batch of the short fault runs passed 85 of 86, `just-complete` among them. In `joiner-killed` a node said `ready`
  22 blocks behind, by a race in the status. `eef242d2` fixed that, without a test of its own.
- `stranded-vote` with the seed `e40d24c6` and `voters-away` with `77c9d358` failed, and had not passed with those seeds since their fixes.
- The timed `short-history` broke `duty` twice, and `peers-dropped` once. `thin-link` failed four times with earlier designs.
  One test of `lost_state` halted once, for no reason that we found.
