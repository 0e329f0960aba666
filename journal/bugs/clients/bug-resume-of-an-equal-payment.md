# `--resume` gave the receipt of an equal payment

**An error about a payment of `--once` advised `kestrel send --resume ID`, which could call it paid although only an equal payment was.** Such errors now advise
running that payment's own command again. Nothing was paid twice.

**How it showed.** A tester found it on `3c7d676`. A `send --once a.json` was killed after it had written its file, and before it had written the key's record. A second
withdrawal with the same receiver and amount took the same nonce, and was paid. The first command was run again, and failed because it could not print or could get no block.
The `--resume ID` in its error succeeded, although the receiver had 100 of 200.

**The cause.** Two such payments share an id, and `--resume` compares only the id with the record. The record rightly stays with the payment that is paid. So the first command
printed and advised an id that stood for the other payment.

**The fix.** No error about a payment that has a file names `--resume`, whether it comes from its own command or from the key's next. And a command does not print its
payment's id if the record holds another payment with that id which is paid. It prints the id of the payment that it then signs in its place.

`--resume` itself cannot refuse here. It is given only the id, and for the second withdrawal the same question has a true answer.

**A file that is gone.** The key's next `send` [passes over a payment](bug-gap-blocked-a-key.md) that it cannot prove, if that has a file. It did not look whether the file
was still there. If it is not, the record is the only copy, and the payment's own command would sign a new one. Such a payment is now neither passed over in an outage nor given
up in silence, and its errors advise `--resume`.

**The cost.** If the file of an unsettled payment is moved or deleted, that payment can hold up its key like one that was made without `--once`. No format has changed.

**The tests** are `no_error_about_a_payment_with_a_file_advises_its_id`, `a_payment_is_not_shown_with_the_id_of_an_equal_one_that_is_paid_in_its_place` and
`a_payment_whose_file_is_gone_is_not_passed_over_in_silence`. Each failed without the fix.
