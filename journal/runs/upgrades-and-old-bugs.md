# Upgrades from each earlier build, and the scripts of old bugs

**A loaded network of `728ee5cb` upgrades one node at a time while its old clients go on paying, and no old bug has come back.** The data of all three earlier builds opens whole.
Three scripts had passed without testing anything, and now test again.

An independent tester (a model) ran everything on four cores of a busy machine, up to ten networks at once, so no time here is a benchmark.
The builds were default release builds of `695465b3`, and of `bfa59d47` where that is named.

## The upgrade from `728ee5cb`

[`rolling.py`](../../checker/upgrades/rolling.py) follows the runbook on four validators and two followers, with both fees, over 1,040 old blocks and 300 transfers a second.
The old command pays single payments and payrolls, of which some are killed at their first try. The old TypeScript client pays too, and the old `watch` and exchange's program read all along.

1. Two validators get the new build, two archives and a bound of 1 MB. One deletes its first file of blocks beside old nodes.
2. The other is wiped, joins with the fill off, and is rolled back after `db fold`. The first is rolled back too, and fetches the deleted blocks.
3. All but one follower are upgraded, and all delete that file. The old follower is wiped, and gets every block through their archives. No earlier run had shown that.
4. The chain switches to protocol 3. The old follower exits with 1, and goes on from its data with the new build.
5. Payments that the old clients had left open before the upgrade are run again, half by each build: files, payrolls, tickets and saved payments of the library.

| Build | Transfers | Payments of the shipped clients, each made once | Commands killed | Commands that failed | Answers checked | Largest gap between timestamps |
|---|--:|--:|--:|--:|--:|--:|
| `695465b3` | 84,087 | 13,587 | 78 | 0 | 6,760 | 1.01 s |
| `bfa59d47` | 77,285 | 12,485 | 68 | 0 | 6,229 | 1.02 s |

The old `watch` printed each payment once and in order, and the exchange credited their sum. The checker's modules verified each certificate and root, and all six nodes served the same blocks.
That judge caught each of five planted faults: another block's certificate, a false signature, a changed amount, a false answer and a wrong first balance.

The whole checker needs the lab to be the only client. So it judged a second run: `scenarios/upgrade.toml`, seed 1, with the real `728ee5cb` as `--kestrel`.
That had 386,482 transfers and 19,440 bundles, a largest gap of 1.77 s, and 1.0 s as the slowest return to duty. The lab passed it, and the checker found every promise kept.

The manual lacked two things:

- The runbook did not restart the backup. A `db backup --follow` of the old build stops advancing, with a warning, once the config has a new setting. It exits with 1 at the switch. The new build continues its folder.
- Every `config.toml` that the new build writes has the line `[index]`, which the old one refuses even with nothing under it.

## The data of earlier builds

[`old_data.py`](../../checker/upgrades/old_data.py) lets an earlier build run under load, add a validator, and leave paid and open payments. Three nodes are then killed, and two stopped.
The new build restores the backup and serves it with no peer, opens a snapshot and the homes, and goes on after `vouch` until protocol 3. Each payer's command runs at least twice.

| Earlier build | Its backup | Blocks in that | Blocks and transfers in the end | At `695465b3` | At `bfa59d47` |
|---|---|--:|--:|---|---|
| `385e602`, with two switches | A copy of `data/` | 28 | 106 and 14,704 | passed | passed |
| `441817a2` | `db backup` | 31 | 78 and 12,164 | passed | passed |
| `728ee5cb` | `db backup` | 33 | 88 and 14,264 | passed | passed |

The counts are those of the first runs. Every certificate, body and root verified, and each payment was made once. The new build also added to the two old folders, and made a new genesis of each.

## The scripts of old bugs

Independent testers (models) had written 86 scripts for bugs of `441817a2`, and 23 for faults of `728ee5cb`. **All 109 pass,** most of them in one run. Only eight controls were run (B10, K20, M6, M10, W1, W18, W19, W22), and passed.
The scripts are not in this repository. [`old-scripts.patch`](../../checker/findings/old-scripts.patch) has every change that they needed, beside the whole copies in that folder.

| Scripts | What changed in the product | Change in the script | Before that |
|---|---|---|---|
| All that replay blocks | Blocks end with notes | They pass over notes. M11 no longer counts them as rows | S1, S3 and M11 reported a bug |
| All | Validators keep a mark in memory | Each run has its own `/dev/shm` | B4, B13 and M11 made no first block, probably since they shared marks with runs of the same chain, keys and paths |
| B10, B12, B14, K20 | `--abandon-above` is gone | They found a new chain | B12 failed its setup. The others were not run |
| M2, M3, M5 to M7, M10, M11, T3, D1 | Payrolls need totals and checksums | `--total`, `address_hex` | D1 had all 560 files refused, and now has none. The others were not run |
| M1, M4, M13 | An equal payment needs a name | `--name` | M4 reported a bug, M13 failed its setup, and M1 passed by a refusal |
| O4b, T5, L3 | A copy of a new home cannot begin a chain | `validator begin` | O4b and T5 failed their setup |
| O7, O9 | A joint upgrade waits for operators | `validator vouch` | Both failed their setup |
| I1, I2 | The exchange's program has its own file | Its path | Not run |
| I5 | A batch with the next nonce may double a sender's room | `max_per_sender = 12288`, so that the transfer is evicted | It failed its setup |
| L2 | Blocks stay for the oldest piece, and for twice `retain_blocks` | It seals the state, and keeps 32 versions | It failed its setup twice |
| L2, L3 | Nodes fetch old blocks on demand | They ask with `only-if-cached` | Not run |
| N7 | `728ee5cb` cannot run a new chain | The other build is one with test features | It failed its setup |
| W3, W6, W15, W27 | Refounding, names and totals | The existing copies | W3 and W6 reported a bug, W27 failed to import, and W15 passed by refusals |
| K1, K4, K11 | Replies name their instance, and gates ask `kept` | The lying proxy passes that header on, and lies in `kept` too | **They passed, though no node accepted any reply of the liars** |

K1 gave that away by its reason: the gate was shut for a margin of 0, where 2 was due. With the liars heard, K4 sees their two false copies, and the gate still stays shut.

S1's first run also did not rebuild its two million accounts within 75 s. Its restore took 24 s then. In the second run, on quieter cores, those took 19 s and 4 s. So the load is the likely cause, which is not proven.
Another tester ran X1 and X2, at `fae65c84`. J1, N1, the last runs of L2 and the controls ran at `bfa59d47`.

The other four scripts on failovers, reboots and refounding in `checker/findings` pass too. `failovers_beside_the_release_without_terms.py` first failed its setup on `[index]`, which it now removes.

## The second checker

`checker/findings/promise_check.py` at `551c88f0` is as strict as its original, by a comparison of the parsed sources. All 101 checks and every falsification remain, beside two new checks and one new falsification.
It newly allows only what was decided: the exit codes 4 and 75, and an old primary that becomes a standby. On a short real record it caught all 78 falsifications that had a place there, and six had none.
Like the original, it does not judge a `kestrel transfer` that exits with 1, although that now claims "not final".
