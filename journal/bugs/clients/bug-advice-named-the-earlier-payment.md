# An error advised `--resume` with the previous command's payment

**A payment that was never signed could be reported as final.** An error about an earlier command's payment now says whose it is, and names no id.

**How it showed.** During a halt, an independent tester (a model) ran `send --no-wait` and then an equal `send` (M1). The second said that "the payment of 300" may or may
not be paid, and advised `--resume ID`, which succeeded. The receiver had 300 of 600.

**Cause.** One sentence served for a command's own payment and for the one that it had to see through first.

**Fix.** Only [the verdict](../../clients/what-send-says.md) speaks of the command's own payment. The earlier one's caller has its ticket already. There is no cost.

**Test.** `an_earlier_payment_that_stays_open_is_not_passed_off_as_this_commands` failed without the fix.
