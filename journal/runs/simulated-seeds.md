# 2,000 new seeds of the simulator, and what it cannot see

- **Outcome.** 2,000 new seeds of whole networks and 12,000 of the repair passed at their first run. They found no bug.
- **Main figure.** With a few seeds each, the simulator caught 17 of 178 planted bugs. So a passing batch says little about rare paths.
- **Status.** Current.

## The runs

| Seeds | Commit | Passed |
|---|---|--:|
| 500,000 to 500,550, and all up to 501,999 that draw 10 or more validators | `6fd42fcf` | 609 of 609 |
| The others up to 501,117 | `705bafcd` | 546 of 546 |
| The others up to 501,484 | `fb598c30` | 355 of 355 |
| The others up to 501,999 | `38af2219` | 490 of 490 |
| Among those, 500,000 to 500,099 had `--twice` | `6fd42fcf` | 100 equal pairs |
| 510,000 to 510,187, `--one-copy` | `fb598c30` | 188 of 188 |
| 520,000 to 520,003, `--validators 22` | `159e75fc` | 4 of 4 |
| 530,000 to 530,080 | `159e75fc` | 81 of 81 |
| 540,000 to 540,080, `--one-copy` | `159e75fc` | 81 of 81 |
| The fixed 0 to 63, `--validators 4` | `38af2219`, `159e75fc` | 64 of 64 on each |
| The repair's 600,000 to 609,999, in a release build | `6fd42fcf` | 10,000 of 10,000 |
| The repair's 610,000 to 611,999, likewise | `38af2219` | 2,000 of 2,000 |

Of the 2,000 networks, 1,888 had 4 to 7 validators, 89 had 8 to 13, and 23 had 14 to 30. They made about 61,000 blocks, 688,000 votes and 943,000 answers in 21 simulated
hours, and took 6.7 hours of CPU on a busy machine. Of the repair's 10,000, 7,720 recovered after the storm and 2,280 named what was lost. In 5,708 some node rolled.

By mistake the jobs of six minutes were started twice. Seven starts of four of them were ended after 180 s, at idle priority on busy cores. Three further starts had got under 1 s of CPU in 17 s.
All four passed in the starts that finished.

A release build is no cheaper: three seeds took 31.0 s of CPU, against 30.2 s. In a profile the kernel took 56%, with switching and waking threads the largest part.

## Two gaps that were filled

- **No storm left only one copy of the state,** since at most f validators lose data in one. With `--one-copy`, every other node also loses its state's folder, or has it damaged.
  That leaves the votes alone, so consensus keeps its assumptions. It is a flag so that existing seeds keep their plans.
- **Nobody read the blocks after the last power cut,** so `history-unsynced` was missed. Each undamaged node must now serve all but the newest three while it is alone, and seed 0
  catches that bug. The runs from `fb598c30` on had this check.

## Planted bugs

