# A payment whose file was gone was settled in silence

> **Replaced.** The key's record gave way to [a folder of named payments](../../clients/every-payment-has-a-name.md).

**If the file of an unsettled `--once` payment is gone, the key's next `send` now stops once to say that the payment is paid**, as it does for a payment that never had a file.

**How it showed.** A tester found it on `d95ecf9`. A payment was made, but its command failed, and its file was then lost. The next `send` settled it without a word, and replaced the record.
`--resume ID` then advised running the first command again, which signed a new payment: 201 were received where 101 were meant. That advice was new with
[the fix before](bug-resume-of-an-equal-payment.md).

**The cause.** `send` left the news of such a payment to its own command, although it knew that this command could no longer find out.

**The fix.** It gives the news itself. And `--resume` advises the `--once` command only if its file is still there.

**The cost.** That `send` fails once, and must be run again. A file that is deleted after its payment was settled still protects nothing.

**The test** is `a_payment_whose_file_is_gone_is_not_settled_in_silence`, which failed without the fix.
