# `nothing was sent` was said of a paid payroll

**A payroll that was run again could fail with `nothing was sent`, and print no row, although all were paid.** It now prints its rows and says what its file knows, whatever fails.

**How it showed.** An independent tester (a model) killed the node just after the second run had verified the block, and also ran a finished payroll during a halt (M3).

**Cause.** The command saw its own first run through as "the previous command", and then asked for the next nonce, before it had read its file. That step's error had those words.

**Fix.** The file is read first, and a command does not treat its own payments as another's. [The verdict](../../clients/what-send-says.md) reads the file even if the key, the CSV file or the node cannot be.
We did not take the tester's advice that a paid file needs no node, because [its block may be abandoned](bug-abandoned-payment-called-final.md). So during a halt it still fails, with `was paid in block`.

**Test.** `a_paid_payroll_is_called_paid_whatever_fails` failed without the fix.
