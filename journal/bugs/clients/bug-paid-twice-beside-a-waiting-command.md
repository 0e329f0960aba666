# A killed `send` paid twice if another was waiting for the key

**A payment was recorded for sending before its id was printed.** It is now recorded as unsent until then.

**How it showed.** An independent tester (a model) killed a command between the two steps, and ran it again as the manual said (M9). A command that had been
waiting took the lock first, sent the payment, and told its own caller. The receiver had 600 for 300.

**Cause.** The manual had the caller run it again "before any other `send`", which nobody can arrange.

**Fix and cost.** See [the design](../../clients/what-send-says.md). A command that cannot print now sends nothing either.

**Test.** `two_different_payments_are_each_made_once` paid 3, 4 and 4 without the fix. `a_payment_that_cannot_be_printed_is_sent_by_no_command` replaces a test that
demanded the old behaviour. `an_earlier_releases_payment_stops_its_own_command_also_after_another_has_settled_it` covers old records.
