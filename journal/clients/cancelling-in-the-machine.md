# Cancelling is a part of the paying machine

**The state machine now knows when it cancels, so all three clients replay the same transcripts of that.** It sends the cancel that closes a gap last, and ends only once its own nonces are used.

## The problem

[At first](paying-with-bundles.md) each client swapped cancels for the payments, behind the machine's back. No transcript had one. An independent tester (a model) then found four bugs there in an hour:
[a copy paid a cancelled payroll](../bugs/clients/bug-copy-paid-a-cancelled-payroll.md), [a failed cancel left a payment to be sent](../bugs/clients/bug-refused-successor-was-saved-as-open.md),
[a finished one ended the next payment](../bugs/clients/bug-finished-cancel-ended-the-next-payment.md), and [one got 23 of a stuck payroll's 40 rows paid](../bugs/clients/bug-cancel-woke-a-stuck-payroll.md).

## The options

Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| A bundle takes 16 nonces, and wakes the row after them | Warn before sending | The payer can do nothing with that warning |
| | Cut the bundles elsewhere | Every nonce has a row |
| | Move the money away meanwhile | A kill would leave it there |
| | A node drops the rows that a cancel covers | They would be gone if the cancel then lacked funds |
| | **The later cancels go first, to every node, which puts them before rows that lack an earlier nonce** | The rows stay, and go on if the cancel cannot |
| Funds for only some cancels | Cancel as far as they go | That wakes the rest |
| | **Refuse before any is sent** | A long payroll needs 17 fees for every 16 rows |
| The target lapses first | Give the cancel its deadline | Earlier releases would not take that for a cancel |
| | **Go on until the nonce is used** | It costs a few blocks |
| Successors behind known nonces | Read their blocks like any others | The nodes may have dropped them |
| | **The Rust library settles them from its records, each in its turn** | The other clients have no such records, and lose the code |

## The test

`no_row_is_paid_twice_or_after_a_cancel_that_has_succeeded` runs the real command against a made-up node. Two copies of a payroll, each with a folder, meet other payments, rivals that drain the account, cancels, kills, lost links and refoundings, in an order that a seed draws.

Its first form drew 14 steps evenly, and `d595354a` passed all 40 seeds: most payrolls were paid before they met anything. Now other payments, a cancel and a refounding most often come in that order, and the stories are short.
That build fails each of the four runs of 15 seeds, two of them after a refounding.