At `705bafcd`, 185 of the 346 [planted bugs](../../mutants/README.md) name a promise that the simulator judges. 178 were built into one program, in which each changed
function has both bodies and a switch. Each ran with four validators from seed 0 upwards, the odd seeds with `--one-copy`. Of the missed ones, those whose own check is a fault
scenario got 22 to 23 seeds, and the others 5 to 6. **That is few, and more seeds would catch more:** `lease-without-end` [once took eleven](../testing/simulator.md#planted-bugs).

| Caught | As a breach of | By seed |
|---|---|--:|
| `missing-read-as-absent` | `right-answer` | 14 |
| `answer-before-final` | `one-chain` | 0 |
| `refusal-as-internal-error` | `refusal` | 0 |
| `stale-after-partition` | `fresh` | 10 |
| `answer-before-catching-up` | `fresh` | 8 |
| `ready-while-cut-off` | `true-ready` | 4 |
| `old-blocks-never-read` | `completes` | 0 |
| `poll-needs-nobody` | `recovers` | 0 |
| `no-folder-sync` | `synced-first` | 0 |
| `history-unsynced` | `saved` | 0 |
| `fill-stops-short` | `completes` | 2 |
| `no-backfill` | `saved` | 0 |
| `voted-block-not-kept` | `synced-first` | 0 |
| `stale-path-gathered` | `no-crash` | 0 |
| `leader-unsynced` | `synced-first` | 0 |
| `voter-unsynced` | `synced-first` | 0 |
| `stuck-view` | `duty` | 0 |

With `unread-blocks-count-as-whole`, no run ended within 180 s, which is not counted as a catch. Seven did not fit behind such a switch, and were not tried: `block-one-is-enough`,
`old-disk-goes-at-once`, `finalize-unsynced`, `no-turns`, `busy-peer-holds-the-fill`, `scattered-accounts-at-once` and `copied-state-not-synced`.

A seed repeats exactly, so comparing it with the same seed without the bug sorts the misses in two. The reasons below come from the bugs' descriptions, and were not traced one by one.

**98 changed no byte of traffic.** These seeds never made them matter. Many need what no seed draws: a forged block, vote or transfer, retired keys, over f lost disks, a pruned
history, an operator's command, a flood, or a state that only a roll can restore. Others need damage in one particular place. `panic-on-a-lie` is a warning: in its seeds no
reply with a wrong hash can have been checked, so the lies about state test less than their name suggests.

`forgery-trusted`, `foreign-state-answered-from`, `ready-without-a-state`, `handover-is-recent`, `undecided-validator-attests`,
`leader-not-undecided`, `own-checkpoint-unguarded`, `certificates-left-out`, `bare-history-counts-as-whole`, `liars-take-turns`,
`gap-stops-older-gaps`, `nothing-below-a-lost-block`, `forgery-buried`, `forgery-outruns-the-handover`, `height-shows-the-signer`,
`retired-set-confirms`, `new-gap-waits`, `whole-without-handovers`, `no-history-without-the-state`, `one-bad-read-drops-a-certificate`,
`damaged-file-not-kept`, `failed-sync-counts`, `bad-table-stays`, `one-copy-of-handovers`, `wiped-table-is-sound`, `any-error-is-damage`,
`replaced-file-unread`, `outage-is-a-lost-folder`, `lost-votes-not-admitted`, `lost-votes-excused-by-a-tip-in-memory`, `foreign-page-believed`,
`empty-copy-believed`, `foreign-page-looks-unused`, `finalize-left-behind`, `unread-votes-not-taken-back`, `new-log-hides-a-loss`,
`violation-forgotten`, `forged-handover-stays`, `damaged-headers-are-believed`, `unlinked-block-served`, `handover-counts-for-good`,
`false-header-taken`, `headers-go-with-their-blocks`, `outage-at-a-start-lasts`, `dials-unpaced`, `greetings-by-numbers`, `no-pong-keeps-link`,
`ports-take-all-files`, `valid-rival-stays-parked`, `new-account-wakes-nothing`, `blocks-above-old-pieces-dropped`, `blocks-dropped-without-a-state`,
`roll-adds-a-block-twice`, `roll-asks-no-peer`, `roll-misses-account-fees`, `jump-before-sealing`, `newer-piece-ends-every-roll`, `blank-words-count`,
`f-disks-suffice`, `no-floor-at-handover`, `fence-without-floor`, `fence-before-catching-up`, `epochs-clear-early`, `newcomer-for-ever`,
`copy-goes-unnoticed`, `liar-denies-tenure`, `forged-twin-believed`, `panic-on-a-lie`, `unverified-witness`, `lost-blocks-skipped`,
`mended-without-hash`, `lost-paths-skipped`, `lost-blocks-never-replayed`, `block-archived-before-its-handover`, `leap-drops-certificates`,
`crown-not-used`, `draft-sees-last-frame-only`, `bare-jump-over-one-block`, `no-fees-at-opening`, `opening-drops-last-round`,
`fill-after-a-jump-at-the-height-before`, `imports-pile-up-while-opening`, `blocks-pile-up-while-opening`, `jump-without-draining`,
`genesis-needs-a-quorum`, `lost-folder-ends-the-start`, `sparse-peers-send-whole-chunks`, `sweep-goes-back-to-its-start`,
`size-guessed-while-opening`, `pieces-are-not-served`, `snapshot-above-the-blocks-is-complete`, `anchor-not-sealed`, `one-crown-only`,
`heap-read-from-the-cache`, `saved-lowered-late`, `certificate-without-quorum`, `lost-handovers-blank-the-disk`, `regained-tip-ends-any-blankness`.

**62 changed a run, and broke nothing that is judged.** Most remove a margin, which shows only with a liar or a second fault at the right moment. For `complete-at-90`, `reports-unsynced` and `jump-refetches`
the judge is too weak: it tests `keeps-state` and `true-complete` only at the end, and not at each restart.

`valid-transfer-rejected`, `voter-attests-below-its-vote`, `restart-forgets-the-vote`, `start-is-decided`, `spoilt-reply-remembered`,
`unwritten-block-forgotten`, `second-copy-unread`, `rot-passes-for-a-torn-write`, `voted-blocks-not-handed-back`, `lists-wait-for-the-state`,
`no-detour`, `seal-has-the-wrong-date`, `piece-deleted-unchecked`, `piece-deleted-before-its-block`, `damaged-piece-given-up`,
`durable-without-the-blocks`, `poll-needs-few`, `height-ignored`, `fence-short-of-quorum`, `fence-one-view-early`, `dead-short-of-quorum`,
`timeout-never-withdrawn`, `lost-votes-unclaimed`, `lease-before-tip`, `lease-without-end`, `damaged-passes-for-new`, `wiped-pass-for-newcomers`,
`genesis-unmarks-a-backup`, `swap-goes-unnoticed`, `declaration-ignored`, `tenure-kept-with-too-few`, `claims-outlive-a-new-beginning`,
`pause-goes-unnoticed`, `complete-at-90`, `reports-unsynced`, `jump-refetches`, `fill-waits-for-size`, `stop-drops-backlog`, `newest-edit-dropped`,
`leap-deletes-voted-blocks`, `leap-to-a-tip-in-memory`, `voted-block-stranded`, `voted-block-forgotten`, `half-a-frame-applied`, `first-version-held`,
`held-leaves-are-sent-again`, `roll-never-begins`, `outage-taken-for-bad-sectors`, `votes-read-from-the-cache`, `piece-replaced-before-its-block`,
`scrub-believes-the-page-cache`, `replacement-heap-not-synced`, `outage-makes-holes`, `epoch-marked-early`, `guess-root`,
`blank-mark-goes-before-the-tip`, `lost-blocks-pass-for-none-yet`, `fence-without-poll`, `guard-ignores-fence`, `no-late-vote`,
`engine-believes-any-certificate`, `skip-loses-lowest-block`.

Each of these bugs names another check, so the simulator does not replace the runs on real processes or the model check. The next steps would be to judge the fill across each restart, and to
draw a validator that lies in its votes.
