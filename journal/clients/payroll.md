# A payroll is the one way to pay

`kestrel send` pays a list of rows, and a single payment is a list of one. 10,000 rows are final and verified in about 2 s, where one command a row would take 2.8 hours.

**The problem.** Each command waited for its own block, and a hand-made loop over the API was neither verified nor resumable.

## The design

- `prepare_all` checks the funds and signs consecutive nonces. It asks which recipients have accounts only if the balance would not cover an account fee for every row.
- `send_each` keeps 16,384 payments in flight, which is what a node holds of one sender. It asks for the sender's nonce once a block, and reads each block that used a nonce once, for all its rows. `send` and `send_all` are thin callers.
- The file of `--once` holds every signed row before one is sent. Outcomes are written when the command ends or fails. After a kill they are proven again from the blocks.
- Rows that lose their nonces get [derived successors](derived-successors.md), which take the nonces after the file's highest in the order of the losses. That order depends on the chain alone, so copies of the file agree.

| Not chosen | Why |
|---|---|
| A loop over single payments | A block and four syncs a row |
| Only a seed in the file, with signatures derived from it | The file takes 364 bytes a row, which is no burden, and every rerun would sign all rows again |
| A log of outcomes as they come | A second format, to save seconds after a kill |
| The key's next command signs the successors of the one before | It would revive a payment that someone had cancelled by taking its nonce |

## Figures

Four validators and the command shared three cores of a busy machine, in the debug profile, over loopback. Recipients were random, and a tenth of the rows went to five of them. Each cell lists its runs.

| Rows | Time, s | CPU, s | Memory, MB |
|---|---|---|---|
| 10 | 0.3, 0.7 | 0.04, 0.04 | 30, 33 |
| 1,000 | 1.1, 1.1 | 0.11, 0.12 | 34, 35 |
| 10,000 | 2.3, 1.9, 2.3, 2.0, 1.9 | 0.9 to 1.2 | 48 to 51 |
| 100,000 | 14.0, 16.2 | 7.3, 8.8 | 104, 110 |

The large run is bound by one window a block, and by signing on one thread before the first row is sent.

**Kills.** In six runs of 10,000 or 100,000 rows with up to 20 kills each, every balance and the sender's nonce came out right. Most of those runs proved less than we meant: with kills after a random
time, they fell before the first block or after the last. The useful one also killed the command whenever the nonce moved: 100,000 rows, 20 kills, 11 of them with the run partly paid, and three kills of a validator.

## What went with it

- **The notes beside a file of `--once`.** They let builds before `385e602` read the file. Set and outcome are now in the file itself, and old notes are still read.
- **The lock on the file's folder,** at which `send` could wait for good. A slow command can now only put back a payment that leads to the same successors.
- **A payment without a file no longer holds up its key** while no node gives its block. It did because the record was its only copy. The command now keeps a copy of the record, names it, and stops once.
- **Derived successors had cost something.** A lost payment could not be signed anew once the blocks of the key's later payments were dropped. The record now knows since which nonce all payments were its own first attempts, and those nonces are skipped.
  Our first version skipped them also behind a nonce whose fate was unknown, so that two copies of a payroll could have dealt out later nonces differently. Reading found that, and no test had.
- **Walking past used nonces** took one round of requests each. It is now done while a block is read: 10,000 nonces took 1.5 s and 1.0 s.

The command's files for `send` grew all the same, from 871 lines to about 920 with their tests.

## One reader for CSV

Genesis and payroll share `table.rs`. Of 59 variants of an accounts file, none is misread. Nine ordinary forms were refused, and [now none is](../bugs/clients/bug-clear-amounts-were-refused.md).
Three rules guard against silent loss. A row must have as many fields as the header, or `5,000` would be 5. No row with an address may be above the header. And no field may take in a later row through an open quotation mark.
