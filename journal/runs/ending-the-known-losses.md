# Checks after the known losses were ended

**The scripts of all known losses and wrong answers pass, and independent testers (models) found 29 more faults in the new code and around it.**
Twenty-three of those are fixed, one of them only by a warning. The other six are [known issues](../../docs/known-issues.md). The source grew, where the designs had reckoned that it would shrink.

## What ended which faults

An independent review (a model) had numbered the faults W1 to W32.

| Design | Faults |
|---|---|
| [A payroll's total](../clients/payroll-totals.md) | W14, W15, W31 |
| [One chain id, one history](../recovery/one-chain-id-one-history.md), and [the poll rule](../clients/poll-rule.md) | W5, W7 to W9, W11, W12, W26 to W29, W32, and all of W2 and W3 but what survives only in hashes |
| [Every payment has a name](../clients/every-payment-has-a-name.md) | W6 |
| [The mark in memory](../consensus/mark-in-memory.md) | W19 to W21, and W16 until a reboot |
| [Terms](../consensus/terms.md) | W22. The model shows that W25 was no bug |
| [Gates](../recovery/replacing-machines.md), [keepers](../bugs/recovery/bug-liars-delete-what-they-showed.md) and [the rehearsal](../bugs/operating/bug-margin-counts-a-liar.md) | W1, W4, and W18 for a liar that withholds its votes from all |
| [Backups without slack](../bugs/operating/bug-backup-ended-below-the-state.md) | W23, W24 |
| [The exchange's books](../clients/books-across-a-refounding.md), and [the time in a request](../clients/clients-send-their-time.md) | W13, and W17 for requests that have it |

W10 has no fix, and W30 was no bug.

## The testers

Each had 30 minutes on real processes, with the promises and the manual. Each then fixed its own finds, and nobody has attacked those fixes.

| Subject | Found | Open |
|---|--:|---|
| [Payers and clients](../bugs/clients/bugs-a-tester-found-in-paying.md) | 10 | none |
| [Refounding, backups and gates](../bugs/recovery/bugs-a-tester-found-in-refounding.md) | 6 | KI70 |
| [Marks and terms](../bugs/consensus/bug-stale-marks-and-images.md) | 7 | KI68, KI69 |
| [The mempool](../bugs/mempool/bug-the-front-of-a-queue-was-blocked.md) | 6 | KI64, KI65, KI71 |

Each new mechanism had passed its author's tests. The worst finds were three forks, two double payments, a success without a payment, and payments that stayed stuck for good.

## Runs

| Run | Result |
|---|---|
| The review's 11 scripts, and those of birth times and of a cut-off node, at `87d76a6b` | All pass, with and without their triggers. Four are the adapted copies in `checker/findings` |
| `payers_in_a_disaster.rs`: killed payers, the loss of every validator's disk, and a refounding that two nodes miss | Seeds 0 to 2 pass. Seed 0 fails if a lost block's payments stay paid |
| 82 scripts of bugs that were fixed after `441817a2`, without controls | 65 pass unchanged, two of them only because their payroll is now refused. Those two and 16 more pass once adapted to totals, names, refounding, `vouch` and `begin`. The copies were not kept, and two were weaker. One failed its setup at a load average of 240, and passed when run again |
| The 44 planted bugs that are new or rewritten | 43 were caught, two of them only by a timeout. The survivor was hidden by a later fix, and is caught as rewritten |

## The size

The designs were reckoned to delete 2,500 lines and add 1,500. With `Rules`, the mempool's order and the testers' fixes, the source of a default build grew from 87,619 lines to 92,440.
Terms, the mark in memory, the rehearsal and refounding replaced little code, and the paying machine is no shorter than what it replaced. What went is 77 reproductions, the guessing of commas, the searches for two histories, and what served the two older builds.
