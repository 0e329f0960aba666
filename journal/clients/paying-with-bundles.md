# Paying once with references, deadlines, splits and cancels

**The machine that pays knows a bundle by its first nonce, and needed only two new steps. So every new kind of payment is made once through kills, copies and refoundings by the code that did that for plain ones.**
Only a final block calls a payment off, since only that reaches every copy of its file.

## The problem

[Protocol 3](protocol-3.md) gave the ledger bundles, and no command could make one. Most bugs of this folder were in payers' files, so a second way to pay was the thing to avoid.
Three facts were new: a payment can take several nonces, it can end with its nonce unused, and a rival can mean "do not sign this anew".

## The options

Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| What is a row of a run? | Each transfer | A split that loses its first nonce never uses the others, so those rows would stay open for ever |
| | **Each unit, known by its first nonce** | That nonce alone decides its fate. The machine only learns how many nonces a successor takes |
| The nonces that a lost split leaves unused | The successor takes them | It may need more, and rows behind it wait for just those |
| | Sign the later rows anew | They are still valid, so both could be paid |
| | **Fill them with payments of 1 to oneself** | It costs up to 16 fees, and only when copies of a key race. Their reference, `unused nonce`, tells them from a cancel |
| A deadline for each row of a payroll | | A lapsed row blocks the later ones, until the key's next payment wakes them. So `--within` holds for all rows |
| A cancel | A mark in the payer's folder | No copy sees it |
| | **The same machine, which sends cancels in the place of the payments** | A payment that has lost its nonce lives on in its successor. So the command first derives that, as any copy would, and cancels it |
| A cancel of one row | The others go on | After a refounding, copies that disagree on the rows left would give those different nonces, and pay twice. So a cancel ends all signing anew in its run |
| A shared account's file | Keep its outcome, as `--once` does | It passes through other signers' hands, who could write "paid" into it. It keeps nothing that is believed but signatures |
| Signers elsewhere | Ask them for a hedged signature | Devices sign deterministically, so two equal payments would be the same bytes |
| | **A `Signer` signs bundles only** | The salt tells payments apart. A plain transfer needs the secret itself |

## Traps that reading found

- **`728ee5cb` signs anew whatever a file calls `lost`.** So a cancelled row is saved under another name. That release then finds the cancel, cannot check its signature, and leaves the payment open. A run of the job with that build showed just that.
- **A payroll could always have a column `reference`,** which was passed over. Such a saved run must go on, and still bar a repeat. So a run without bundles matches its rows without their terms, repeats are judged by addresses and amounts alone, and before the switch the column is passed over with a warning.
- **A total guards amounts and no other cell.** It used to excuse a row with too many fields, which would have cut `INV 17, part 2` short in silence.
- **A failed command with a name was always worth a retry.** One that has lapsed is not, so it has exit code 5.
- **A deadline counts from the command's start,** and not from the signing. A poll can wait out a whole halt.

## Receipts and statements

- A statement still walks back from the proven account. Each row now has a receipt, and each anchor that the walk passes is checked with the ledger's `is_complete`. A row without a receipt is a lie unless the client's own sets put its block before the switch.
- The design had a validator verify its upstream's receipts. It passes them on instead: the client checks the proof anyway, and a validator reads no cold path for a stranger.
- A receipt's file is binary. The largest would have about 3.3 KB by calculation, and twice that in hex.
- An offline check cannot know of a refounding or a later set. `--renew` needs only the block's leaf, so it got a route that the design lacked, which also serves an ancestor's receipts.

## Measured

The tests in `crates/cli/tests/cli/bank/` with `JOB_SIZE`, once each: five real nodes of a test build on four cores of a busy machine, with fees of 1 and 10.

| Job | Result |
|---|---|
| Checkout, 1,000 payments and ten kills | All matched by reference, for fees of 2,010, in 4.9 s |
| Deadline, a halt of 20 s | Proven never paid 8.7 s after the validators were back |
| Payouts, four workers with 60 payrolls of 1,000 | 2,991 a second, each once. One worker was killed in each run, and the others' slowest run took 2.1 s |
| Wallet, with the index at a node whose fill is off | The last 50 in 108 and 27 ms, and 1,001 rows in 0.56 and 0.63 s. Each includes a poll, which can take half a second. The chain was tiny, so a receipt had 1,168 bytes |
| Cancel, 100 parked payments | All, in 7.0 s. No copy paid, with either release |

On such a network a payroll of 50,000 rows took 6.0 s plain and 5.6 s with references, and the payee's proven statement 8.1 s (one run each).

Nine bugs were planted in turn, and each failed a test. Three are kept in `mutants/payers.toml`.

## What is left

- Statements with receipts were not timed among 50 million transfers, where [the rows alone](index-by-account.md) took 50 ms for 1,000.
- That cancel made about one bundle of 16 a block, though all were sent at once. We did not find out why. The node's rule for rivals is the suspect.
- A payment that has lost its nonce is also ended by a cancel that was meant for another, if that takes its successor's nonce. No copy could tell the difference. It says so, and a new name pays it.
- The TypeScript client reads bundles, and neither signs them nor checks receipts. [The vectors](../../clients/vectors/README.md) are ready for that.
