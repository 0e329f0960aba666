# A payroll states its total

**A payroll and a genesis file are checked against a sum that their author states, and their addresses need checksums. Nothing about commas is guessed.**
Of 560 sound payrolls with a column of references, the guessing refused 329. None is refused now, and six kinds of slip that paid wrongly are refused.

## The problem

An independent reviewer (a model) paid six spoilt files with `728ee5cb`, and each command succeeded:

| Slip | Meant | Paid |
|---|--:|--:|
| The file is cut inside its last amount | 1,500 | 15 |
| The file is cut between two rows | 1,500 | nothing |
| `1,500` in a row that lacks its last cell, beside a column of like numbers | 1,500 | 1 |
| A semicolon in a name, or a tab too many, in such a row | 1,500 | 40 |
| One wrong digit of an address in hex | 1,500 | to nobody's address |

Each of those files is valid CSV, and is the very file that somebody else could mean. [The rules that guessed](../bugs/clients/bug-comma-cut-an-amount.md) had grown to 261 lines,
with lists of currencies and months. They could not see a file that is cut short at all.

## Options

| Option | Result |
|---|---|
| More rules | No rule can tell two equal files apart |
| A total only where a digit stands beside an amount | In another reviewer's model it stopped all 57 spoilt files of two tests, and 17 of 19 sound ones needed the total anyway. It misses a file that is cut short, and stray semicolons |
| A total and a count of rows | Amounts are positive, so a lost row already changes the sum |
| **Always a total** | Chosen. Only slips that cancel exactly pass. Every script that pays a new payroll needs one more flag or row |

The error for a wrong total never has the computed sum, since people would copy it. A run that is already saved needs no total and no checksums: its rows
were fixed when they were signed, so a payroll of an earlier release resumes as it is. `testnet` needs neither, and nor does `init`, which has the root of genesis to compare with.
Lists for `balance` and `watch` still take bare hex.

## What building it showed

- **The proposed row `total` had a hole.** Under `address,amount,note`, the typed rows `1,000` and `2,000` and the row `total,3,000` are all cut alike, and 1 + 2 = 3.
  So in a file with commas, that row counts only if no digit touches its figure across a comma. A sheet that also sums the column beside the amounts needs `--total`.
  For the same reason the total itself must have one meaning: `3.000` is refused.
- **The total lets more files in.** A row with too few or too many fields, an address in a title, a quoted note that looks like a row, and `"1,500"` as a
  spreadsheet saves it were all refused. Each is now only a doubt, which a total that agrees clears. If the total disagrees, the error names the first doubtful line.
- The checks of stray quotation marks stay, since a list of addresses has no total.

## Results

| Check | `728ee5cb` | Now |
|---|--:|--:|
| The six slips, on real nodes (`checker/findings/payrolls_pay_other_amounts.py`) | all paid wrongly, by the reviewer's run | all refused; the sound files are paid |
| 560 sound payrolls with references | 329 refused | 0 |
| 196 rewritings of three payrolls, as people and spreadsheets save them | not run | none misread |

The rewritings that are refused have a spoilt address or amount, a missing column, a row of units, a fence of Markdown, two totals, or no rows. One kind is arguably sound: `$1500`.
The ledger knows no currency, so that stays refused, with its line.

It ends the wrong payments of [cut amounts](../bugs/clients/bug-comma-cut-an-amount.md), of files that are cut short and of mistyped hex, and the refusals of sound payrolls.
