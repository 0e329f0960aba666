# Two kills made `kestrel send` pay twice

**A command that finished the payment of a killed one recorded that before it said so.** It now says so first.

**How it showed.** The first run was killed once it had saved its payment, and had printed nothing. The second sent that
payment, recorded it as settled, and was killed before it said so. The runbook says to run a command again if it printed
nothing, and the third run paid again. That happened in 9 tries of 10.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** The next command takes a settled payment for one that was reported. A command's own payment was reported
first, but that of an earlier command was not. The reports of a lost `--no-wait` payment and of an unproven one had the same order.

**The fix.** All three are printed before the record changes, and if they cannot be printed, it stays as it is.

**The cost.** After a kill between the two steps, the news is given twice.

**The test** is `a_send_that_was_killed_is_finished_and_not_repeated`, whose second run cannot print. It failed without the fix.
