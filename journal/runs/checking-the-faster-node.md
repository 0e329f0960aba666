# Checking the faster node from outside

At `11ea8831` every promise held in every run from outside, also on a chain of `385e602` with empty accounts and an account fee.

Someone who wrote none of the product reviewed what had changed since `c194c90c`, and then recorded what clients sent and got while nodes failed under load, [as before](checking-the-last-build.md).

## By reading

The page of promises is unchanged. No scenario's limit, load or seed changed. These tests and judges now ask for something else, and we accepted each:

| Test or judge | Change | What it no longer shows |
|---|---|---|
| `true-margin` | Before block 1, only those that have signed something must count | Nothing that P21 promises |
| `duty` | A restored disk has held the state only if its snapshot had | Nothing. It used to demand duty where no state was in reach |
| `fates` | A transfer must be found only within `history_blocks` | Nothing that a node keeps. That bound stood only in `config.toml`, and not in P26 or the API's page |
| The lab's replay | It computes no roots beside the filler | Nothing. It called every such root wrong |
| The followers' relays | The test is now a timed one, and a simulation with the same bound for every block took its place | The gate no longer runs that bound through the real server |
| The fill after sparse peers | An expected failure became a bound of 104% of what the proofs need | That such a fill still takes more than the whole state. This went from the bugs to the limits of the design, and is not fixed |

The other changed tests follow a rule that changed on purpose, or went with their code. Four planted bugs moved with their code, and read as the same mistakes. We did not run them.

## What the extension adds

| Promise | Tried with |
|---|---|
| Under protocol 1, empty accounts are paid only at heights that seven divides, and new ones only at the others. Each payment still becomes final | A chain that `385e602` founded with 20,000 empty accounts. Senders mix both kinds, beside crashes, partitions, a backlog and the absence of all complete nodes |
| The fee for an empty account is due from the switch on | A switch during faults, and a restore above it. The judge computes every root |
| A restore verifies all that it takes, or leaves no data | One file of the backup flipped, cut or deleted, with and without `--force`. What was restored is verified, and audited alone |

No run lost different ranges of the state at different heights, cut power or delayed packets. Only that of the upgrade verified BLS signatures. The restores had at most 150,000 accounts.

## The runs

All are release builds, on two to four cores, and each was made once. The two outside scripts were not changed.

| Run | Commit | Seed | Validators | Transfers | Queries | Starts | Verdict |
|---|---|---|--:|--:|--:|--:|---|
| The extension's trial, with all features | `c194c90c` | `trial` | 4 | 31,124 | 16,167 | 19 | Broke the rule of seven 915 times, as a build from before that rule must. All else held |
| A short run on the old chain | `6ee67fd3` | `b7c9f312` | 4 | 42,348 | 17,620 | 37 | All held |
| `promise_check.py` | `11ea8831` | `c15a77a0` | 5 | 197,226 | 64,575 | 102 | All 29 held |
| The same, with liars | `11ea8831` | `c8406430` | 4 | 204,428 | 58,022 | 89 | All 29 held |
| The same, for 25 minutes | `11ea8831` | `7a4f115e` | 7 | 492,257 | 209,107 | 250 | All 29 held |
| The extension | `11ea8831` | `102b806b` | 4 | 167,393 | 48,518 | 80 | All held |
| The same, on the old chain | `11ea8831` | `eb219df6` | 4 | 151,316 | 38,184 | 73 | All held |
| [The upgrade from `385e602`](checks-before-the-release.md#the-upgrade-from-385e602) | `11ea8831` | none | | | | | All three forms were right, and complete in 4.1, 4.1 and 5.6 s |

Before its switch, `eb219df6` had 3,030 payments to empty accounts and 16,538 to new ones, each at a right height. Of 32 that were sent only once, the slowest took 6.4 s.
Of 32 restores from damaged backups at `11ea8831`, 22 were refused and left no data, and 10 gave a true state. Of 485 backups, 198 were killed, and 24 refused a source that lacked its state or a header.
