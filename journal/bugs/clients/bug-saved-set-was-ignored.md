# `send` believed retired keys although its own files held their successors

**A command that started from genesis took the founders' word that a payment was final, though the payment had been saved with a later set.** It now
first learns the handovers up to that set, and fails if the nodes show none that lead there.

**How it showed.** `send --once` signed after a change of the set, and was killed. Its next run reached only copies of the founders, on a fork. It printed
`final at 22`, for both of two payments, and noted that beside its file. The true chain had no such payment.

**Who found it.** A tester of the clients, on `d659a5b`.

**The cause.** The saved set was used only if it was older than the command's own.

**The fix.** Before it settles a payment, and before it signs one after the key's last, the command must know the set that was saved with that payment, unless its
checkpoint is later. It does not simply start from the saved set, which would let one that came from a false history overrule a true checkpoint.

At first the command did not wait for a node that was behind. A second tester saw it fail in three of six tries through a follower that lagged by three
blocks just after a handover. It now asks for the height at which the payment was signed, as `a_node_that_has_yet_to_reach_the_saved_set_is_waited_for` shows.

**The cost.** One more request if the command starts from an earlier set. If a payment was signed on a history whose handovers were forged, the key's
record holds up later payments until the checkpoint is later than the false set, or [the operator steps in](../../../docs/runbook.md).

**The test** is `a_set_is_not_believed_if_the_payment_or_the_record_holds_its_successor`. It failed without the fix.
