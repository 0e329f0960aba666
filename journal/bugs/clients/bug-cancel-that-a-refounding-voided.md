# A cancel that a refounding had voided was still vouched for

**On a new chain that lacks a cancel's block, `kestrel cancel` now cancels again, and until then `send` says that the payment is open.** Before, both said "never will be" from the saved file, and a copy then paid on that chain, against P31.
A copy that is run first, away from the key's folder, still paid, [until it came to need its payer's word](bug-copy-paid-after-a-voided-cancel.md).

## How it showed

KI99 said only that such a copy pays. Reading the code for a fix showed the worse half: the original file kept its ending across the refounding. So `cancel` succeeded on the new chain and sent nothing, and `send` exited with 5.
Whoever believed that and paid under a new name paid twice, once a copy ran. A test even asserted that exit code.

## The fix

| Case | Now |
|---|---|
| `send` with a file whose cancels all lie above the last kept block | It sends nothing, fails with 1, and says to cancel again |
| `cancel` | It forgets those cancels, derives the successors as any copy would, and cancels them. Or it says that a copy was faster |
| That `cancel` is killed or fails | Nothing is saved before it has its proof. Otherwise the file would hold an open payment, which the next `send` would make |
| A copy under another name, with the same folder of payments | It paid, since the folder goes by names. A cancel is now saved under the payment's ticket too |

`send` could have cancelled again by itself. But a successor takes the key's first nonces on the new chain, as do those of its other payments, and a cancel ends whichever has that nonce. So only the command that names this risk sends one.
Run the key's other payments first. Cancels from before this change are saved only under their names.

## Why the rest has no fix

Take a copy that was made while the payment was open, and a new chain on a backup from before any cancel. Compare two histories: in one the payment was cancelled after that backup, and in the other it was not.

1. The copy's file is the same in both, since it was made before they differ.
2. So is the new chain, which follows from the backup alone. The blocks above that are what the disaster has destroyed.
3. With another folder of payments, the command reads nothing else. So it does the same in both.
4. In the second it must pay, since P31 has a payment made once, also on a chain that continues its own.

So it pays in the first. To ask the payer before any payment is carried over would give up that promise, and the one who runs the copy may not know either. A payment with a deadline is never carried over, so use `--within` where this matters.

**Tests.** `a_voided_cancel_is_not_vouched_for_and_made_again_it_ends_every_copy_or_is_too_late` fails on the build before. `a_cancel_ends_every_copy_also_of_a_payment_that_had_lost_its_nonce` now asks for exit code 5 only after the second cancel.
`no_copy_pays_after_a_refounding_that_has_voided_its_cancel` was still expected to fail.
