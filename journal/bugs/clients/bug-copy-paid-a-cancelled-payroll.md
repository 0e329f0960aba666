# A copy paid a payroll whose cancel had succeeded

**A copy of the payroll's file signed its next successors before it had seen the cancel.** Successors are now always signed in waves, each only once the one before is settled.

**Who found it.** An independent tester (a model), on `d595354a`, by reading the code behind the promise and then aiming at it.

**How it showed.** One machine left a payroll of three rows open. Another, with a copy of the key and of the file, made five other payments. `cancel` on the first succeeded with every row `never`. The payroll's command on the second then paid two rows.

**The cause.** A cancel ends one wave of successors, and relies on every copy reading that wave's blocks before it signs the next. The state machine had a shortcut: a successor whose nonce the key's folder knew to be taken was lost at once, and signed anew
while the rest of its wave was still unread. That put it above the cancel. All three clients had the shortcut, though only the command ever supplied the knowledge, and no transcript had a cancel.

**The fix.** The shortcut is gone from all three machines. The Rust library still spares those blocks, but settles such a successor in its turn. The bytes and their order are the same as before. The machine itself now stops signing anew once a payment has lost to a cancel.
A copy that is run by `d595354a` keeps the shortcut, so all payers of one key upgrade together.

**The tests** are `a_cancelled_payroll_is_not_paid_by_a_copy_whose_folder_knows_the_payments_that_took_its_nonces`, in which `d595354a` pays two rows, and `clients/transcripts/cancels.json`.
