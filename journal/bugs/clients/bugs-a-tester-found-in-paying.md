# What a tester found in named payments and the poll rule

**An independent tester (a model) confirmed ten faults in the new paying code. All are fixed.**
None was in the state machine's accounting: 361 drawn jobs to 2,782 payees were each paid once, with kills, two copies of each key, copies of files,
`728ee5cb` in turn with this build, and nodes killed or paused behind nginx. The faults were in the rules around it.

## A receipt for a payment that was not made

A script pays with `--once pay.json`, removes the file, and uses the path for an equal payment. That must end in exit code 4. The folder told this from a
second try by a flag that was saved *after* the success, by a write that may fail with only a warning. So after a full disk, or if `728ee5cb` or another
machine had finished the first payment, the second command printed the first one's receipt and paid nothing.

| Option | Why not, or why |
|---|---|
| Fail the first command if the flag cannot be saved | It does not cover a payment that is finished elsewhere |
| Make the file first, and the folder's entry second | After a kill between the two, a try from another working folder would pay again |
| **Turn the flag round: the entry says that its file is not made yet** | It is cleared durably before anything is printed or sent, so a lost write can only cause a refusal |

It costs a new `--once` payment one more synced write. A file that is lost while its payment is open now also ends in 4, and `--name` goes on from there.

## Retired keys were believed

The Rust library polled after it had verified a block. That poll can teach it a newer validator set, and so that the block's signers had retired.
`block`, a watch, `accounts_at` and `send` all went on to give the forged block. They now read it again if the poll has changed the set, as TypeScript does.
The payer polls before it settles by a block, and not at the end, since by then the outcome was saved and a successor may have been signed. It polls no more often.
A command that sees another's payment through still takes no poll, which would cost half a second after each `--no-wait`. That payment's own command compares the saved digest with the nodes' headers.

## A payment stayed open for ever after a refounding

The manual says to settle it at the old blocks with `--stale`. But each command first sees the key's last payment through. If that was above the last kept
block, the old node never reached its height. If it had been made anew, the old genesis could not read it. With `--stale`, that failure now only forbids sending, and the command still looks for its own payment.

A void payment also stopped barring an equal one 24 hours after it had seemed paid. Running it again and resuming its ticket, as the manual could be read, paid twice. It now counts as open.

## A false `pending`

A first URL that drops a payment and says `pending` cost 31.9 s, against 1.9 s with `728ee5cb`, so a program with a shorter timeout never paid.

| Option | Why not, or why |
|---|---|
| Believe `pending` only while blocks are full | Leaders choose sizes below the chain's limit, so a client cannot tell |
| Offer only the first payment to others | A payroll would then advance by one row for each wait |
| **With several URLs, offer the batch to the next after 4, 8, 16 blocks and so on** | A wait of 20 blocks has 4 submissions, where `728ee5cb` had 71 requests. With one URL it still has 1 |

The liar now costs 5.0 s (one run). What the added submissions cost an overloaded chain was not measured.

## Smaller faults

- `--csv --name --no-wait` exited with 0 after handing over only the first row. `--once` had always excluded `--no-wait`, and the new `--name` did not. The two flags now conflict.
- `kestrel transfer` exited with 1, which means "not final", for a final transfer if its genesis file was missing or its output was full. That is now 75.
- A name that held other rows exited with 1, so the manual's loop never ended. That is now 2.
- `--repeats ./may.run` was refused for a run made with `--once ./may.run`. Any path of the file now serves.

## What stays open

The 24 hours went by the payer's clock. With `faketime` two days behind for the first command, or ahead for the second, a plain `send` paid twice. Blocks' timestamps
are a leader's word, and heights say little across a halt, so neither takes its place. Instead both clocks must agree: a payment is dated by the later of the payer's clock and
the newest verified block, and its 24 hours end by the earlier. One wrong clock then only refuses for longer: a payment made 400 days ahead bars equal ones without a name until then. A name needs no clock.
